package dev.slicerelay.office.apply.migration;

import dev.slicerelay.office.apply.rows.PlaceholderTable;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.SqliteSessions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the rows that an office has stored with the rows that its table has after a change of the key, in a private temporary
 * database. A pair needs one of these proofs, and neither of its rows may have the same proof for another partner:
 *
 * <ol>
 *   <li>An equal previous key, or an equal new key that the office had received or that the relay has proven to be a copy.
 *   <li>A candidate from above that was ambiguous, confirmed by a <em>vote</em>: a value that only these two rows have. No vote
 *       may name another partner.
 *   <li>If the previous key is gone, an equal assumed key with a vote, an equal unique key, or equal content with votes from two
 *       columns, as {@link ValuePairs} selects them. In a table without a key, equal content suffices.
 * </ol>
 */
final class RowMatcher implements AutoCloseable {
    private static final int MAX_BATCH_ROWS = 1024;
    private static final String CONTENT = "hash" + RowEvidence.CONTENT;
    private static final String GENERATED_INDEX = "coalesce(generated_index, " + PlaceholderTable.NOT_GENERATED + ")";

    private final RowEvidence evidence;
    private final SqlSession session;
    private final String hashColumns;
    private final String hashParameters;
    private final List<List<Integer>> identities = new ArrayList<>(List.of(List.of()));
    private boolean hasContraryValues;

    /**
     * A stored row. All keys are encoded, and all but {@code previousKey} have the new key's columns, with NULL for unknown ones.
     *
     * @param storedKey as the office database has it
     * @param receivedKey as last delivered, which is newer if the row is parked or held
     * @param assumedKey the key that it has if the new key is a copy of the previous one, or null if that is impossible
     */
    @SuppressWarnings("ArrayRecordComponent")
    record StoredRow(byte[] previousKey, byte[] storedKey, byte[] receivedKey, byte @Nullable [] assumedKey) {}

    /**
     * A stored row that has no partner.
     *
     * @param uniqueKeyGroup a unique key for which it has values that no delivered row has, or -1
     * @param isAmbiguous whether a delivered row has its previous key or a unique value
     */
    record UnmatchedRow(long id, StoredRow keys, int uniqueKeyGroup, boolean isAmbiguous) {}

    /** The key of a stored row before and after the change. */
    @SuppressWarnings("ArrayRecordComponent")
    record Assignment(byte[] previousKey, byte[] newKey) {}

    RowMatcher(RowEvidence evidence) throws SQLException {
        this.evidence = evidence;
        hashColumns = SqlText.joinRange(evidence.getGroupCount(), ", ", group -> "hash" + group);
        hashParameters = ", ?".repeat(evidence.getGroupCount());
        session = SqliteSessions.openSession(
                "file:",
                "BEGIN",
                "CREATE TABLE stored (id INTEGER PRIMARY KEY, previous_key, stored_key, received_key, assumed_key, "
                        + hashColumns
                        + ", has_received_key, identity_index, generated_index, new_key,"
                        + " is_proven DEFAULT false, purges_entries DEFAULT false)",
                "CREATE UNIQUE INDEX stored_new_key ON stored (new_key) WHERE new_key NOTNULL",
                "CREATE TABLE target (new_key PRIMARY KEY, is_delete, " + hashColumns + ")",
                "CREATE TABLE candidate (id, new_key, PRIMARY KEY (id, new_key)) WITHOUT ROWID",
                "CREATE TABLE vote (id, new_key, is_content)");
    }

    /** Adds a delivered insert or update, or a delete if {@code hashes} is null. The last one for a key decides. */
    void addChange(byte[] key, @Nullable List<@Nullable Long> hashes) throws SQLException {
        if (hashes == null) {
            session.executeUpdate("REPLACE INTO target (new_key, is_delete) VALUES (?, true)", (Object) key);
        } else {
            session.executeUpdate(
                    "REPLACE INTO target VALUES (?, false" + hashParameters + ")", join(hashes, (Object) key));
        }
    }

