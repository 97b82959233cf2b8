package dev.slicerelay.sqlitefile.wal;

/** Limits the reads that a merge has in flight, and separately its writes. */
public interface IoBudget {
    int getByteCount();

    /** Returns the number of merges among which the budget is divided. */
    default int getMergeCount() {
        return 1;
    }

    /** Returns whether other merges can use every core while this one waits for the disk. */
    default boolean areCoresSaturated() {
        return false;
    }

    /** Ends a merge. Another may follow. */
    default void releaseBudget() {}
}
