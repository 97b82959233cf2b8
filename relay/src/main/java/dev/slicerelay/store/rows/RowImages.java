package dev.slicerelay.store.rows;

import dev.slicerelay.store.blocks.PackedBlock;
import dev.slicerelay.store.memory.Prefetcher;
import org.jspecify.annotations.Nullable;

/**
 * Immutable row versions by address. Thread-safe and lock-free. An address stays readable until the horizons at which
 * it was current are released. Damaged data fails with {@link dev.slicerelay.model.MalformedDataException}.
 *
 * <p>An instance belongs to one schema. It returns every version that was written until the next change of the columns in that
 * schema's layouts, also after the change.
 */
public interface RowImages {
    /** The address of a row that does not exist. */
    long ABSENT = 0;

    byte[] readImage(long address);

    /** Returns the block that has the version in this schema's layout, or null if only {@link #readImage} can read it. The caller should keep it. */
    @Nullable
    PackedBlock findUncachedBlock(long address);

    /** Returns the size of a version with its header, without reading its image, or 0 for a packed one, which has at most 1 KiB. */
    int getStoredBytes(long address);

    /** Loads the start of each version into the cache, as a {@link Prefetcher} does. Overwrites {@code addresses}. */
    void prefetchImages(long[] addresses);

    /** Returns the id that the row had while this version was current. */
    int getRowId(long address);

    /** Returns the horizon of the batch that wrote this version. */
    long getChangedHorizon(long address);

    /** Returns false only if {@link #getChangedHorizon} is at most {@code horizon}. It reads nothing from the disk. */
    boolean mayHaveChangedAfter(long address, long horizon);

    /** Returns the horizon since which the row's key had existed continuously when this version was written. */
    long getCreatedHorizon(long address);
}
