package dev.slicerelay.edge;

import dev.slicerelay.closure.ChangeProjection;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.edge.FeedRecord.RowKind;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetProjection;
import dev.slicerelay.store.sets.SlotEdit;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One batch of the parent, as the offices of a scope lose, gain and keep its rows.
 *
 * <p>A change set does not name the offices that keep an unchanged row, so the store's head supplies them for the gained rows
 * that no later batch has touched. That saves the image of a row that the edge has. It also lets all products of a list share one
 * edit, which adds every office that gains the list, although each product is new to other ones of them.
 */
final class BatchUpdate implements Update {
    private static final int BLOCKS_PER_STEP = ChunkCodec.MAX_ROW_COUNT / ChangeSet.BLOCK_SIZE;

    /** The head is read only if the gains justify a search of each later batch. */
    private static final int MIN_LATER_BATCH_COUNT = 8;

    /** An edit that adds up to this many offices is too short to justify the search for a shared one. */
    private static final int MAX_LISTED_GAINER_COUNT = 2;

    private final ParentStore parent;
    private final Scope scope;
    private final BatchWindow.Pin pin;
    private final Batch batch;
    private final ChangeSet changes;
    private final ChangeProjection projection;
    private final BitSet missingSlots = new BitSet();
    private int nextBlock;

    private static final class Entry {
        final int index;
        final long packedRow;
        final int table;
        final BitSet lost;
        BitSet gained;
        boolean needsImage;

        Entry(int index, long packedRow, int table, BitSet lost, BitSet gained, boolean needsImage) {
            this.index = index;
            this.packedRow = packedRow;
            this.table = table;
            this.lost = lost;
            this.gained = gained;
            this.needsImage = needsImage;
        }
    }

    /** {@code batch} follows {@code pin}, which the caller keeps active during each call. */
    BatchUpdate(ParentStore parent, Scope scope, BatchWindow.Pin pin, Batch batch) {
        this.parent = parent;
        this.scope = scope;
        this.pin = pin;
        this.batch = batch;
        changes = batch.getChanges();
        projection = new ChangeProjection(changes, scope.getMapping());
    }

    @Override
    public void collectRows(RowQueue rows) {
        List<Entry> entries = new ArrayList<>();
        List<Entry> gains = new ArrayList<>();
        int endBlock = Math.min(changes.getBlockCount(), nextBlock + BLOCKS_PER_STEP);
        projection.scanBlocks(nextBlock, endBlock, (index, lost, gained, isUpdated) -> {
            int table = parent.findTable(changes, index);
            if (table != Slices.NOT_FOUND) {
                boolean keepsVersion = changes.getOldAddress(index) == changes.getNewAddress(index);
                boolean needsImage = isUpdated || (!gained.isEmpty() && (!keepsVersion || lost.isEmpty()));
                entries.add(new Entry(index, changes.getPackedRow(index), table, lost, gained, needsImage));
                if (keepsVersion && !gained.isEmpty()) {
                    gains.add(entries.getLast());
                }
            }
        });
        nextBlock = endBlock;
        if (!gains.isEmpty()) {
            parent.readHead(() -> findLaterRows(gains).ifPresent(laterRows -> simplifyGains(gains, laterRows)));
        }
        for (Entry entry : entries) {
            rows.addRow(
                    entry.table,
                    entry.needsImage ? RowKind.IMAGE : RowKind.KEY,
                    entry.needsImage ? changes.getNewAddress(entry.index) : changes.getOldAddress(entry.index),
                    new SlotEdit(false, entry.lost, entry.gained));
        }
        rows.finishGroup(pin);
    }

    /** Returns the packed rows in the range of {@code gains} that later batches have changed, or nothing if that costs too much. */
    private Optional<LongSet> findLaterRows(List<Entry> gains) {
        long firstRow = gains.getFirst().packedRow;
        long lastRow = gains.getLast().packedRow;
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

    private void simplifyGains(List<Entry> gains, LongSet laterRows) {
        SetProjection sets = scope.getProjection();
        int[] setIds = parent.readSets(
                gains.size(), gain -> gains.get(gain).table, gain -> (int) gains.get(gain).packedRow);
        BitSet gainers = new BitSet();
        BitSet shared = new BitSet();
        int sharedLeaf = OfficeSets.ALL;
        for (int index = 0; index < gains.size(); index++) {
            if (index % Prefetcher.GROUP_SIZE == 0) {
                parent.prefetchSets(setIds, index);
                gainers.clear();
                gains.subList(index, Math.min(gains.size(), index + Prefetcher.GROUP_SIZE))
                        .forEach(entry -> gainers.or(entry.gained));
            }
            Entry entry = gains.get(index);
            if (laterRows.contains(entry.packedRow)) {
                continue;
            }
            int set = setIds[index];
            BitSet gained = entry.gained;
            entry.needsImage = entry.needsImage && !sets.matchesAnyLeaf(set, leaf -> !containsAll(gained, leaf));
            if (sets.hasPart(set, sharedLeaf) && containsAll(shared, gained)) {
                entry.gained = shared;
            } else if (gained.cardinality() > MAX_LISTED_GAINER_COUNT) {
                int leaf = sets.findLeaf(set, targets -> containsAll(targets, gained));
                if (leaf != OfficeSets.EMPTY) {
                    BitSet candidate = (BitSet) sets.projectSet(leaf).clone();
                    candidate.and(gainers);
                    shared = candidate.equals(shared) ? shared : candidate;
                    sharedLeaf = leaf;
                    entry.gained = shared;
                }
            }
        }
    }

    private boolean containsAll(BitSet set, BitSet subset) {
        missingSlots.clear();
        missingSlots.or(subset);
        missingSlots.andNot(set);
        return missingSlots.isEmpty();
    }

    @Override
    public @Nullable Position findTarget() {
        return nextBlock < changes.getBlockCount() ? null : batch.getPosition();
    }

    @Override
    public Scope getScope() {
        return scope;
    }
}
