package dev.slicerelay.office.apply.rows;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ExceptionEntry.State;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.Labels;
import dev.slicerelay.office.apply.catalog.Reference;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.protocol.RowStub;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes that are not applied: the committed exceptions, and those that the current transaction has postponed.
 *
 * <p>They are in a private temporary SQLite database, opened at first use. That bounds memory, keeps findings when the
 * office database rolls back to a savepoint, and spares a PostgreSQL office a round trip per lookup. {@link StateTables}
 * has the durable copy. Not thread-safe.
 */
public final class PendingChanges implements AutoCloseable {
    /** The stage that a change has reached in the current transaction. */
    public enum Phase {
        /** Blocked, and equal to its row in the exception table. */
        SAVED,
        /** Blocked, and still to be saved. */
        BLOCKED,
        /** To be tried in a group. */
        QUEUED,
        /** In the group that is being tried. */
        ACTIVE
    }

    static final int RETRY_BATCH_ROWS = 1024;

    private static final int MAX_BATCH_ROWS = 4096;
    private static final int MAX_BATCH_BYTES = 1024 * 1024;
    private static final int MAX_IDLE_PAGE_COUNT = 256;
    private static final String INSERT_CHANGE = SqlText.loadResource("insert-change");
    private static final String PUT_CHANGE = INSERT_CHANGE + SqlText.loadResource("update-change");
    private static final String QUEUE_DEPENDENTS = SqlText.loadResource("queue-dependents");
    private static final String SELECT_CHANGE =
            "SELECT id, table_index, row_key, image, stored_image, state, reason, coalesce(blocker, ''), definite FROM change ";
    private static final String IN_PHASE = "table_index = ? AND phase = ? AND id > ? ORDER BY id";
    /** The id of the other change for which a change waits, or NULL for a root. */
    private static final String BLOCKER_ID =
            "(SELECT b.id FROM change b WHERE b.label = change.blocker AND b.id <> change.id)";

    private final Schema schema;
    private final BitSet tablesWithChanges = new BitSet();
    private final BitSet tablesWithUpserts = new BitSet();
    private final BitSet tablesWithStubs = new BitSet();
    /** Entries cannot be removed from it, so it is replaced when no change remains. */
    private ChangeFilter filter = new ChangeFilter();

    private final long[] committedCounts = new long[State.values().length];
    private final Map<String, Long> resolvedCounts = new HashMap<>();
    private Map<Integer, List<Reference>> referencesByParent = Map.of();
    private @Nullable SqlSession session;
    private boolean inTransaction;
    private int lastId;

    public PendingChanges(Schema schema) {
        this.schema = schema;
    }

    public long getCommittedCount(State state) {
        return committedCounts[state.ordinal()];
    }

    /** Returns a superset of the tables that have changes, in ascending order. */
    public List<Integer> listTables() {
        return tablesWithChanges.isEmpty()
                ? List.of()
                : tablesWithChanges.stream().boxed().toList();
    }

    /** Returns a superset of the ids of the tables that have a {@link RowStub}. */
    public List<Long> listStubTableIds() {
        return tablesWithStubs.isEmpty()
                ? List.of()
                : tablesWithStubs.stream()
                        .mapToObj(table -> schema.getTable(table).id())
                        .toList();
    }

    public boolean hasChange(int table, byte[] key) throws SQLException {
        return mayHaveChanges(table) && findChange(table, key) != null;
    }

    /** Visits the keys of the pending deletes from {@code table}. */
    public void scanDeletedKeys(int table, Consumer<byte[]> consumer) throws SQLException {
        for (Phase phase : mayHaveChanges(table) ? Phase.values() : new Phase[0]) {
            forEachInPhase(
                    table,
                    phase,
                    batch -> batch.stream().filter(Change::isDelete).forEach(change -> consumer.accept(change.key)));
        }
    }

    boolean mayHaveChanges(int table) {
        return tablesWithChanges.get(table);
    }

    boolean mayHaveUpserts(int table) {
        return tablesWithUpserts.get(table);
    }

    /** Returns false if the row with {@code label} has no change and blocks none. */
    boolean mayInvolveRow(String label) {
        return filter.mayContainChangeOrBlocker(label);
    }

    /** Returns whether the row with {@code label} has a change or blocks one. */
    boolean involvesRow(String label) throws SQLException {
        return mayInvolveRow(label)
                && getSession().hasRows("SELECT 1 FROM change WHERE label = ?1 OR blocker = ?1", label);
    }

