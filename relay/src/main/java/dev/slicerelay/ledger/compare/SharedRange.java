package dev.slicerelay.ledger.compare;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.ChangeSet.Side;
import dev.slicerelay.ledger.window.SliceView;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.Container;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RunContainer;

/**
 * The rows of each office among {@value SliceView#RANGE_ROW_COUNT} consecutive row ids of one table, each row at a horizon since
 * the start of the scan. It also has the rows' hashes if they are in several slices on average. Immutable.
 */
final class SharedRange {
    private static final int CONTAINER_OVERHEAD_BYTES = 64;

    /** The key of the rows that all offices have. */
    private static final int ALL_SLOTS = -1;

    private final int firstRow;
    private final int slotLimit;
    private final Int2ObjectOpenHashMap<Container> rowsBySlot = new Int2ObjectOpenHashMap<>();
    private final int[] buckets;
    private final long[] hashes;
    private final long byteCount;

    /** {@code parts} are a result of {@link SliceView#readStoredRange}, whose images the pin of {@code view} keeps readable. */
    SharedRange(SliceView view, int table, int firstRow, List<ChangeSet> parts) {
        this.firstRow = firstRow;
        slotLimit = parts.getFirst().getSlotLimit();
        long memberCount = 0;
        int rowCount = 0;
        for (ChangeSet part : parts) {
            for (int block = 0; block < part.getBlockCount(); block++) {
                addBlock(part, block);
            }
            memberCount += part.countOfficeChanges(0, part.size());
            rowCount = part.size() == 0 ? rowCount : part.getRow(part.size() - 1) + 1 - firstRow;
        }
        rowsBySlot.replaceAll((_, rows) -> rows.runOptimize());
        rowsBySlot.values().forEach(Container::trim);
        int hashCount = memberCount < 2L * rowCount ? 0 : rowCount;
        buckets = new int[hashCount];
        hashes = new long[hashCount];
        byteCount = (long) (Integer.BYTES + Long.BYTES) * hashCount
                + rowsBySlot.values().stream()
                        .mapToLong(rows -> (long) CONTAINER_OVERHEAD_BYTES + rows.getSizeInBytes())
                        .sum();
        RowHasher hasher = new RowHasher(view, table, (index, bucket, hash) -> {
            buckets[index] = bucket;
            hashes[index] = hash;
        });
        for (ChangeSet part : parts) {
            for (int entry = 0; hashCount > 0 && entry < part.size(); entry++) {
                hasher.accept(part.getRow(entry) - firstRow, part.getNewAddress(entry));
            }
        }
        hasher.flushRows();
    }

    private void addBlock(ChangeSet part, int block) {
        int firstEntry = block * ChangeSet.BLOCK_SIZE;
        int[] offsets = new int[Math.min(ChangeSet.BLOCK_SIZE, part.size() - firstEntry)];
        for (int bit = 0; bit < offsets.length; bit++) {
            offsets[bit] = part.getRow(firstEntry + bit) - firstRow;
        }
        long commonEntries = part.getCommonEntries(Side.AFTER, block);
        if (commonEntries != 0) {
            addRows(ALL_SLOTS, commonEntries, offsets);
        }
        part.scanMasks(Side.AFTER, block, ~commonEntries, (slot, mask) -> addRows(slot, mask, offsets));
    }

    private void addRows(int slot, long mask, int[] offsets) {
        int first = offsets[Long.numberOfTrailingZeros(mask)];
        int end = offsets[Long.SIZE - 1 - Long.numberOfLeadingZeros(mask)] + 1;
        boolean isRun = end - first > 1 && end - first == Long.bitCount(mask);
        Container rows = rowsBySlot.get(slot);
        if (rows == null) {
            rows = isRun && mask == -1L ? new RunContainer() : new ArrayContainer();
        }
        if (isRun) {
            rows = rows.iadd(first, end);
        }
        for (long bits = isRun ? 0 : mask; bits != 0; bits &= bits - 1) {
            rows = rows.add((char) offsets[Long.numberOfTrailingZeros(bits)]);
        }
        rowsBySlot.put(slot, rows);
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
        Container rows = rowsBySlot
                .getOrDefault(slot, new ArrayContainer())
                .or(rowsBySlot.getOrDefault(ALL_SLOTS, new ArrayContainer()));
        RoaringBitmap copy = new RoaringBitmap();
        if (!rows.isEmpty()) {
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
