package dev.slicerelay.office.apply.migration;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.DeliveredKeys;
import dev.slicerelay.office.apply.rows.DeliveredRows;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the rows that an office has stored with the rows that its table has after a change of the key, in a private temporary
 * database. A pair needs the first of these that applies to the delivered row:
 *
 * <ol>
 *   <li>The relay's {@link KeyOrigin}.
 *   <li>A key that both rows have: the previous one, or the new one if the office had received it.
 *   <li>An operator's {@link KeyDeclaration}.
 * </ol>
 */
final class KeyMapping implements AutoCloseable {
    private static final int MAX_BATCH_ROWS = 1024;
    private static final String IS_UNCLAIMED = "t.new_key NOT IN (SELECT new_key FROM stored WHERE new_key NOTNULL)";

    private final RowIdentity identity;
    private final SqlSession session;
    private boolean isCopy;
    private boolean isRenumbered;
    private boolean hasOnlyCopiedKeys;

    /**
     * A stored row. All keys are encoded, and all but {@code previousKey} have the new key's columns.
     *
     * @param previousKey null for one of the {@link UnkeyedRows}
     * @param storedKey as the office database has it, with NULL for unknown values
     * @param receivedKey as last delivered, which is newer if the row is parked or held; null unless it is complete
     * @param copiedKey the key that has the text of the previous one, if there is one
     */
    @SuppressWarnings("ArrayRecordComponent")
    record StoredRow(
            byte @Nullable [] previousKey,
            byte[] storedKey,
            byte @Nullable [] receivedKey,
            byte @Nullable [] copiedKey,
            @Nullable Long keyHash,
            @Nullable Long declaredHash) {}

    /** The key of a stored row before and after the change. {@code newKey} is null if the row has none. */
    @SuppressWarnings("ArrayRecordComponent")
    record Assignment(byte[] previousKey, byte @Nullable [] newKey) {}

    KeyMapping(RowIdentity identity) throws SQLException {
        this.identity = identity;
        session = SqliteSessions.openSession(
                "file:",
                "BEGIN",
                "CREATE TABLE stored (id INTEGER PRIMARY KEY, previous_key, stored_key, received_key, copied_key, key_hash, declared_hash, new_key, is_paired DEFAULT false)",
                "CREATE UNIQUE INDEX stored_new_key ON stored (new_key) WHERE new_key NOTNULL",
                "CREATE TABLE target (new_key PRIMARY KEY, is_delete, key_hash, declared_hash, origin, previous_key)");
    }

    /** The last change of a key decides. */
    void addChange(Table table, Operation operation, Row row) throws SQLException {
        boolean isDelete = operation == Operation.DELETE;
        session.executeUpdate(
                "REPLACE INTO target VALUES (?, ?, ?, ?, NULL, NULL)",
                DeliveredRows.encodeKey(table, operation, row),
                isDelete,
                isDelete ? null : identity.hashKey(row, false),
                isDelete ? null : identity.hashDeclaredColumns(row, false));
    }

    void addStoredRow(StoredRow row) throws SQLException {
        session.executeUpdate(
                "INSERT INTO stored (previous_key, stored_key, received_key, copied_key, key_hash, declared_hash) VALUES (?, ?, ?, ?, ?, ?)",
                row.previousKey(),
                row.storedKey(),
                row.receivedKey(),
                row.copiedKey(),
                row.keyHash(),
                row.declaredHash());
    }

