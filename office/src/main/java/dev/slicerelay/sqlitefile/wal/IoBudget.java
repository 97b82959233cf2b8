package dev.slicerelay.sqlitefile.wal;

/** Limits the reads that a merge has in flight, and separately its writes. */
public interface IoBudget {
    int getByteCount();

    /** Ends a merge. Another may follow. */
    default void releaseBudget() {}
}
