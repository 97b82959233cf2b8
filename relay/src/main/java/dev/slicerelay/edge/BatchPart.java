package dev.slicerelay.edge;

import dev.slicerelay.closure.ChangeProjection;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.edge.FeedRecord.RowKind;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetProjection;
import dev.slicerelay.store.sets.SlotEdits;
import dev.slicerelay.store.sets.SlotMapping;
import dev.slicerelay.store.sets.SlotRanks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Optional;

/**
 * Converts some blocks of a batch to rows for an edge. One thread uses it, once.
 *
 * <p>A change set does not name the offices that keep an unchanged row, so the store's head supplies them for the gained rows that no later batch
 * has touched. That saves the image of a row that the edge has. It also lets all products of a list share one edit, which adds every office that
 * gains the list, although each product is new to other ones of them.
 */
final class BatchPart {
    /** The head is read only if the gains justify a search of each later batch. */
    private static final int MIN_LATER_BATCH_COUNT = 8;

    /** An edit that adds up to this many offices is too short to justify the search for a shared one. */
    private static final int MAX_LISTED_GAINER_COUNT = 2;

    /** The search for shared edits ends once it has read this many sets for rows without one. */
    private static final int MAX_WASTED_VISIT_COUNT = 4096;

    private final ParentStore parent;
    private final SlotMapping mapping;
    private final Batch batch;
    private final ChangeSet changes;
    private final SlotEdits.Form form;

    /** The edit of each entry of the blocks. */
    private final long[] editWords;

    // These have an element for each row.
    private final int[] editOffsets;
    private final long[] packedRows;
    private final int[] tables;
    private final long[] addresses;
    private final boolean[] needsImages;
    private int rowCount;

    /** The indexes of the rows that an office gains in an unchanged version. */
    private final IntArrayList gains = new IntArrayList();

    BatchPart(ParentStore parent, SlotMapping mapping, Batch batch, int fromBlock, int toBlock) {
        this.parent = parent;
        this.mapping = mapping;
        this.batch = batch;
        changes = batch.getChanges();
        ChangeProjection masks = new ChangeProjection(changes, mapping, fromBlock, toBlock);
        form = masks.getForm();
        int entryCount = (toBlock - fromBlock) * ChangeSet.BLOCK_SIZE;
        editWords = new long[entryCount * form.getLength()];
        editOffsets = new int[entryCount];
        packedRows = new long[entryCount];
        tables = new int[entryCount];
        addresses = new long[entryCount];
        needsImages = new boolean[entryCount];
        for (int block = fromBlock; block < toBlock; block++) {
            addBlock(masks, block, (block - fromBlock) * ChangeSet.BLOCK_SIZE * form.getLength());
        }
    }

    private void addBlock(ChangeProjection masks, int block, int editOffset) {
        long lost = masks.getLostEntries(block);
        long gained = masks.getGainedEntries(block);
        long updated = masks.getUpdatedEntries(block);
        if ((lost | gained) != 0) {
            masks.copyEdits(block, editWords, editOffset);
        }
        for (long mask = lost | gained | updated; mask != 0; mask &= mask - 1) {
            long bit = Long.lowestOneBit(mask);
            int entry = block * ChangeSet.BLOCK_SIZE + Long.numberOfTrailingZeros(mask);
            packedRows[rowCount] = changes.getPackedRow(entry);
            tables[rowCount] = parent.findTable(packedRows[rowCount]);
            if (tables[rowCount] == Slices.NOT_FOUND) {
                continue;
            }
            boolean needsImage = ((gained | updated) & bit) != 0;
            addresses[rowCount] = needsImage ? changes.getNewAddress(entry) : changes.getOldAddress(entry);
            if ((gained & bit) != 0 && addresses[rowCount] == changes.getOldAddress(entry)) {
                gains.add(rowCount);
                needsImage = (lost & bit) == 0;
            }
            needsImages[rowCount] = needsImage;
            editOffsets[rowCount++] = editOffset + Long.numberOfTrailingZeros(mask) * form.getLength();
        }
    }