    /** Follows the changes and the stored rows. If {@code isDifference}, the stored rows whose keys no change names stay as they are. */
    void pairRows(
            boolean isDifference, Optional<DeliveredKeys.TableOrigins> origins, Optional<KeyDeclaration> declaration)
            throws SQLException {
        session.executeSql("CREATE INDEX stored_previous_key ON stored (previous_key)");
        if (isDifference) {
            session.executeSql(
                    "UPDATE stored SET new_key = stored_key, is_paired = true WHERE previous_key NOTNULL AND stored_key NOT IN (SELECT new_key FROM target)");
            session.executeSql(
                    "INSERT INTO target (new_key, is_delete, origin) SELECT new_key, false, 'KNOWN' FROM stored WHERE is_paired");
        }
        session.executeSql("DELETE FROM target WHERE is_delete");
        if (origins.isPresent()) {
            pairByOrigins(origins.get());
        }
        acceptPairs("s.key_hash = t.key_hash");
        if (identity.areDuplicatesInterchangeable()) {
            pairDuplicates();
        }
        acceptPairs("s.received_key = t.new_key AND t.key_hash ISNULL");
        if (declaration.isPresent()) {
            if (declaration.get().match() == KeyDeclaration.Match.COPY) {
                acceptPairs("s.copied_key = t.new_key");
                isCopy = true;
            }
            acceptPairs("s.declared_hash = t.declared_hash");
            session.executeSql("UPDATE target SET origin = 'NEW'");
        }
        isRenumbered |=
                !isCopy && session.hasRows("SELECT 1 FROM stored WHERE is_paired AND new_key IS NOT copied_key");
        assignLeavingRows();
        hasOnlyCopiedKeys = isCopy && !session.hasRows("SELECT 1 FROM stored WHERE new_key <> copied_key");
    }

    private void pairByOrigins(DeliveredKeys.TableOrigins origins) throws SQLException {
        isCopy = origins.isCopy();
        origins.scanOrigins(origin -> session.executeUpdate(
                "UPDATE target SET origin = ?, previous_key = ? WHERE new_key = ?",
                origin.kind().name(),
                origin.previousKey(),
                origin.key()));
        acceptPairs("s.previous_key = t.previous_key", "t.origin = 'KNOWN'");
        if (isCopy) {
            acceptPairs("s.copied_key = t.new_key", "t.origin ISNULL");
            session.executeSql("UPDATE target SET origin = 'KNOWN' WHERE origin ISNULL");
        } else {
            isRenumbered = !session.hasRows("SELECT 1 FROM target WHERE origin = 'UNKNOWN'");
        }
        session.executeSql("UPDATE target SET origin = NULL WHERE origin = 'UNKNOWN'");
    }

    private void pairDuplicates() throws SQLException {
        String number = ", key_hash, row_number() OVER (PARTITION BY key_hash ORDER BY rowid) AS number";
        assignKeys("SELECT id, new_key FROM (SELECT id" + number
                + " FROM stored WHERE new_key ISNULL AND previous_key NOTNULL)" + " JOIN (SELECT new_key" + number
                + " FROM target t WHERE origin ISNULL AND " + IS_UNCLAIMED + ") USING (key_hash, number)");
    }

    private void acceptPairs(String condition) throws SQLException {
        acceptPairs(condition, "t.origin ISNULL");
    }

    /** Pairs the unpaired rows that satisfy {@code condition} with no other such row. */
    private void acceptPairs(String condition, String targetCondition) throws SQLException {
        assignKeys("SELECT id, new_key FROM (SELECT s.id, t.new_key, count(*) OVER (PARTITION BY s.id) AS target_count,"
                + " count(*) OVER (PARTITION BY t.new_key) AS stored_count FROM stored s JOIN target t ON " + condition
                + " WHERE s.new_key ISNULL AND s.previous_key NOTNULL AND " + targetCondition + " AND " + IS_UNCLAIMED
                + ") WHERE target_count = 1 AND stored_count = 1");
    }

    private void assignKeys(String pairQuery) throws SQLException {
        session.executeSql("CREATE TABLE pair AS " + pairQuery);
        session.executeSql(
                "UPDATE stored SET new_key = pair.new_key, is_paired = true FROM pair WHERE stored.id = pair.id");
        session.executeSql("DROP TABLE pair");
    }

