package dev.slicerelay.office.apply.merge;

import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.sqlitefile.ChangeCursor;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows of each chunk of a loaded table by the first row that references them. Not thread-safe.
 *
 * <p>A row that is in the slice only by reference leaves with its children, and children that leave together are neighbours, as
 * the prices of a list are. In key order, the products that leave with a list would be in every page. In this order they fill a few
 * adjacent pages of each chunk. Any order is correct, so this affects only speed.
 */
final class RowClustering {
    /** The rank of a row in its chunk is stored in a byte, as the index of a group of this many rows. */
    static final int GROUP_ROW_COUNT = ChunkCodec.MAX_ROW_COUNT / 256;

    /** Bounds the memory of the groups. Later rows keep their order. */
    private static final int MAX_ROW_COUNT = 4_000_000;

    /** A chunk with fewer rows may have very large ones, which the sort would copy twice. */
    private static final int MIN_CHUNK_ROW_COUNT = 256;

    private static final int ROW_BITS = Integer.numberOfTrailingZeros(ChunkCodec.MAX_ROW_COUNT);
    private static final long UNREFERENCED = Long.MAX_VALUE >> ROW_BITS;

    private final ChangeCursor references;
    private final long[] sortKeys = new long[ChunkCodec.MAX_ROW_COUNT];
    private boolean hasReference;
    private int rowCount;

    /** {@code references} has the sorted entries of a referencing value and the rowid of its row. */
    RowClustering(ChangeCursor references) throws IOException {
        this.references = references;
        hasReference = references.advanceChange();
    }

    /** Returns the group of each of the next {@code count} rows, whose {@code keys} should ascend; or null to keep their order. */
    byte @Nullable [] computeGroups(long[] keys, int count) throws IOException {
        rowCount = Math.min(rowCount + count, MAX_ROW_COUNT + 1);
        if (!hasReference || rowCount > MAX_ROW_COUNT || count < MIN_CHUNK_ROW_COUNT) {
            return null;
        }
        for (int row = 0; row < count; row++) {
            sortKeys[row] = findFirstChild(keys[row]) << ROW_BITS | row;
        }
        Arrays.sort(sortKeys, 0, count);
        byte[] groups = new byte[count];
        for (int rank = 0; rank < count; rank++) {
            groups[(int) sortKeys[rank] & (ChunkCodec.MAX_ROW_COUNT - 1)] = (byte) (rank / GROUP_ROW_COUNT);
        }
        return groups;
    }

    private long findFirstChild(long key) throws IOException {
        while (hasReference && !(references.isIntegerEntry() && references.getIntegerValue() >= key)) {
            hasReference = references.advanceChange();
        }
        return hasReference && references.getIntegerValue() == key ? references.getRowid() : UNREFERENCED;
    }
}