    /** {@code sets} projects to the same mapping. */
    RowList listRows(SetProjection sets) {
        if (!gains.isEmpty()) {
            parent.readHead(() -> findLaterRows().ifPresent(laterRows -> {
                gains.removeIf((int row) -> laterRows.contains(packedRows[row]));
                new GainSimplifier(sets).simplifyGains();
            }));
        }
        RowList list = new RowList(parent, form);
        for (int row = 0; row < rowCount; row++) {
            list.addRow(
                    tables[row],
                    needsImages[row] ? RowKind.IMAGE : RowKind.KEY,
                    addresses[row],
                    list.getEdits().internEdit(editWords, editOffsets[row]));
        }
        list.finishGroup();
        return list;
    }

    /** Returns the packed rows in the range of {@link #gains} that later batches have changed, or nothing if that costs too much. */
    private Optional<LongSet> findLaterRows() {
        long firstRow = packedRows[gains.getInt(0)];
        long lastRow = packedRows[gains.topInt()];
        LongSet laterRows = new LongOpenHashSet();
        int remainingCount = MIN_LATER_BATCH_COUNT + gains.size();
        for (Batch later = batch.getNext(); later != null; later = later.getNext()) {
            ChangeSet laterChanges = later.getChanges();
            int fromEntry = laterChanges.findEntry(0, firstRow);
            int toEntry = laterChanges.findEntry(fromEntry, lastRow + 1);
            if (--remainingCount < 0 || laterRows.size() + toEntry - fromEntry > 4 * ChunkCodec.MAX_ROW_COUNT) {
                return Optional.empty();
            }
            for (int entry = fromEntry; entry < toEntry; entry++) {
                laterRows.add(laterChanges.getPackedRow(entry));
            }
        }
        return Optional.of(laterRows);
    }

    private static boolean containsAll(long[] words, long[] subset) {
        long missing = 0;
        for (int index = 0; index < subset.length; index++) {
            missing |= subset[index] & ~words[index];
        }
        return missing == 0;
    }

    /** Reads the head, which has each row of {@link #gains} as the batch left it. */
    private final class GainSimplifier {
        private final SetProjection sets;
        private final SlotRanks gainers = form.added();
        private final long[] gainedTargets = new long[mapping.getTargetWordCount()];

        /** The last leaf that had all gainers of a row, its targets, and the ranks of the gainers among those. */
        private int sharedLeaf = OfficeSets.EMPTY;

        private final long[] sharedTargets = new long[gainedTargets.length];
        private final long[] sharedRanks = new long[gainers.getWordCount()];
        private long wastedVisitCount;

        GainSimplifier(SetProjection sets) {
            this.sets = sets;
        }

        void simplifyGains() {
            int[] setIds = parent.readSets(
                    gains.size(), gain -> tables[gains.getInt(gain)], gain -> (int) packedRows[gains.getInt(gain)]);
            for (int gain = 0; gain < gains.size(); gain++) {
                if (gain % Prefetcher.GROUP_SIZE == 0) {
                    parent.prefetchSets(setIds, gain);
                }
                simplifyGain(gains.getInt(gain), setIds[gain]);
            }
        }

        private void simplifyGain(int row, int set) {
            int offset = editOffsets[row] + form.removed().getWordCount();
            Arrays.fill(gainedTargets, 0);
            gainers.addSlots(editWords, offset, gainedTargets);
            needsImages[row] = needsImages[row]
                    && sets.findLeaf(set, leaf -> !containsAll(gainedTargets, leaf)) == OfficeSets.EMPTY;
            if ((containsAll(sharedTargets, gainedTargets) && sets.hasPart(set, sharedLeaf))
                    || tryReplaceSharedLeaf(set)) {
                System.arraycopy(sharedRanks, 0, editWords, offset, sharedRanks.length);
            }
        }

        private boolean tryReplaceSharedLeaf(int set) {
            int gainerCount = 0;
            for (long word : gainedTargets) {
                gainerCount += Long.bitCount(word);
            }
            if (gainerCount <= MAX_LISTED_GAINER_COUNT || wastedVisitCount > MAX_WASTED_VISIT_COUNT) {
                return false;
            }
            long visitCount = sets.getVisitCount();
            int leaf = sets.findLeaf(set, targets -> containsAll(targets, gainedTargets));
            if (leaf == OfficeSets.EMPTY) {
                wastedVisitCount += sets.getVisitCount() - visitCount;
                return false;
            }
            sharedLeaf = leaf;
            sets.projectSet(leaf, sharedTargets);
            gainers.compressSlots(sharedTargets, sharedRanks, 0);
            return true;
        }
    }
}