    /** Visits the labels that start with {@code prefix}, of the rows that have a change or block one. */
    void scanLabels(String prefix, Consumer<String> consumer) throws SQLException {
        String sql = "SELECT label FROM change WHERE label BETWEEN ?1 AND ?2"
                + " UNION ALL SELECT DISTINCT blocker FROM change WHERE blocker BETWEEN ?1 AND ?2";
        try (ResultSet result = getSession()
                .bindParameters(sql, prefix, prefix + Character.toString(Character.MAX_CODE_POINT))
                .executeQuery()) {
            while (result.next()) {
                consumer.accept(result.getString(1));
            }
        }
    }

    /** Returns false if no insert or update has the referenced {@code value}. */
    boolean mayProvideValue(byte[] value) {
        return filter.mayContainReferencedValue(value);
    }

    /** Returns whether the current transaction has read or written any change. */
    public boolean isInTransaction() {
        return inTransaction;
    }

    String formatLabel(Change change) {
        return Labels.formatLabel(schema.getTable(change.table), change.key);
    }

    @Nullable
    Change findChange(int table, byte[] key) throws SQLException {
        String label = Labels.formatLabel(schema.getTable(table), key);
        return mayInvolveRow(label)
                ? findFirst("WHERE label = ? AND table_index = ? AND row_key = ?", label, table, key)
                : null;
    }

    /** Returns an insert or update outside the active group whose image has the referenced {@code value}. */
    @Nullable
    Change findInactiveProvider(byte[] value) throws SQLException {
        if (!mayProvideValue(value)) {
            return null;
        }
        return findFirst(
                "WHERE id IN (SELECT change_id FROM provision WHERE value = ?) AND phase <> ?",
                value,
                Phase.ACTIVE.ordinal());
    }

    /** Returns the ids of the active inserts and updates whose images have the referenced {@code value}. */
    List<Integer> listActiveProviders(byte[] value) throws SQLException {
        return getSession()
                .queryList(
                        "SELECT id FROM provision CROSS JOIN change ON id = change_id WHERE value = ? AND +phase = ?",
                        result -> result.getInt(1),
                        value,
                        Phase.ACTIVE.ordinal());
    }

    @Nullable
    Change findActiveChange(String label) throws SQLException {
        return mayInvolveRow(label) ? findFirst("WHERE label = ? AND +phase = ?", label, Phase.ACTIVE.ordinal()) : null;
    }

    Change getChange(int id) throws SQLException {
        return requireNonNull(findFirst("WHERE id = ?", id));
    }

    /** Stores {@code change} in place of the one with its id. An id of 0 is replaced by a new one. */
    public void putChange(Change change, Phase phase) throws SQLException {
        SqlSession sql = getSession();
        boolean isNew = change.id == 0;
        if (isNew) {
            lastId = Math.incrementExact(lastId);
            change.id = lastId;
        } else {
            sql.executeUpdate("DELETE FROM provision WHERE change_id = ?", change.id);
        }
        PendingCause pendingCause = change.getPendingCause();
        String label = formatLabel(change);
        filter.addChange(label, pendingCause.blocker());
        sql.executeUpdate(
                isNew ? INSERT_CHANGE : PUT_CHANGE,
                change.id,
                change.table,
                change.key,
                label,
                hashChange(change),
                change.image,
                phase.ordinal(),
                pendingCause.state().name(),
                pendingCause.reason(),
                pendingCause.blocker(),
                pendingCause.definite());
        tablesWithChanges.set(change.table);
        if (change.isDelete()) {
            return;
        }
        tablesWithUpserts.set(change.table);
        if (RowStub.findStub(new RowReader(schema.getTable(change.table).columns()).wrap(change.getImage())) != null) {
            tablesWithStubs.set(change.table);
        }
        for (Reference reference : referencesByParent.getOrDefault(change.table, List.of())) {
            byte[] value = reference.encodeParent(change.getImage());
            if (value != null) {
                filter.addReferencedValue(value);
                sql.executeUpdate("INSERT OR IGNORE INTO provision VALUES (?, ?)", change.id, value);
            }
        }
    }

    void saveStoredImage(Change change) throws SQLException {
        getSession()
                .executeUpdate(
                        "UPDATE change SET stored_image = ?1 WHERE id = ?2 AND stored_image IS NOT ?1",
                        change.storedImage,
                        change.id);
    }

