package dev.slicerelay.closure;

import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetDelta;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import java.nio.file.Path;

/** Reads ranges of stored rows for all offices at once, each as a {@link ChangeSet} that inserts them. Not thread-safe. */
public final class RowRangeReader {
    /** Bounds the time for which a range excludes the writer, and keeps its masks on the heap. */
    private static final int MAX_MASK_BITS = 1 << 23;

    private final Slices slices;
    private final SetDelta delta;
    private final Prefetcher prefetcher = new Prefetcher();

    public RowRangeReader(Slices slices) {
        this.slices = slices;
        delta = slices.getSets().createDelta();
    }

    /** Returns the number of row ids that a range may have. */
    public int getMaxRangeLength() {
        return Math.max(ChangeSet.BLOCK_SIZE, MAX_MASK_BITS / Math.max(ChangeSet.BLOCK_SIZE, slices.getSlotLimit()));
    }

    /** Reads the rows in [fromRow, toRow) that are in any slice. The caller excludes the writer. */
    public ChangeSet readRange(int table, int fromRow, int toRow) {
        int tableId = slices.getTableId(table);
        ChangeBlockWriter writer = new ChangeBlockWriter(slices.getSets(), slices.getSlotLimit(), delta, prefetcher);
        int size = 0;
        for (int row = fromRow; row < toRow; row++) {
            int set = slices.getSet(table, row);
            if (set != OfficeSets.EMPTY) {
                writer.addEntry(
                        ChangeSet.packRow(tableId, row),
                        RowImages.ABSENT,
                        slices.getAddress(table, row),
                        OfficeSets.EMPTY,
                        set);
                if (++size % ChangeSet.BLOCK_SIZE == 0) {
                    writer.finishBlock();
                }
            }
        }
        if (size % ChangeSet.BLOCK_SIZE != 0) {
            writer.finishBlock();
        }
        SpillArray words = new SpillArray(Path.of(""));
        long[] descriptors = new long[Math.ceilDiv(size, ChangeSet.BLOCK_SIZE) * ChangeSet.DESCRIPTOR_LENGTH];
        writer.copyBlocks(words, descriptors, 0);
        return new ChangeSet(
                new SlotMaps(words, slices.getSlotLimit()),
                descriptors,
                size,
                null,
                new int[0],
                Int2IntMaps.singleton(tableId, table),
                false);
    }
}
