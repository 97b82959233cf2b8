package dev.slicerelay.ledger.compare;

import dev.slicerelay.ledger.window.SliceView;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.Container;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of each office among {@value SliceView#RANGE_ROW_COUNT} consecutive row ids of one table, at one horizon. It also
 * has the rows' hashes if they are in several slices on average. Immutable.
 */
final class SharedRange {
    private static final int CONTAINER_OVERHEAD_BYTES = 48;

    private final int firstRow;
    private final int slotLimit;
    private final @Nullable Container[] rowsBySlot;
    private final int[] buckets;
    private final long[] hashes;
    private final long byteCount;

    /** Reads the range that starts at {@code firstRow} at the store's head, which the pin of {@code view} keeps readable. */
    SharedRange(SliceView view, int table, int firstRow) {
        this.firstRow = firstRow;
        SliceView.StoredRange stored = view.readStoredRange(table, firstRow);
        slotLimit = stored.slotLimit();
        rowsBySlot = invertSets(stored);
        long memberCount = 0;
        long containerBytes = 0;
        for (int slot = 0; slot < rowsBySlot.length; slot++) {
            Container rows = rowsBySlot[slot];
            if (rows != null) {
                rows = rows.runOptimize();
                rows.trim();
                rowsBySlot[slot] = rows;
                memberCount += slot < slotLimit ? rows.getCardinality() : 0;
                containerBytes += (long) CONTAINER_OVERHEAD_BYTES + rows.getSizeInBytes();
            }
        }
        int hashCount = memberCount < 2L * stored.sets().length ? 0 : stored.sets().length;
        buckets = new int[hashCount];
        hashes = new long[hashCount];
        byteCount = containerBytes
                + (long) Integer.BYTES * rowsBySlot.length
                + (long) (Integer.BYTES + Long.BYTES) * hashCount;
        RowHasher hasher = new RowHasher(view, table, (index, bucket, hash) -> {
            buckets[index] = bucket;
            hashes[index] = hash;
        });
        long[] emptySet = new long[rowsBySlot.length / Long.SIZE];
        for (int index = 0; index < hashCount; index++) {
            if (!Arrays.equals(stored.sets()[index], emptySet)) {
                hasher.accept(index, stored.addresses()[index]);
            }
        }
        hasher.flushRows();
    }

    private static @Nullable Container[] invertSets(SliceView.StoredRange stored) {
        long[][] sets = stored.sets();
        @Nullable Container[] containers = new Container[Long.SIZE * Math.ceilDiv(stored.slotLimit(), Long.SIZE)];
        for (int end = 0; end < sets.length; ) {
            int start = end;
            while (end < sets.length && Arrays.equals(sets[end], sets[start])) {
                end++;
            }
            long[] words = sets[start];
            for (int word = 0; word < words.length; word++) {
                for (long members = words[word]; members != 0; members &= members - 1) {
                    int slot = word * Long.SIZE + Long.numberOfTrailingZeros(members);
                    Container rows = Objects.requireNonNullElseGet(containers[slot], ArrayContainer::new);
                    containers[slot] = end == start + 1 ? rows.add((char) start) : rows.iadd(start, end);
                }
            }
        }
        return containers;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns false for an office that was created after this range: the batches before its creation have no masks for its slot. */
    boolean coversSlot(int slot) {
        return slot < slotLimit;
    }

    /** Returns the ids of the office's rows, in a bitmap that the caller owns. */
    RoaringBitmap copyRows(int slot) {
        RoaringBitmap copy = new RoaringBitmap();
        Container rows = rowsBySlot[slot];
        if (rows != null) {
            copy.append((char) (firstRow / SliceView.RANGE_ROW_COUNT), rows.clone());
        }
        return copy;
    }

    boolean hasHashes() {
        return hashes.length > 0;
    }

    /** Visits {@code rows}, which are a subset of a result of {@link #copyRows}. */
    void scanHashes(RoaringBitmap rows, RowHasher.HashConsumer consumer) {
        for (int row : rows.toArray()) {
            consumer.accept(row, buckets[row - firstRow], hashes[row - firstRow]);
        }
    }
}
