package dev.slicerelay.edge;

import dev.slicerelay.store.sets.SetProjection;
import dev.slicerelay.store.sets.SlotRanks;

/** Turns the parent's office sets into the edits of {@link #rows}, which remove no slot, during one {@link ParentStore#readHead}. */
final class SetEncoder {
    /** The parent's writer waits for a reader. A row may read thousands of sets, if its own is a union of unions. */
    private static final int MAX_VISIT_COUNT = 1 << 17;

    final RowList rows;

    private final SetProjection projection;
    private final SlotRanks addedSlots;
    private final long[] targets;
    private final long[] ranks;
    private final long visitLimit;

    SetEncoder(Scope scope, RowList rows) {
        this.rows = rows;
        projection = scope.getProjection();
        addedSlots = rows.getEdits().getForm().added();
        targets = new long
                [Math.max(
                        scope.getMapping().getTargetWordCount(),
                        Math.ceilDiv(addedSlots.getSlots().length(), Long.SIZE))];
        ranks = new long[addedSlots.getWordCount()];
        visitLimit = projection.getVisitCount() + MAX_VISIT_COUNT;
    }

    /** Returns the number of the edit that adds those members of {@code set} that the form has. */
    int internSet(int set) {
        projection.projectSet(set, targets);
        return internTargets(targets);
    }

    /** Returns the number of the edit that adds {@code targetWords}, which have room for the form's slots. */
    int internTargets(long[] targetWords) {
        addedSlots.compressSlots(targetWords, ranks, 0);
        return rows.getEdits().internEdit(ranks, 0);
    }

    /** Returns false once the caller should release the read lock. */
    boolean isWithinBudget() {
        return projection.getVisitCount() < visitLimit;
    }
}
