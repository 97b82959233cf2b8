package dev.slicerelay.office.apply;

import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The index and foreign key work of a transaction in {@link ApplyMode#BULK}.
 *
 * <p>Rows arrive in the order of one index at best. Maintaining another index or finding a parent then costs a random
 * page per row, which a small cache cannot hold. Rebuilding the index by sorting, and then merging it with the parent's
 * key, reads and writes each page once. See journal/office-speed.md.
 */
final class BulkLoad {
    private static final int MIN_DELIVERY_ROW_COUNT = 10_000;
    private static final int MIN_TABLE_ROW_COUNT = 2_000;
    /** A merge validates this many rows in the time that the database needs to check the references of one. */
    private static final int MERGED_ROWS_PER_CHECK = 50;
    /** A rebuild writes this many index entries in the time of one insert or delete at a random position. */
    private static final int REBUILT_ENTRIES_PER_WRITE = 10;
    /** With at most this many stored rows per delivered row, validating every table adds little to the delivery. */
    private static final int NEGLIGIBLE_ROW_RATIO = 4;

    private final Dialect dialect;
    private final BoundSchema schema;
    private final boolean validatesAnyTable;
    /** The rows of each group, which is one operation on one table. */
    private final long[] rowCounts;

    private final BitSet startedGroups = new BitSet();
    private final Set<String> indexStatements = new LinkedHashSet<>();
    private final Set<LocalCatalog.LocalForeignKey> unvalidatedKeys = new LinkedHashSet<>();

    BulkLoad(Dialect dialect, BoundSchema schema, Iterable<Message.Chunk> chunks, long storedRowCount)
            throws SQLException {
        this.dialect = dialect;
        this.schema = schema;
        if (!dialect.allowsBulkMode()) {
            throw new RejectedWriteException("a trigger was created just before the transaction");
        }
        rowCounts = new long[schema.getTables().size() * Operation.values().length];
        for (Message.Chunk chunk : chunks) {
            rowCounts[getGroup(chunk)] += chunk.rowCount();
        }
        validatesAnyTable = storedRowCount
                <= NEGLIGIBLE_ROW_RATIO * LongStream.of(rowCounts).sum();
    }

    static boolean isWorthwhile(long deliveryRowCount, long storedRowCount) {
        return deliveryRowCount >= Math.max(MIN_DELIVERY_ROW_COUNT, storedRowCount / MERGED_ROWS_PER_CHECK);
    }

    /** Prepares for writing {@code chunk} with no checks. Returns false if checking its rows costs less. */
    boolean prepareChunk(BoundTable table, Message.Chunk chunk) throws SQLException {
        int group = getGroup(chunk);
        long rowCount = rowCounts[group];
        List<LocalCatalog.LocalForeignKey> keys =
                schema.listViolableKeys(table, chunk.operation(), chunk.changedColumns());
        if (rowCount < MIN_TABLE_ROW_COUNT && !validatesAnyTable) {
            return keys.isEmpty();
        }
        unvalidatedKeys.addAll(keys);
        boolean writesAllIndexes = chunk.operation() != Operation.UPDATE || chunk.changedColumns() == null;
        if (rowCount >= MIN_TABLE_ROW_COUNT
                && writesAllIndexes
                && !startedGroups.get(group)
                && !exceedsRowCount(table, rowCount * REBUILT_ENTRIES_PER_WRITE)) {
            dropIndexes(table.getLocal());
        }
        startedGroups.set(group);
        return true;
    }

    boolean hasSecondaryIndexes(BoundTable table) {
        LocalTable local = table.getLocal();
        return local.indexes().stream()
                        .filter(index -> !indexStatements.contains(index.formatCreateStatement(local.name())))
                        .count()
                > 1;
    }

    void restoreIndexes() throws SQLException {
        for (String sql : indexStatements) {
            dialect.getSession().executeSql(sql);
        }
        indexStatements.clear();
    }

    /** Restores the indexes, and fails if a foreign key that the writes can have violated has any orphan. */
    void finishLoad() throws SQLException {
        restoreIndexes();
        for (BoundTable table : schema.getTables()) {
            if (schema.getTablesWithUncheckedKeys().contains(table.getLocal().name())) {
                unvalidatedKeys.addAll(schema.listViolableKeys(table, Operation.INSERT, null));
            }
        }
        for (LocalCatalog.LocalForeignKey key : unvalidatedKeys) {
            if (dialect.hasUndetectedOrphan(key)) {
                throw new RejectedWriteException("FOREIGN KEY constraint failed in table " + key.child());
            }
        }
    }

    private int getGroup(Message.Chunk chunk) {
        return chunk.operation().ordinal() * schema.getTables().size() + chunk.table();
    }

    private boolean exceedsRowCount(BoundTable table, long rowCount) throws SQLException {
        return dialect.getSession()
                .hasRows("SELECT 1 FROM (SELECT 1 FROM " + table.getSqlName() + " LIMIT 1 OFFSET ?) t", rowCount);
    }

    /** Drops the indexes that the office process has created and that enforce nothing. */
    private void dropIndexes(LocalTable table) throws SQLException {
        for (LocalTable.LocalIndex index : table.indexes()) {
            if (!index.unique()
                    && index.name().startsWith(SqlText.OWN_PREFIX)
                    && indexStatements.add(index.formatCreateStatement(table.name()))) {
                dialect.getSession().executeSql(index.formatDropStatement(table.name()));
            }
        }
    }
}