    void addStoredRow(StoredRow row, boolean hasReceivedKey, List<@Nullable Long> hashes) throws SQLException {
        session.executeUpdate(
                "INSERT INTO stored (previous_key, stored_key, received_key, assumed_key, has_received_key, "
                        + hashColumns + ") VALUES (?, ?, ?, ?, ?" + hashParameters + ")",
                join(hashes, row.previousKey(), row.storedKey(), row.receivedKey(), row.assumedKey(), hasReceivedKey));
    }

    private static @Nullable Object[] join(List<@Nullable Long> hashes, @Nullable Object... keys) {
        List<@Nullable Object> parameters = new ArrayList<>(Arrays.asList(keys));
        parameters.addAll(hashes);
        return parameters.toArray();
    }

    /** If {@code isDifference}, the stored rows whose keys no change names stay as they are. */
    void matchRows(boolean isDifference) throws SQLException {
        if (isDifference) {
            session.executeSql("UPDATE stored SET new_key = stored_key, is_proven = true"
                    + " WHERE stored_key NOT IN (SELECT new_key FROM target)");
            session.executeSql(
                    "INSERT INTO target SELECT new_key, false, " + hashColumns + " FROM stored WHERE is_proven");
        }
        session.executeSql("DELETE FROM target WHERE is_delete");
        addCandidates(formatEqualHash(RowEvidence.PREVIOUS_KEY));
        addCandidates("s.received_key = t.new_key"
                + " AND s.received_key IN (SELECT received_key FROM stored GROUP BY 1 HAVING count(*) = 1)");
        acceptPairs("SELECT id, new_key FROM candidate");
        if (evidence.isProvenCopy() && !evidence.keepsPreviousKey()) {
            acceptPairs("SELECT id, t.new_key FROM stored JOIN target t ON t.new_key = assumed_key");
        } else if (countUnmatchedRows() > 0) {
            matchByContent();
        }
    }

    private void matchByContent() throws SQLException {
        addVotes(RowEvidence.CONTENT);
        for (int group : evidence.listColumnGroups()) {
            addVotes(group);
        }
        session.executeSql("CREATE INDEX vote_id ON vote (id, new_key)");
        session.executeSql("CREATE INDEX vote_new_key ON vote (new_key)");
        if (evidence.keepsPreviousKey()) {
            acceptPairs("SELECT DISTINCT id, new_key FROM candidate c JOIN vote USING (id, new_key)"
                    + " WHERE NOT EXISTS (SELECT 1 FROM vote WHERE id = c.id AND new_key <> c.new_key)"
                    + " AND NOT EXISTS (SELECT 1 FROM vote WHERE new_key = c.new_key AND id <> c.id)");
        } else {
            for (int group : evidence.listUniqueKeyGroups()) {
                addCandidates(formatEqualHash(group));
            }
            hasContraryValues = new ValuePairs(session, evidence, this::acceptPairs).matchRows();
        }
        if (evidence.areDuplicatesInterchangeable()) {
            String numbered = CONTENT + ", row_number() OVER (PARTITION BY " + CONTENT + " ORDER BY rowid) AS number";
            acceptPairs("SELECT id, new_key FROM (SELECT id, " + numbered + " FROM stored WHERE new_key ISNULL)"
                    + " JOIN (SELECT new_key, " + numbered + " FROM target t WHERE " + formatUnclaimed("t")
                    + ") USING (" + CONTENT + ", number)");
        }
    }

    private static String formatEqualHash(int group) {
        return "s.hash" + group + " = t.hash" + group;
    }

    private static String formatUnclaimed(String alias) {
        return "NOT EXISTS (SELECT 1 FROM stored owner WHERE owner.new_key = " + alias + ".new_key)";
    }

    private void addCandidates(String condition) throws SQLException {
        session.executeSql("INSERT OR IGNORE INTO candidate SELECT s.id, t.new_key FROM stored s JOIN target t ON "
                + condition + " WHERE s.new_key ISNULL AND " + formatUnclaimed("t"));
    }