    void removeChanges(List<Change> changes) throws SQLException {
        if (!changes.isEmpty()) {
            getSession()
                    .executeUpdate(
                            "DELETE FROM change WHERE id IN (SELECT value FROM json_each(?))",
                            changes.stream().map(Change::getId).toList().toString());
        }
    }

    /** Queues the changes that the row of {@code blocker} blocks. */
    void queueDependents(Change blocker) throws SQLException {
        queueDependents(formatLabel(blocker));
    }

    void queueDependents(String label) throws SQLException {
        if (filter.mayContainBlocker(label)) {
            getSession()
                    .executeUpdate(
                            "UPDATE change SET phase = ?1 WHERE blocker = ?2 AND phase <> ?1",
                            Phase.QUEUED.ordinal(),
                            label);
        }
    }

    /** Queues every change that a queued one blocks, directly or not. */
    void queueAllDependents() throws SQLException {
        getSession().executeUpdate(QUEUE_DEPENDENTS, Phase.QUEUED.ordinal());
    }

    /** Queues every change that a group may resolve: those with an indefinite cause, and those that block each other. */
    public void queueIndefiniteChanges() throws SQLException {
        getSession().executeUpdate("UPDATE change SET phase = ? WHERE NOT definite", Phase.QUEUED.ordinal());
        for (int[] cycle : new ChangeGraph(readBlockerEdges()).listCycles()) {
            queueChanges(cycle);
        }
    }

    /** Queues every held and retained change, because its reference may be gone. */
    public void queueWaitingChanges() throws SQLException {
        if (!tablesWithChanges.isEmpty()) {
            getSession().executeUpdate("UPDATE change SET phase = ? WHERE state <> 'PARKED'", Phase.QUEUED.ordinal());
        }
    }

    public void queueChanges(int[] ids) throws SQLException {
        getSession()
                .executeUpdate(
                        "UPDATE change SET phase = ? WHERE id IN (SELECT value FROM json_each(?))",
                        Phase.QUEUED.ordinal(),
                        Arrays.toString(ids));
    }

    /** Blocks {@code change} if it is queued with {@code reason}. */
    void dequeueChange(Change change, String reason) throws SQLException {
        getSession()
                .executeUpdate(
                        "UPDATE change SET phase = ? WHERE id = ? AND phase = ? AND reason = ?",
                        Phase.BLOCKED.ordinal(),
                        change.id,
                        Phase.QUEUED.ordinal(),
                        reason);
    }

    public boolean exceedsRetryBatch() {
        return Arrays.stream(committedCounts).sum() > RETRY_BATCH_ROWS;
    }

    /** Returns the next batch of changes that wait for no other change, or belong to one of {@code tables}. */
    public List<Change> readRetryBatch(int afterId, List<Integer> tables) throws SQLException {
        return readBatch(
                "WHERE id > ? AND (table_index IN (SELECT value FROM json_each(?)) OR " + BLOCKER_ID
                        + " IS NULL) ORDER BY id LIMIT ?",
                afterId,
                tables.toString(),
                RETRY_BATCH_ROWS);
    }

    /** Returns those of {@code changes} that wait for no other change. */
    List<Change> selectRoots(List<Change> changes) throws SQLException {
        List<Change> roots = new ArrayList<>();
        for (Change change : changes) {
            if (getSession().queryLong("SELECT " + BLOCKER_ID + " FROM change WHERE id = ?", change.id) == 0) {
                roots.add(change);
            }
        }
        return roots;
    }

    /** Returns the tables in which a change is parked because of another row. */
    List<Integer> listConflictTables() throws SQLException {
        return getSession()
                .queryList(
                        "SELECT DISTINCT table_index FROM change WHERE state = 'PARKED' AND NOT definite",
                        result -> result.getInt(1));
    }

    BitSet listIds() throws SQLException {
        return readIds("true");
    }

    BitSet listIds(State state) throws SQLException {
        return readIds("state = '" + state + "'");
    }

    BitSet listUnsavedIds() throws SQLException {
        return readIds("phase > " + Phase.SAVED.ordinal());
    }

    BitSet listIndefiniteIds(State state) throws SQLException {
        return readIds("state = '" + state + "' AND NOT definite");
    }

    /** Returns the ids of the rows that their own reference retains. */
    BitSet listSelfBlockedIds() throws SQLException {
        return readIds("state = 'RETAINED' AND blocker = label");
    }

    private BitSet readIds(String condition) throws SQLException {
        BitSet ids = new BitSet();
        getSession().scanRows("SELECT id FROM change WHERE " + condition, result -> ids.set(result.getInt(1)));
        return ids;
    }

