package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.ChangeApplier;
import dev.slicerelay.office.apply.rows.PendingChanges;
import java.sql.SQLException;
import java.util.OptionalLong;

/** Runs the SQL path in the overlay of a merge. */
public interface RemainderWriter {
    /** The content of a transaction, which may be attempted several times. */
    interface Work {
        /** Returns the number of rows in tables that are not merged and have triggers. */
        long countTriggeredRows();

        void applyChunks(ChangeApplier applier) throws SQLException;

        /** Follows all row changes, and returns whether the transaction may commit. */
        boolean isValid(PendingChanges pending) throws SQLException;

        /** Returns whether {@link #applyChunks} has passed on the changes of {@code key}. The merge has written all others. */
        boolean isAppliedBySql(int table, byte[] key);
    }

    /**
     * Commits {@code work} and the delivery's state in {@code overlay}, if that is valid.
     * It starts with {@link #discardChanges}.
     *
     * @param mergedRowCountDelta the number of rows that {@code overlay} has beyond the committed version
     * @return the same number after the commit, or nothing after a rollback
     */
    OptionalLong writeChanges(Dialect overlay, long mergedRowCountDelta, Work work) throws SQLException;

    /** Discards what {@link #writeChanges} has left in memory. */
    void discardChanges() throws SQLException;
}