    private void addVotes(int group) throws SQLException {
        String unique = " WHERE hash NOTNULL GROUP BY hash HAVING count(*) = 1)";
        session.executeSql("INSERT INTO vote SELECT id, t.new_key, " + (group == RowEvidence.CONTENT)
                + " FROM (SELECT id, new_key, hash" + group + " AS hash FROM stored" + unique
                + " s JOIN (SELECT new_key, hash" + group + " AS hash FROM target" + unique
                + " t USING (hash) WHERE s.new_key ISNULL");
    }

    /** Accepts the pairs of {@code query} whose rows are still unmatched, and occur in no other such pair. */
    private void acceptPairs(String query) throws SQLException {
        session.executeSql("CREATE TABLE pair AS SELECT id, new_key FROM (SELECT q.id, q.new_key,"
                + " count(*) OVER (PARTITION BY q.id) AS target_count, count(*) OVER (PARTITION BY q.new_key) AS stored_count"
                + " FROM (" + query + ") q JOIN stored s USING (id) WHERE s.new_key ISNULL AND " + formatUnclaimed("q")
                + ") WHERE target_count = 1 AND stored_count = 1");
        session.executeSql(
                "UPDATE stored SET new_key = pair.new_key, is_proven = true FROM pair WHERE stored.id = pair.id");
        session.executeSql("DROP TABLE pair");
    }

    long countUnmatchedRows() throws SQLException {
        return session.queryLong("SELECT count(*) FROM stored WHERE new_key ISNULL");
    }

    /** Returns whether the relay, a partner, a received key or the values of a row show that the new key is no copy of the assumed one. */
    boolean hasRenumberedRows() throws SQLException {
        return hasContraryValues
                || evidence.isRenumberedAtRelay()
                || session.hasRows("SELECT 1 FROM stored"
                        + " WHERE coalesce(new_key, iif(has_received_key, received_key, NULL)) <> assumed_key");
    }

    /** Returns whether a row has a partner with its assumed key. */
    boolean hasCopiedKeys() throws SQLException {
        return session.hasRows("SELECT 1 FROM stored WHERE new_key = assumed_key");
    }

    /** Visits the rows that have no new key yet. {@code consumer} may assign theirs. */
    void scanUnmatchedRows(SqlConsumer<List<UnmatchedRow>> consumer) throws SQLException {
        String uniqueKeyGroup = "CASE WHEN id IN (SELECT id FROM candidate) THEN -1"
                + SqlText.joinEach(
                        evidence.listUniqueKeyGroups(), "", group -> " WHEN hash" + group + " NOTNULL THEN " + group)
                + " ELSE -1 END";
        String sql = "SELECT id, previous_key, stored_key, received_key, assumed_key, " + uniqueKeyGroup
                + ", id IN (SELECT id FROM candidate) FROM stored WHERE id > ? AND new_key ISNULL ORDER BY id LIMIT "
                + MAX_BATCH_ROWS;
        for (long lastId = 0; ; ) {
            List<UnmatchedRow> rows = session.queryList(
                    sql,
                    result -> new UnmatchedRow(
                            result.getLong(1),
                            new StoredRow(
                                    result.getBytes(2), result.getBytes(3), result.getBytes(4), result.getBytes(5)),
                            result.getInt(6),
                            result.getBoolean(7)),
                    lastId);
            if (rows.isEmpty()) {
                return;
            }
            consumer.accept(rows);
            lastId = rows.getLast().id();
        }
    }

    /**
     * Gives an unmatched row {@code key} and returns true, unless a stored row has it already.
     *
     * @param mayBeDelivered whether the table may have another row with {@code key} after the delivery, which overwrites this one
     * @param purgesEntries whether the values that the row's delete saves under {@code key} are to be discarded
     */
    boolean tryAssignKey(UnmatchedRow row, byte[] key, boolean mayBeDelivered, boolean purgesEntries)
            throws SQLException {
        return session.executeUpdate(
                        "UPDATE OR IGNORE stored SET new_key = ?1, purges_entries = ?2 WHERE id = ?3"
                                + " AND (?4 OR NOT EXISTS (SELECT 1 FROM target WHERE new_key = ?1))",
                        key,
                        purgesEntries,
                        row.id(),
                        mayBeDelivered)
                > 0;
    }

