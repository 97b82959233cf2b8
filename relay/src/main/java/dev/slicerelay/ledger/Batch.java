package dev.slicerelay.ledger;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Position;
import org.jspecify.annotations.Nullable;

/** One horizon's changes, linked to the next horizon. */
final class Batch {

    private final Position position;
    private final ChangeSet changes;
    private final long publishedNanos;
    private final int[] toggledSlots;
    private volatile @Nullable Batch next;

    Batch(Position position, ChangeSet changes, long publishedNanos) {
        this.position = position;
        this.publishedNanos = publishedNanos;
        toggledSlots = changes.getToggledSlots();
        this.changes = changes;
    }

    Position getPosition() {
        return position;
    }

    ChangeSet getChanges() {
        return changes;
    }

    long getByteCount() {
        return changes.getByteCount();
    }

    long getPublishedNanos() {
        return publishedNanos;
    }

    @Nullable
    Batch getNext() {
        return next;
    }

    void setNext(Batch batch) {
        next = batch;
    }

    /** Returns whether the batch may have created or deleted the office, whose slot may be {@link Slices#NOT_FOUND}. */
    boolean togglesOffice(int slot) {
        for (int toggled : toggledSlots) {
            if (toggled == slot || slot == Slices.NOT_FOUND) {
                return true;
            }
        }
        return false;
    }
}
