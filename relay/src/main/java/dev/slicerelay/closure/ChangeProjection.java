package dev.slicerelay.closure;

import dev.slicerelay.store.sets.SlotMapping;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Reads a {@link ChangeSet} by entry, for the offices of a {@link SlotMapping}. One thread uses it. */
public final class ChangeProjection {
    private static final BitSet NO_SLOTS = new BitSet();

    private final ChangeSet changes;
    private final SlotMapping mapping;
    private final BitSet[] lostTargets = new BitSet[ChangeSet.BLOCK_SIZE];
    private final BitSet[] gainedTargets = new BitSet[ChangeSet.BLOCK_SIZE];

    /** By kind, the entries of the last block that concern a mapped office. */
    private final long[] entries = new long[ChangeSet.MAP_COUNT];

    private final int wordCount;

    /** A bitmap of targets for each entry of a block. All are empty between calls. */
    private final long[] targetWords;

    private int lastBlock = -1;

    /** Receives an entry with the targets of the offices that lose and gain its row. Nobody may modify those. */
    @FunctionalInterface
    public interface EntryConsumer {
        /** {@code isUpdated} is true if a mapped office keeps the row in a new version. */
        void accept(int entry, BitSet lost, BitSet gained, boolean isUpdated);
    }

    /** Every mapped office must have existed before the batch. */
    public ChangeProjection(ChangeSet changes, SlotMapping mapping) {
        this.changes = changes;
        this.mapping = mapping;
        wordCount = Math.ceilDiv(mapping.getTargets().length(), Long.SIZE);
        targetWords = new long[Math.min(changes.size(), ChangeSet.BLOCK_SIZE) * wordCount];
    }

    /** Visits the entries of the blocks in [fromBlock, toBlock) that concern a mapped office. */
    public void scanBlocks(int fromBlock, int toBlock, EntryConsumer consumer) {
        for (int block = fromBlock; block < toBlock && !mapping.getTargets().isEmpty(); block++) {
            readMap(ChangeSet.LOSSES, block, lostTargets);
            readMap(ChangeSet.GAINS, block, gainedTargets);
            readMap(ChangeSet.UPDATES, block, null);
            lastBlock = block;
            long updates = entries[ChangeSet.UPDATES];
            for (long mask = entries[ChangeSet.LOSSES] | entries[ChangeSet.GAINS] | updates;
                    mask != 0;
                    mask &= mask - 1) {
                int bit = Long.numberOfTrailingZeros(mask);
                consumer.accept(
                        block * ChangeSet.BLOCK_SIZE + bit,
                        lostTargets[bit],
                        gainedTargets[bit],
                        (updates & (1L << bit)) != 0);
            }
        }
    }

    private void readMap(int kind, int block, BitSet @Nullable [] targetsByEntry) {
        long map = changes.getMap(kind, block);
        if (lastBlock >= 0 && map == changes.getMap(kind, lastBlock)) {
            return;
        }
        long common = changes.getMaps().getCommonEntries(map);
        entries[kind] = common;
        if (targetsByEntry != null) {
            Arrays.setAll(targetsByEntry, bit -> (common & (1L << bit)) != 0 ? mapping.getTargets() : NO_SLOTS);
        }
        changes.getMaps().scanMasks(map, mapping.getSlotWords(), (slot, mask) -> {
            entries[kind] |= mask;
            if (targetsByEntry != null) {
                int target = mapping.findTarget(slot);
                int word = target / Long.SIZE;
                for (long bits = mask; bits != 0; bits &= bits - 1) {
                    targetWords[Long.numberOfTrailingZeros(bits) * wordCount + word] |= 1L << target;
                }
            }
        });
        for (long bits = entries[kind] & ~common; targetsByEntry != null && bits != 0; bits &= bits - 1) {
            int start = Long.numberOfTrailingZeros(bits) * wordCount;
            targetsByEntry[Long.numberOfTrailingZeros(bits)] =
                    BitSet.valueOf(LongBuffer.wrap(targetWords, start, wordCount));
            Arrays.fill(targetWords, start, start + wordCount, 0);
        }
    }
}
