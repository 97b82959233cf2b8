package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalIndex;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;

/** Plans indexes for local foreign keys, without which the database scans the child table for each parent row that it removes. */
final class ChildIndexes {
    static final String NAME_PREFIX = SqlText.OWN_PREFIX + "child_";

    /** Fewer scans cost little more than the index. */
    static final int MIN_SCAN_COUNT = 16;

    /** About one second of scanning. */
    private static final long MAX_SCANNED_ROW_COUNT = 20_000_000;

    private static final int MIN_CHILD_ROW_COUNT = 100;

    private final Dialect dialect;
    private final TransactionWork work;
    private final SchemaDiff diff;
    private final int replicatedTableCount;

    /** The first {@code replicatedTableCount} tables of the previous schema of {@code work} are not retired. */
    ChildIndexes(Dialect dialect, TransactionWork work, int replicatedTableCount) {
        this.dialect = dialect;
        this.work = work;
        this.replicatedTableCount = replicatedTableCount;
        diff = SchemaDiff.between(work.previous().schema(), work.schema());
    }

    /** Returns whether each foreign key to a table of {@code schema} has an index in {@code catalog}. */
    static boolean hasOnlyIndexedKeys(Dialect dialect, Schema schema, LocalCatalog catalog) {
        return schema.tables().stream()
                .flatMap(table -> catalog.getForeignKeysTo(dialect.getTableName(table)).stream())
                .allMatch(key -> {
                    LocalTable child = catalog.findTable(key.child());
                    return child == null || child.hasIndexPrefix(key.childColumns());
                });
    }

    /** Returns the CREATE INDEX statements that the work needs. It may wait for the last chunk. */
    List<String> listStatements(LocalCatalog catalog) throws SQLException {
        Schema schema = work.previous().schema();
        Map<List<Object>, String> statements = new LinkedHashMap<>();
        for (int table = 0; table < schema.tables().size(); table++) {
            for (LocalForeignKey key : catalog.getForeignKeysTo(dialect.getTableName(schema.getTable(table)))) {
                LocalTable child = catalog.findTable(key.child());
                LocalTable parent = catalog.findTable(key.parent());
                if (child == null
                        || parent == null
                        || child.hasIndexPrefix(key.childColumns())
                        || !exceedsRowCount(child, MIN_CHILD_ROW_COUNT)) {
                    continue;
                }
                long scanCount = estimateScanCount(table, parent, key);
                if (scanCount >= MIN_SCAN_COUNT && exceedsRowCount(child, MAX_SCANNED_ROW_COUNT / scanCount)) {
                    String name = NAME_PREFIX + UUID.randomUUID().toString().replace("-", "");
                    statements.put(
                            List.of(child.name(), key.childColumns()),
                            new LocalIndex(name, key.childColumns(), false, false, false)
                                    .formatCreateStatement(child.name()));
                }
            }
        }
        return List.copyOf(statements.values());
    }

    private long estimateScanCount(int table, LocalTable parent, LocalForeignKey key) throws SQLException {
        int nextIndex = diff.getNextIndex(table);
        if (nextIndex == SchemaDiff.ABSENT && table < replicatedTableCount) {
            return dialect.getSession().queryLong("SELECT count(*) FROM " + parent.formatRowSource());
        }
        long scanCount = work.previous().pending().listTables().contains(table)
                ? work.previous().pending().getCommittedCount(ExceptionEntry.State.RETAINED)
                : 0;
        boolean referencesKey = parent.isSameSet(parent.getPrimaryKey(), key.parentColumns());
        for (Message.Chunk chunk : work.chunks()) {
            if (chunk.table() == nextIndex
                    && (chunk.operation() == Operation.DELETE
                            || (chunk.operation() == Operation.UPDATE && !referencesKey))) {
                scanCount += chunk.rowCount();
            }
        }
        return scanCount;
    }

    /** Returns false if the office's role cannot read {@code table}. */
    private boolean exceedsRowCount(LocalTable table, long rowCount) throws SQLException {
        AtomicBoolean hasRow = new AtomicBoolean();
        dialect.getTransactions()
                .runInSavepoint(() -> hasRow.set(dialect.getSession()
                        .hasRows(
                                "SELECT 1 FROM (SELECT 1 FROM " + table.formatRowSource() + " LIMIT 1 OFFSET ?) r",
                                rowCount)));
        return hasRow.get();
    }
}