    /**
     * Gives a row that leaves its new key, if that is known and free. A received key that equals the previous one may predate a
     * renumbering. One of the {@link UnkeyedRows} that has the new key returns with it.
     */
    private void assignLeavingRows() throws SQLException {
        String key = "("
                + (isCopy
                        ? "copied_key"
                        : "iif(received_key IS copied_key AND " + isRenumbered + ", NULL, received_key)")
                + ")";
        session.executeSql("UPDATE OR IGNORE stored SET new_key = " + key
                + " WHERE new_key ISNULL AND previous_key NOTNULL AND " + key + " NOT IN (SELECT new_key FROM target)");
        session.executeSql("UPDATE OR IGNORE stored SET new_key = received_key WHERE previous_key ISNULL");
    }

    /** Returns whether each key, also that of a row which the office does not hold, has the text of the previous one. */
    boolean isCopy() {
        return isCopy;
    }

    /** As {@link #isCopy}, but false if an update has also changed the key of a stored row. */
    boolean hasOnlyCopiedKeys() {
        return hasOnlyCopiedKeys;
    }

    /** Returns whether some row of the source is known to have a key with another text. */
    boolean isRenumbered() {
        return isRenumbered;
    }

    /** Visits the rows that may have left, or may be a delivered row that nothing identifies. */
    void scanUnidentifiedRows(SqlConsumer<List<Assignment>> consumer) throws SQLException {
        String candidates = "SELECT 1 FROM target t WHERE origin ISNULL AND " + IS_UNCLAIMED;
        scanAssignments(
                identity.hasCommonKey()
                        ? "NOT is_paired AND key_hash IN (SELECT key_hash FROM target t WHERE origin ISNULL AND "
                                + IS_UNCLAIMED + ")"
                        : "NOT is_paired AND (received_key ISNULL OR received_key IN (SELECT new_key FROM target)) AND EXISTS ("
                                + candidates + ")",
                consumer);
    }

    void scanUnkeyedRows(SqlConsumer<List<Assignment>> consumer) throws SQLException {
        scanAssignments("new_key ISNULL", consumer);
    }

    boolean hasUnkeyedRows() throws SQLException {
        return session.hasRows("SELECT 1 FROM stored WHERE new_key ISNULL AND previous_key NOTNULL");
    }

    boolean hasChangedKeys() throws SQLException {
        return session.hasRows("SELECT 1 FROM stored WHERE new_key IS NOT stored_key AND previous_key NOTNULL");
    }

    void scanAssignments(SqlConsumer<List<Assignment>> consumer) throws SQLException {
        scanAssignments("true", consumer);
    }

    /** Visits the new keys of the rows that the table no longer has after the delivery. */
    void scanRemovedKeys(SqlConsumer<List<byte[]>> consumer) throws SQLException {
        scanBatches(
                "SELECT new_key FROM stored WHERE new_key NOT IN (SELECT new_key FROM target) AND new_key NOTNULL",
                result -> result.getBytes(1),
                consumer);
    }

    /** Returns the new key of the row with {@code previousKey}, or null if it has none or the office does not store it. */
    byte @Nullable [] mapKey(byte[] previousKey) throws SQLException {
        List<byte[]> keys = session.queryList(
                "SELECT new_key FROM stored WHERE previous_key = ? AND new_key NOTNULL",
                result -> result.getBytes(1),
                (Object) previousKey);
        return keys.isEmpty() ? null : keys.getFirst();
    }

    boolean isDeliveredKey(byte[] newKey) throws SQLException {
        return session.hasRows("SELECT 1 FROM target WHERE new_key = ?", (Object) newKey);
    }

    boolean isRenumberedKey(byte[] newKey) throws SQLException {
        return session.hasRows("SELECT 1 FROM stored WHERE new_key = ? AND previous_key <> new_key", (Object) newKey);
    }

    private void scanAssignments(String condition, SqlConsumer<List<Assignment>> consumer) throws SQLException {
        scanBatches(
                "SELECT previous_key, new_key FROM stored WHERE previous_key NOTNULL AND " + condition,
                result -> new Assignment(result.getBytes(1), result.getBytes(2)),
                consumer);
    }

    private <T> void scanBatches(String sql, RowMapper<T> mapper, SqlConsumer<List<T>> consumer) throws SQLException {
        List<T> batch = new ArrayList<>();
        session.scanRows(sql, result -> {
            batch.add(mapper.mapRow(result));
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
