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

    /** The mask of each target in a block. Each 64 form a matrix, whose transpose has a word of targets for each entry. Zero between calls. */
    private final long[] masks;

    /** A bit for each matrix of {@link #masks} that is not zero. */
    private final BitSet usedMatrices = new BitSet();

    private final long[] entryWords;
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
        entryWords = new long[Math.ceilDiv(mapping.getTargets().length(), Long.SIZE)];
        masks = new long[entryWords.length * Long.SIZE];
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
                masks[target] |= mask;
                usedMatrices.set(target / Long.SIZE);
            }
        });
        if (targetsByEntry != null && !usedMatrices.isEmpty()) {
            transposeMasks(entries[kind] & ~common, targetsByEntry);
        }
    }

    /** Moves {@link #masks} to the elements of {@code targetsByEntry} in {@code entryMask}. Equal neighbors share an instance. */
    private void transposeMasks(long entryMask, BitSet[] targetsByEntry) {
        int[] matrices = usedMatrices.stream().toArray();
        for (int matrix : matrices) {
            SlotMapWriter.transposeMatrix(masks, matrix * Long.SIZE);
        }
        BitSet targets = NO_SLOTS;
        for (long bits = entryMask; bits != 0; bits &= bits - 1) {
            int bit = Long.numberOfTrailingZeros(bits);
            long difference = 0;
            for (int matrix : matrices) {
                difference |= entryWords[matrix] ^ masks[matrix * Long.SIZE + bit];
                entryWords[matrix] = masks[matrix * Long.SIZE + bit];
            }
            targets = difference == 0 ? targets : BitSet.valueOf(entryWords);
            targetsByEntry[bit] = targets;
        }
        for (int matrix : matrices) {
            entryWords[matrix] = 0;
            Arrays.fill(masks, matrix * Long.SIZE, (matrix + 1) * Long.SIZE, 0);
        }
        usedMatrices.clear();
    }
}
