package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.overlay.TriggerCopies;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Fires the triggers of the rows that a merge has inserted into one table or deleted from it, by repeating those writes on {@link
 * TriggerCopies}. Each statement covers many rows, so a full-text index is flushed, and a page is journaled, once for all of them.
 */
final class TriggerReplay {
    private static final int BATCH_ROW_COUNT = 32_768;
    /** A refused batch is repeated in this many parts. */
    private static final int PART_COUNT = 8;

    private final Dialect dialect;
    private final SqlSession session;
    private final TableRemainder table;
    private final Operation operation;
    private final String source;
    private final String keyExpressions;
    private final List<Long> refusedRowids = new ArrayList<>();
    private String insertSql = "";

    /**
     * @param source a table with the {@link TableRemainder#findReplayedRows replayed rows}
     * @param keys the table's reverted rows, which are skipped
     */
    TriggerReplay(Dialect dialect, TableRemainder table, Operation operation, String source, RevertedKeys keys) {
        this.dialect = dialect;
        this.table = table;
        this.operation = operation;
        session = dialect.getSession();
        TableLayout layout = table.getLayout();
        List<String> keyValues = keys.getColumnNames().stream()
                .map(name -> formatValue(layout, name))
                .toList();
        keyExpressions = String.join(", ", keyValues);
        this.source = source + " r WHERE r.rowid BETWEEN ? AND ?"
                + (keys.isEmpty() ? "" : " AND NOT " + keys.formatContains(keyValues));
    }

    /**
     * A full-text index is flushed whenever its rowids descend. So unless the triggers use a hidden rowid, deleted rows get new
     * ones in the order of their keys. Inserted rows have the order of the delivery already.
     */
    private String formatInsert(boolean readsRowid) {
        TableLayout layout = table.getLayout();
        List<String> values = new ArrayList<>();
        layout.listWritableColumns().forEach(column -> values.add(formatValue(layout, column.name())));
        List<String> columns = layout.listInsertedColumns();
        boolean hasHiddenRowid = columns.size() > values.size();
        if (hasHiddenRowid && (readsRowid || operation == Operation.INSERT)) {
            values.add("r.rowid");
        }
        return "INSERT INTO " + TriggerCopies.TABLE + " (" + String.join(", ", columns.subList(0, values.size()))
                + ") SELECT " + String.join(", ", values) + " FROM " + source
                + (hasHiddenRowid && !readsRowid && operation == Operation.DELETE ? " ORDER BY " + keyExpressions : "");
    }

    private static String formatValue(TableLayout layout, String column) {
        int field = layout.findRecordField(column);
        return field == layout.rowidField() ? "r.rowid" : "r." + RecordLog.formatColumn(field);
    }

    /** Runs in the open transaction. The triggers of a row that they refuse or ignore have no effect. */
    void fireTriggers() throws SQLException {
        refusedRowids.clear();
        TableLayout layout = table.getLayout();
        try (TriggerCopies triggers = new TriggerCopies(session, layout.local(), layout.findRowidColumn(), operation)) {
            insertSql = formatInsert(triggers.readsRowid());
            replayRange(Long.MIN_VALUE, Long.MAX_VALUE, BATCH_ROW_COUNT);
        }
    }

    private void replayRange(long firstRowid, long lastRowid, int batchSize) throws SQLException {
        for (long start = firstRowid; ; ) {
            long[] batch = session.queryList(
                            "SELECT count(*), max(id) FROM (SELECT r.rowid AS id FROM " + source
                                    + " ORDER BY r.rowid LIMIT ?)",
                            result -> new long[] {result.getLong(1), result.getLong(2)},
                            start,
                            lastRowid,
                            batchSize)
                    .getFirst();
            int rowCount = (int) batch[0];
            long end = batch[1];
            if (rowCount > 0 && !tryReplay(start, end, rowCount)) {
                if (rowCount == 1) {
                    refusedRowids.add(end);
                    table.requireRevertibleCount(refusedRowids.size());
                } else {
                    replayRange(start, end, Math.ceilDiv(rowCount, PART_COUNT));
                }
            }
            if (rowCount < batchSize || end == lastRowid) {
                return;
            }
            start = end + 1;
        }
    }

    /** The target has only the triggers of {@link #operation}, so one of the two statements fires none. A rollback would reparse
     * the schema, since the transaction has created that table, so a failure that has changed no row gets none. */
    private boolean tryReplay(long firstRowid, long lastRowid, int rowCount) throws SQLException {
        SQLException error = dialect.getTransactions()
                .runInSavepoint(
                        () -> {
                            if (session.executeUpdate(insertSql, firstRowid, lastRowid) < rowCount
                                    || session.executeUpdate("DELETE FROM " + TriggerCopies.TABLE) < rowCount) {
                                throw RejectedWriteException.forIgnoredChange();
                            }
                        },
                        true);
        if (error != null && !dialect.classifyError(error).isCausedByRow()) {
            throw error;
        }
        return error == null;
    }

    boolean hasRefusedRows() {
        return !refusedRowids.isEmpty();
    }

    /** Adds the rows that {@link #fireTriggers} has found refused to {@code keys}. It follows the rollback. */
    void revertRefusedRows(RevertedKeys keys) throws SQLException {
        for (long rowid : refusedRowids) {
            keys.addKeys("SELECT " + keyExpressions + " FROM " + source, rowid, rowid);
        }
    }
}
