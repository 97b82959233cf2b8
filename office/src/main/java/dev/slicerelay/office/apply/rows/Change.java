package dev.slicerelay.office.apply.rows;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.catalog.BoundTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The target state of one row, and what has been found out about applying it. */
public final class Change {
    public final int table;
    public final byte[] key;
    /** The row to store, or null for a delete. */
    final byte @Nullable [] image;

    /** The id in {@link PendingChanges}, or 0. */
    int id;
    /** The row that the office has, or null if it has none or it has not been read. */
    byte @Nullable [] storedImage;

    /** The stored row whose key differs from {@link #key} but equals it in the office database, or null. */
    byte @Nullable [] conflictingImage;

    /** Whether {@link #image} has temporary values, for which its generated columns have not been computed. */
    boolean isTemporary;

    /** The approximate size of the row that the office has, or 0 if it has none or it has not been read. */
    long storedByteCount;

    @Nullable
    PendingCause pendingCause;

    /** The cause before a retry. It needs no saving if the retry ends with an equal one. */
    @Nullable
    PendingCause savedPendingCause;

    /** The cause of the pending change that this one replaces. */
    @Nullable
    PendingCause supersededCause;

    Change(int table, byte[] key, byte @Nullable [] image) {
        this.table = table;
        this.key = key;
        this.image = image;
    }

    static List<Change> selectMatching(List<Change> changes, Predicate<Change> condition) {
        List<Change> selected = new ArrayList<>(changes);
        selected.removeIf(condition.negate());
        return selected;
    }

    public boolean isDelete() {
        return image == null;
    }

    /** Returns whether the change is not blocked and differs from {@link #storedImage}. */
    boolean needsWrite() {
        return pendingCause == null && !Arrays.equals(image, storedImage);
    }

    /** Returns the columns in which an update differs from the stored row. */
    BitSet findChangedColumns(BoundTable boundTable) {
        return boundTable.findChangedColumns(getStoredImage(), getImage());
    }

    long countImageBytes() {
        return (image == null ? 0L : image.length) + (storedImage == null ? 0L : storedImage.length);
    }

    public int getId() {
        return id;
    }

    public byte[] getImage() {
        return requireNonNull(image);
    }

    byte[] getStoredImage() {
        return requireNonNull(storedImage);
    }

    PendingCause getPendingCause() {
        return requireNonNull(pendingCause);
    }
}
