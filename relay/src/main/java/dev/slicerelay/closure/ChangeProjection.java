package dev.slicerelay.closure;

import dev.slicerelay.store.sets.SlotEdits;
import dev.slicerelay.store.sets.SlotMapping;
import dev.slicerelay.store.sets.SlotMasks;
import dev.slicerelay.store.sets.SlotRanks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Some blocks of a {@link ChangeSet}, for the offices of a {@link SlotMapping}, which must all have existed before the batch. It turns the mask of
 * each office into an edit for each entry, 64 by 64 bits at a time. One thread uses it.
 */
public final class ChangeProjection {
    private final ChangeSet changes;
    private final SlotMapping mapping;
    private final int firstBlock;
    private final int blockCount;
    private final Masks losses;
    private final Masks gains;
    private final long[] updatedEntries;
    private final SlotEdits.Form form;
    private final long[] matrix = new long[Long.SIZE];

    /** Receives an entry, and whether a mapped office loses its row. */
    @FunctionalInterface
    public interface EntryConsumer {
        void accept(int entry, boolean isLost);
    }

    /** Reads the blocks in [fromBlock, toBlock). */
    public ChangeProjection(ChangeSet changes, SlotMapping mapping, int fromBlock, int toBlock) {
        this.changes = changes;
        this.mapping = mapping;
        firstBlock = fromBlock;
        blockCount = toBlock - fromBlock;
        losses = new Masks(ChangeSet.LOSSES);
        gains = new Masks(ChangeSet.GAINS);
        updatedEntries = new long[blockCount];
        Arrays.setAll(updatedEntries, index -> findEntries(changes, mapping, ChangeSet.UPDATES, fromBlock + index));
        form = new SlotEdits.Form(false, new SlotRanks(losses.targets), new SlotRanks(gains.targets));
    }

    /** Visits the entries of all blocks that concern an office of {@code mapping}. */
    public static void scanEntries(ChangeSet changes, SlotMapping mapping, EntryConsumer consumer) {
        for (int block = 0; block < changes.getBlockCount(); block++) {
            long lost = findEntries(changes, mapping, ChangeSet.LOSSES, block);
            for (long mask = lost
                            | findEntries(changes, mapping, ChangeSet.GAINS, block)
                            | findEntries(changes, mapping, ChangeSet.UPDATES, block);
                    mask != 0;
                    mask &= mask - 1) {
                consumer.accept(
                        block * ChangeSet.BLOCK_SIZE + Long.numberOfTrailingZeros(mask),
                        (lost & Long.lowestOneBit(mask)) != 0);
            }
        }
    }

    private static long findEntries(ChangeSet changes, SlotMapping mapping, int kind, int block) {
        if (mapping.getTargets().isEmpty()) {
            return 0;
        }
        long map = changes.getMap(kind, block);
        long[] entries = {changes.getMaps().getCommonEntries(map)};
        changes.getMaps().scanMasks(map, mapping.getSlotWords(), (_, mask) -> entries[0] |= mask);
        return entries[0];
    }

    /** Returns the form of {@link #copyEdits}, whose slots are the targets of the offices that lose and gain any row. */
    public SlotEdits.Form getForm() {
        return form;
    }

    public long getLostEntries(int block) {
        return losses.entries[block - firstBlock];
    }

    public long getGainedEntries(int block) {
        return gains.entries[block - firstBlock];
    }

    /** Returns the entries whose row a mapped office keeps in a new version. */
    public long getUpdatedEntries(int block) {
        return updatedEntries[block - firstBlock];
    }

    /** Writes the edit of each entry of {@code block} to {@code edits}, one after another from {@code offset} on. */
    public void copyEdits(int block, long[] edits, int offset) {
        losses.copyBitmaps(block - firstBlock, edits, offset);
        gains.copyBitmaps(block - firstBlock, edits, offset + form.removed().getWordCount());
    }

    /** The masks of one kind. */
    private final class Masks {
        final BitSet targets = new BitSet();

        /** By block, the union of its masks. */
        final long[] entries = new long[blockCount];

        /** By target, the offset in {@link #masks} of its mask of the first block. It is allocated with the first mask. */
        private int[] offsets = {};

        private long[] masks = {};
        private int maskCount;
        private final IntArrayList offsetsByRank = new IntArrayList();

        Masks(int kind) {
            for (int index = 0; index < blockCount && !mapping.getTargets().isEmpty(); index++) {
                long map = changes.getMap(kind, firstBlock + index);
                if (index > 0 && map == changes.getMap(kind, firstBlock + index - 1)) {
                    repeatBlock(index);
                } else {
                    readBlock(map, index);
                }
            }
            targets.stream().forEach(target -> offsetsByRank.add(offsets[target]));
        }

        private void repeatBlock(int index) {
            entries[index] = entries[index - 1];
            for (int offset = index; offset < maskCount; offset += blockCount) {
                masks[offset] = masks[offset - 1];
            }
        }

        private void readBlock(long map, int index) {
            long common = changes.getMaps().getCommonEntries(map);
            if (common != 0) {
                mapping.getTargets().stream().forEach(target -> addMask(target, index, common));
            }
            changes.getMaps()
                    .scanMasks(
                            map,
                            mapping.getSlotWords(),
                            (slot, mask) -> addMask(mapping.findTarget(slot), index, mask));
        }

        private void addMask(int target, int index, long mask) {
            if (!targets.get(target)) {
                targets.set(target);
                offsets = offsets.length > 0
                        ? offsets
                        : new int[mapping.getTargets().length()];
                offsets[target] = maskCount;
                maskCount += blockCount;
                masks = LongArrays.grow(masks, maskCount);
            }
            masks[offsets[target] + index] |= mask;
            entries[index] |= mask;
        }

        void copyBitmaps(int index, long[] edits, int offset) {
            int length = form.getLength();
            int[] ranked = offsetsByRank.elements();
            for (int firstRank = 0; firstRank < offsetsByRank.size(); firstRank += Long.SIZE) {
                int rankCount = Math.min(Long.SIZE, offsetsByRank.size() - firstRank);
                for (int rank = 0; rank < rankCount; rank++) {
                    matrix[rank] = masks[ranked[firstRank + rank] + index];
                }
                Arrays.fill(matrix, rankCount, Long.SIZE, 0);
                if (entries[index] != 0) {
                    SlotMasks.transposeMatrix(matrix, 0);
                }
                for (int entry = 0; entry < ChangeSet.BLOCK_SIZE; entry++) {
                    edits[offset + entry * length + firstRank / Long.SIZE] = matrix[entry];
                }
            }
        }
    }
}
