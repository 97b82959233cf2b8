package dev.slicerelay.closure;

/** The rows that await evaluation in rounds. A round may add rows for the next one. */
final class RowQueue {
    private RowSet rows = new RowSet();

    /** The rows of the present round, and otherwise empty. */
    private RowSet takenRows = new RowSet();

    void addRow(int row) {
        rows.add(row);
    }

    void removeRow(int row) {
        rows.remove(row);
    }

    /** Returns true only if the queue has no row. */
    boolean isUnused() {
        return rows.isUnused();
    }

    /** Empties the queue, and returns its rows. The caller must drain or clear them before the next call. */
    RowSet takeRows() {
        RowSet taken = rows;
        rows = takenRows;
        takenRows = taken;
        return taken;
    }
}