    /** Returns a {@link ChangeGraph} edge from each change to the one that blocks it. */
    LongStream readBlockerEdges() throws SQLException {
        LongStream.Builder edges = LongStream.builder();
        getSession()
                .scanRows(
                        "SELECT c.id, b.id FROM change c CROSS JOIN change b ON b.label = c.blocker AND b.id <> c.id",
                        result -> edges.add(ChangeGraph.encodeEdge(result.getInt(1), result.getInt(2))));
        return edges.build();
    }

    /** Adds the queued changes of {@code table} to the active group, and returns whether there were any. */
    boolean activateQueued(int table) throws SQLException {
        return getSession()
                        .executeUpdate(
                                "UPDATE change SET phase = ? WHERE phase = ? AND table_index = ?",
                                Phase.ACTIVE.ordinal(),
                                Phase.QUEUED.ordinal(),
                                table)
                > 0;
    }

    void addDependency(Change change, byte[] value) throws SQLException {
        getSession().executeUpdate("INSERT OR IGNORE INTO dependency VALUES (?, ?)", value, change.id);
    }

    /** Visits the active changes that depend on {@code value}. */
    void forEachDependent(byte[] value, SqlConsumer<List<Change>> consumer) throws SQLException {
        forEachBatch(
                "JOIN dependency ON change_id = id WHERE value = ? AND +phase = ? AND change_id > ? ORDER BY change_id",
                value,
                Phase.ACTIVE,
                consumer);
    }

    void forEachInPhase(int table, Phase phase, SqlConsumer<List<Change>> consumer) throws SQLException {
        forEachBatch("INDEXED BY change_phase WHERE " + IN_PHASE, table, phase, consumer);
    }

    /** Visits the changes of {@code table} among {@code ids}. */
    void forEachInTable(int table, BitSet ids, SqlConsumer<List<Change>> consumer) throws SQLException {
        for (int start = ids.nextSetBit(0); start >= 0; ) {
            List<Change> batch =
                    readBatch("WHERE id BETWEEN ? AND ? AND +table_index = ? ORDER BY id", start, ids.length(), table);
            consumer.accept(Change.selectMatching(batch, change -> ids.get(change.id)));
            start = batch.isEmpty() ? -1 : ids.nextSetBit(batch.getLast().id + 1);
        }
    }

    /** Visits the active changes among {@code ids}, in that order. */
    void forEachActive(IntStream ids, SqlConsumer<List<Change>> consumer) throws SQLException {
        for (PrimitiveIterator.OfInt iterator = ids.iterator(); iterator.hasNext(); ) {
            List<Change> batch = new ArrayList<>();
            long byteCount = 0;
            while (batch.size() < MAX_BATCH_ROWS && byteCount < MAX_BATCH_BYTES && iterator.hasNext()) {
                Change change = findFirst("WHERE id = ? AND phase = ?", iterator.nextInt(), Phase.ACTIVE.ordinal());
                if (change != null) {
                    byteCount += change.countImageBytes();
                    batch.add(change);
                }
            }
            consumer.accept(batch);
        }
    }

    /**
     * Removes the active group, which has been applied, and moves the changes that it blocked to {@code dependentPhase}. That must
     * be BLOCKED after the last group, because a queued change is never saved.
     */
    void removeActiveGroup(Phase dependentPhase) throws SQLException {
        SqlSession sql = getSession();
        sql.executeUpdate(
                "UPDATE change SET phase = ?1 WHERE +phase < ?1 AND blocker IN (SELECT label FROM change WHERE phase = ?2)",
                dependentPhase.ordinal(),
                Phase.ACTIVE.ordinal());
        sql.executeUpdate("DELETE FROM change WHERE phase = ?", Phase.ACTIVE.ordinal());
        sql.executeUpdate("DELETE FROM dependency");
    }

