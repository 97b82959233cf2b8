package dev.slicerelay.sqlitefile.wal;

/** Limits the reads that a merge has in flight, and separately its writes. */
public interface IoBudget {
    int getByteCount();

    /** Returns the number of merges among which the budget is divided. */
    default int getMergeCount() {
        return 1;
    }

    /** Ends a merge. Another may follow. */
    default void releaseBudget() {}
}
