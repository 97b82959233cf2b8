package dev.slicerelay.office.apply.rows;

import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.strategy.ApplyStrategy;
import dev.slicerelay.office.apply.strategy.StrategySelector;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The index and foreign key work of a transaction with {@link ApplyStrategy.Bulk}.
 *
 * <p>Rows arrive in the order of one index at best. Maintaining another index or finding a parent then costs a random
 * page per row, which a small cache cannot hold. Rebuilding the index by sorting, and then merging it with the parent's
 * key, reads and writes each page once. A table that is much larger than the delivery keeps its indexes.
 * See journal/large-deliveries.md.
 */
final class BulkLoad {

    private static final int MIN_RUN_ROW_COUNT = 2_000;

    /** Maintaining the indexes for one row costs as much as rebuilding them for this many. */
    private static final int TABLE_ROWS_PER_RUN_ROW = 16;
    /** With at most this many stored rows per delivered row, validating every table adds little to the delivery. */
    private static final int NEGLIGIBLE_ROW_RATIO = 4;

    /** Counting a table costs more than checking a short run, so the stored rows are assumed to be spread over this many. */
    private static final int TYPICAL_TABLE_COUNT = 40;

    private final Dialect dialect;
    private final BoundSchema schema;
    private final RunLookahead lookahead;

    /** Null if the foreign keys of every unchecked write are validated by scans. */
    private final @Nullable ReferenceProber prober;

    /** The length from which a run is written unchecked, and its foreign keys are validated afterwards. */
    private final long minUncheckedRowCount;

    private final Map<Integer, LocalTable> unindexedTables = new LinkedHashMap<>();
    private final Set<LocalCatalog.LocalForeignKey> unvalidatedKeys = new LinkedHashSet<>();

    // A run is a sequence of chunks with the same table and operation.
    private int runTable = -1;
    private Operation runOperation = Operation.INSERT;
    private long runRowCount;
    /** The row count of the run's table, or -1 before it is needed. */
    private long tableRowCount;

    BulkLoad(
            Dialect dialect,
            BoundSchema schema,
            Iterable<Message.Chunk> chunks,
            long deliveryRowCount,
            long storedRowCount)
            throws SQLException {
        this.dialect = dialect;
        this.schema = schema;
        lookahead = new RunLookahead(chunks);
        requireBulkMode();
        dialect.getBulkMode().beginWrites();
        prober = dialect.getBulkMode().prefersProbes()
                ? new ReferenceProber(dialect.getRowStatements(), deliveryRowCount)
                : null;
        minUncheckedRowCount = storedRowCount <= NEGLIGIBLE_ROW_RATIO * deliveryRowCount
                ? 0
                : Math.min(
                        MIN_RUN_ROW_COUNT,
                        storedRowCount / TYPICAL_TABLE_COUNT / StrategySelector.SCANNED_ROWS_PER_CHECK);
    }

    /** Prepares for writing {@code chunk}, which starts at the delivery's row {@code firstRow}, with no checks. Returns false if checking its rows costs less. */
    boolean prepareChunk(BoundTable table, Message.Chunk chunk, long firstRow) throws SQLException {
        if (prober != null) {
            return true;
        }
        if (chunk.table() != runTable || chunk.operation() != runOperation) {
            runTable = chunk.table();
            runOperation = chunk.operation();
            runRowCount = 0;
            tableRowCount = -1;
        }
        runRowCount += chunk.rowCount();
        List<LocalCatalog.LocalForeignKey> keys = schema.listViolableKeys(table, runOperation, chunk.changedColumns());
        if (runRowCount >= minUncheckedRowCount) {
            unvalidatedKeys.addAll(keys);
        }
        if (dialect.getBulkMode().canDropIndexes()
                && runRowCount >= MIN_RUN_ROW_COUNT
                && (runOperation != Operation.UPDATE || chunk.changedColumns() == null)) {
            deferIndexMaintenance(table, firstRow);
        }
        return unvalidatedKeys.containsAll(keys);
    }

    /** Follows the unchecked write of {@code rows}, which are like those of {@code chunk}. {@code isComplete} if it has written all. */
    void finishWrite(BoundTable table, Message.Chunk chunk, RowBatch rows, boolean isComplete) throws SQLException {
        if (prober == null) {
            return;
        }
        List<LocalCatalog.LocalForeignKey> keys =
                schema.listViolableKeys(table, chunk.operation(), chunk.changedColumns());
        boolean isProven = prober.proveWrite(table, chunk.operation(), chunk.changedColumns(), rows, isComplete);
        // A local key may have a local column, which no row of the delivery shows.
        keys.stream()
                .filter(key -> !isProven || !schema.getReplicatedKeys().contains(key))
                .forEach(unvalidatedKeys::add);
    }

    /** Precedes the checked writes of {@code chunk}. */
    void prepareCheckedChunk(Message.Chunk chunk) {
        if (prober != null && chunk.operation() != Operation.INSERT) {
            prober.clearValues();
        }
    }

    boolean hasSecondaryIndexes(BoundTable table) {
        boolean isUnindexed = unindexedTables.containsKey(table.getIndex());
        return table.getLocal().indexes().stream()
                        .filter(index -> !isUnindexed || !index.isRebuildable())
                        .count()
                > 1;
    }

    void restoreIndexes() throws SQLException {
        for (LocalTable table : unindexedTables.values()) {
            for (LocalTable.LocalIndex index : table.indexes()) {
                if (index.isRebuildable()) {
                    dialect.getSession().executeSql(index.formatCreateStatement(table.name()));
                }
            }
        }
        unindexedTables.clear();
    }

    /** Restores the indexes, and fails if a foreign key that the writes can have violated has any orphan. */
    void finishLoad() throws SQLException {
        requireBulkMode();
        restoreIndexes();
        for (BoundTable table : schema.getTables()) {
            if (schema.getTablesWithUncheckedKeys().contains(table.getLocal().name())) {
                unvalidatedKeys.addAll(schema.listViolableKeys(table, Operation.INSERT, null));
            }
        }
        for (LocalCatalog.LocalForeignKey key : unvalidatedKeys) {
            if (dialect.getBulkMode().hasOrphan(key)) {
                throw RejectedWriteException.forOrphan(key.child());
            }
        }
    }

    private void requireBulkMode() throws SQLException {
        if (!dialect.getBulkMode().isAllowed()) {
            throw new RejectedWriteException("a trigger was created after bulk mode had been selected");
        }
    }

    private void deferIndexMaintenance(BoundTable table, long firstRow) throws SQLException {
        if (unindexedTables.containsKey(runTable)) {
            return;
        }
        if (tableRowCount < 0) {
            tableRowCount = dialect.getSession().queryLong("SELECT count(*) FROM " + table.getRowSource());
        }
        if (lookahead.isOneRun(firstRow, tableRowCount / TABLE_ROWS_PER_RUN_ROW)) {
            unindexedTables.put(runTable, table.getLocal());
            dropIndexes(table.getLocal());
        }
    }

    private void dropIndexes(LocalTable table) throws SQLException {
        for (LocalTable.LocalIndex index : table.indexes()) {
            if (index.isRebuildable()) {
                dialect.getSession().executeSql(index.formatDropStatement(table.name()));
            }
        }
    }
}