    /** Makes the exception table equal to these changes, which must all be blocked. Returns whether it differed. */
    public boolean saveChanges(StateTables tables, SqlConsumer<List<Change>> storedSizeReader) throws SQLException {
        SqlSession sql = getSession();
        long initialWriteCount = tables.getExceptionWriteCount();
        sql.scanRows(
                "SELECT table_index, count(*) FROM removal GROUP BY table_index",
                result -> resolvedCounts.merge(
                        schema.getTable(result.getInt(1)).getDisplayName(), result.getLong(2), Long::sum));
        List<Integer> removed;
        do {
            removed = sql.queryList(
                    "DELETE FROM removal WHERE change_id IN (SELECT change_id FROM removal LIMIT ?) RETURNING change_id",
                    result -> result.getInt(1),
                    MAX_BATCH_ROWS);
            tables.deleteExceptions(removed);
        } while (!removed.isEmpty());
        for (int table : listTables()) {
            forEachBatch(
                    "INDEXED BY change_phase WHERE saved_hash IS NOT hash AND " + IN_PHASE,
                    table,
                    Phase.BLOCKED,
                    batch -> {
                        storedSizeReader.accept(batch);
                        tables.putExceptions(schema, batch);
                    });
        }
        sql.executeUpdate(
                "UPDATE change SET phase = ?, saved_hash = hash, stored_image = NULL WHERE phase = ?",
                Phase.SAVED.ordinal(),
                Phase.BLOCKED.ordinal());
        return tables.getExceptionWriteCount() != initialWriteCount;
    }

    /** Returns, by display name of the table, the number of exceptions that the current transaction has ended. */
    public Map<String, Long> getResolvedCounts() {
        return inTransaction ? Map.copyOf(resolvedCounts) : Map.of();
    }

    public void commitTransaction() throws SQLException {
        if (!inTransaction) {
            return;
        }
        SqlSession sql = getSession();
        for (int table : listTables()) {
            if (!sql.hasRows(
                    "SELECT 1 FROM change WHERE phase = ? AND table_index = ?", Phase.SAVED.ordinal(), table)) {
                tablesWithChanges.clear(table);
                tablesWithUpserts.clear(table);
                tablesWithStubs.clear(table);
            }
        }
        for (State state : State.values()) {
            committedCounts[state.ordinal()] =
                    sql.queryLong("SELECT change_count FROM state_count WHERE state = ?", state.name());
        }
        sql.executeUpdate("COMMIT");
        inTransaction = false;
        if (tablesWithChanges.isEmpty()) {
            filter = new ChangeFilter();
            if (sql.queryLong("PRAGMA page_count") > MAX_IDLE_PAGE_COUNT) {
                close();
            }
        }
    }

    public void rollbackTransaction() throws SQLException {
        if (inTransaction) {
            SqliteSessions.rollbackSession(getSession());
            inTransaction = false;
        }
    }

    /** Discards all changes and deletes the temporary file. */
    @Override
    public void close() throws SQLException {
        if (session != null) {
            session.close();
            session = null;
        }
    }

    /** Returns the temporary database, with an open transaction. */
    SqlSession getSession() throws SQLException {
        SqlSession current = session;
        if (current == null) {
            current = SqliteSessions.openSession("file:");
            current.executeScript("pending-changes");
            session = current;
            referencesByParent = Reference.listReferences(schema).stream()
                    .collect(Collectors.groupingBy(
                            reference -> reference.getForeignKey().parentTable()));
        }
        if (!inTransaction) {
            current.executeUpdate("BEGIN");
            inTransaction = true;
            resolvedCounts.clear();
            lastId = Math.toIntExact(current.queryLong("SELECT coalesce(max(id), 0) FROM change"));
        }
        return current;
    }

    private @Nullable Change findFirst(String condition, Object... parameters) throws SQLException {
        List<Change> changes = readBatch(condition + " LIMIT 1", parameters);
        return changes.isEmpty() ? null : changes.getFirst();
    }

    private void forEachBatch(String condition, Object filter, Phase phase, SqlConsumer<List<Change>> consumer)
            throws SQLException {
        List<Change> batch = readBatch(condition, filter, phase.ordinal(), 0);
        while (!batch.isEmpty()) {
            consumer.accept(batch);
            batch = readBatch(condition, filter, phase.ordinal(), batch.getLast().id);
        }
    }

    private List<Change> readBatch(String condition, Object... parameters) throws SQLException {
        List<Change> batch = new ArrayList<>();
        long byteCount = 0;
        try (ResultSet result = getSession()
                .bindParameters(SELECT_CHANGE + condition, parameters)
                .executeQuery()) {
            while (batch.size() < MAX_BATCH_ROWS && byteCount < MAX_BATCH_BYTES && result.next()) {
                Change change = StateTables.readChange(result, UnaryOperator.identity());
                byteCount += change.countImageBytes();
                batch.add(change);
            }
        }
        return batch;
    }

    private static long hashChange(Change change) {
        long hash = change.getPendingCause().computeHash();
        return change.image == null ? hash : Hashing.addBytes(hash, change.image, 0, change.image.length);
    }
}
