package dev.slicerelay.ledger.window;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Position;
import org.jspecify.annotations.Nullable;

/** One horizon's changes, linked to the next horizon. */
public final class Batch {

    private final Position position;
    private final ChangeSet changes;
    private final long publishedNanos;
    private final int[] toggledSlots;
    private final long firstSequence;
    private volatile @Nullable Batch next;

    Batch(Position position, ChangeSet changes, long publishedNanos, long firstSequence) {
        this.firstSequence = firstSequence;
        this.position = position;
        this.publishedNanos = publishedNanos;
        toggledSlots = changes.getToggledSlots();
        this.changes = changes;
    }

    public Position getPosition() {
        return position;
    }

    public ChangeSet getChanges() {
        return changes;
    }

    /** Returns the number of entries in all earlier batches of the window. */
    public long getFirstSequence() {
        return firstSequence;
    }

    long getByteCount() {
        return changes.getByteCount();
    }

    public long getPublishedNanos() {
        return publishedNanos;
    }

    public @Nullable Batch getNext() {
        return next;
    }

    void setNext(Batch batch) {
        next = batch;
    }

    /** Returns whether the batch may have created or deleted the office, whose slot may be {@link Slices#NOT_FOUND}. */
    public boolean togglesOffice(int slot) {
        for (int toggled : toggledSlots) {
            if (toggled == slot || slot == Slices.NOT_FOUND) {
                return true;
            }
        }
        return false;
    }
}