    /** Records the ids of the columns by which a delivery may later identify an unmatched row. */
    void setIdentity(UnmatchedRow row, List<Integer> columnIds) throws SQLException {
        if (!identities.contains(columnIds)) {
            identities.add(columnIds);
        }
        session.executeUpdate(
                "UPDATE stored SET identity_index = ? WHERE id = ?", identities.indexOf(columnIds), row.id());
    }

    /** See {@link PlaceholderTable.Entry#generatedIndex}. */
    void setGeneratedIndex(UnmatchedRow row, int index) throws SQLException {
        session.executeUpdate("UPDATE stored SET generated_index = ? WHERE id = ?", index, row.id());
    }

    int getGeneratedIndex(byte[] newKey) throws SQLException {
        return session.queryList(
                        "SELECT " + GENERATED_INDEX + " FROM stored WHERE new_key = ?",
                        result -> result.getInt(1),
                        (Object) newKey)
                .getFirst();
    }

    /** Visits the new keys of the rows that have an identity or a generated value. */
    void scanIdentities(SqlConsumer<PlaceholderTable.Entry> consumer) throws SQLException {
        session.scanRows(
                "SELECT new_key, coalesce(identity_index, 0), " + GENERATED_INDEX
                        + " FROM stored WHERE identity_index NOTNULL OR generated_index NOTNULL",
                result -> consumer.accept(new PlaceholderTable.Entry(
                        result.getBytes(1), identities.get(result.getInt(2)), result.getInt(3))));
    }

    /** Returns the new key of the stored row with {@code previousKey}, or that key if there is no such row. */
    byte[] mapKey(byte[] previousKey) throws SQLException {
        session.executeSql("CREATE INDEX IF NOT EXISTS stored_previous_key ON stored (previous_key)");
        List<byte[]> keys = session.queryList(
                "SELECT new_key FROM stored WHERE previous_key = ?", result -> result.getBytes(1), (Object)
                        previousKey);
        return keys.isEmpty() ? previousKey : keys.getFirst();
    }

    boolean isRenumberedKey(byte[] newKey) throws SQLException {
        return session.hasRows("SELECT 1 FROM stored WHERE new_key = ? AND previous_key <> new_key", (Object) newKey);
    }

    boolean hasChangedKeys() throws SQLException {
        return session.hasRows("SELECT 1 FROM stored WHERE new_key <> stored_key");
    }

    void scanAssignments(SqlConsumer<List<Assignment>> consumer) throws SQLException {
        scanAssignments("true", consumer);
    }

    /** Visits the rows that the table no longer has after the delivery, or only those with {@code purgesEntries}. */
    void scanRemovedRows(boolean requiresPurge, SqlConsumer<List<Assignment>> consumer) throws SQLException {
        scanAssignments(
                (requiresPurge ? "purges_entries" : "NOT is_proven")
                        + " AND new_key NOT IN (SELECT new_key FROM target)",
                consumer);
    }

    private void scanAssignments(String condition, SqlConsumer<List<Assignment>> consumer) throws SQLException {
        List<Assignment> batch = new ArrayList<>();
        session.scanRows("SELECT previous_key, new_key FROM stored WHERE " + condition, result -> {
            batch.add(new Assignment(result.getBytes(1), result.getBytes(2)));
            if (batch.size() == MAX_BATCH_ROWS) {
                consumer.accept(batch);
                batch.clear();
            }
        });
        if (!batch.isEmpty()) {
            consumer.accept(batch);
        }
    }

    @Override
    public void close() throws SQLException {
        session.close();
    }
}
