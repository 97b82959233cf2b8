package dev.slicerelay.edge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.edge.FeedRecord.RowKind;
import dev.slicerelay.ledger.log.ScopeHistory;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.ImagePrefetcher;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SlotEdits;
import dev.slicerelay.store.sets.SlotMapping;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Takes an edge to the parent's head from any state: an empty store, an old position, another schema or other offices.
 *
 * <p>It holds no snapshot. Each step sends rows as they are at the head, and a row that a later batch changes becomes
 * {@linkplain DirtyRows dirty} and is sent again. The transfer ends with the step that leaves no dirty row. The invariant: a row that is
 * neither dirty nor ahead of a {@link Scan} is, at the edge, as it is at the pinned horizon, for the offices of the scope.
 *
 * <p>An office that leaves the scope needs no row, because the edge removes its slot from all sets at the commit.
 */
final class StateTransfer implements Update {
    private static final int RANGE_ROW_COUNT = SliceView.RANGE_ROW_COUNT;

    private final ParentStore parent;
    private final Supplier<EdgeOffices> offices;
    private final Position from;
    private final BitSet allTables = new BitSet();
    private final BitSet replacedTables;
    private final DirtyRows dirtyRows;
    private final Deque<Scan> scans = new ArrayDeque<>();
    private Scope scope;

    /** The dirty rows include all changes up to this horizon. */
    private BatchWindow.Pin pin;

    private @Nullable Position target;

    /**
     * A pass over the stored rows of some tables, for some of the edge's slots. It marks the versions after {@code changedAfter} as
     * dirty or, if that is negative, adds the slots to their rows.
     */
    private static final class Scan {
        final BitSet tables;
        final BitSet targets;
        final SlotEdits.Form form;
        final long changedAfter;
        final boolean isLoad;

        /** Has the rows to add, unless it is null. */
        @Nullable
        JoinScan knownRows;

        int table;
        int nextRow;

        /** The rows of the last range that are still to be added. */
        final RoaringBitmap rangeRows = new RoaringBitmap();

        Scan(BitSet tables, BitSet targets, long changedAfter, boolean isLoad) {
            this.tables = tables;
            this.targets = targets;
            form = SlotEdits.Form.forAdditions(targets);
            this.changedAfter = changedAfter;
            this.isLoad = isLoad;
            table = targets.isEmpty() ? -1 : tables.nextSetBit(0);
        }
    }

    /** Prepares a transfer to an edge that has {@code edgeScope} at {@code from}, or nothing at {@link Position#NONE}. */
    StateTransfer(
            ParentStore parent, Supplier<EdgeOffices> offices, Scope edgeScope, Position from, LostKeys lostKeys) {
        this.parent = parent;
        this.offices = offices;
        this.from = from;
        dirtyRows = new DirtyRows(parent, lostKeys);
        scope = edgeScope;
        allTables.set(0, parent.getSchema().tables().size());
        replacedTables =
                from.equals(Position.NONE) ? allTables : parent.getLedger().findTablesToCompare(from);
        BatchWindow.Pin start = from.equals(Position.NONE) || !replacedTables.isEmpty()
                ? null
                : parent.getLedger().pinHorizon(from.horizon());
        pin = start != null ? start : parent.getLedger().pinHead();
    }

    /**
     * Finds what has changed since the edge's position, or returns false if neither the batches nor the membership log reach back that far. The
     * offices of a finished {@code joinScan} need no other scan.
     */
    boolean tryStart(@Nullable JoinScan joinScan) {
        BitSet keptTables = (BitSet) allTables.clone();
        keptTables.andNot(replacedTables);
        boolean needsHistory = !from.equals(Position.NONE)
                && from.horizon() < pin.getPosition().horizon();
        if (needsHistory && !tryAddHistory(from.horizon(), keptTables)) {
            return false;
        }
        followBatches();
        parent.readHead(() -> {
            followBatches();
            BitSet joinedTargets = addOffices();
            scans.add(new Scan(replacedTables, scope.getMapping().getTargets(), -1, from.equals(Position.NONE)));
            if (joinScan != null && joinScan.tryComplete()) {
                BitSet knownTargets = new BitSet();
                joinScan.getSlots().stream()
                        .map(scope.getMapping()::findTarget)
                        .filter(target -> target != SlotMapping.UNMAPPED && joinedTargets.get(target))
                        .forEach(knownTargets::set);
                joinedTargets.andNot(knownTargets);
                scans.add(new Scan(keptTables, knownTargets, -1, false));
                scans.getLast().knownRows = joinScan;
            }
            scans.add(new Scan(keptTables, joinedTargets, -1, false));
        });
        pin.suspend();
        return true;
    }

    BitSet getReplacedTables() {
        return replacedTables;
    }

    /** Marks what has changed in {@code tables} between {@code fromHorizon} and the pinned horizon. */
    private boolean tryAddHistory(long fromHorizon, BitSet tables) {
        parent.checkSchema();
        ScopeHistory history = parent.getLedger()
                .openScopeHistory(fromHorizon, pin.getPosition().horizon());
        retainOffices(fromHorizon, new BitSet());
        if (!history.scanMoves(new BitSet(), (_, _, _) -> {})) {
            return false;
        }
        retainOffices(fromHorizon, history.findToggledSlots(scope.getMapping().getSlots()));
        scans.addFirst(new Scan(tables, scope.getMapping().getTargets(), fromHorizon, false));
        return history.scanMoves(scope.getMapping().getSlots(), (table, rows, keys) -> {
            if (tables.get(table)) {
                dirtyRows.addMoves(table, rows, keys);
            }
        });
    }

    @Override
    public void collectRows(RowQueue rows) {
        if (!pin.tryResume()) {
            long fromHorizon = pin.getPosition().horizon();
            pin = parent.getLedger().pinHead();
            if (!tryAddHistory(fromHorizon, allTables)) {
                throw new ParentStore.ObsoleteUpdateException("the membership log lacks horizon " + fromHorizon);
            }
        }
        // The first call does nearly all the work, so that the writer does not wait for it.
        followBatches();
        LongArrayList versions = new LongArrayList();
        parent.readHead(() -> {
            followBatches();
            scans.add(new Scan(allTables, addOffices(), -1, false));
            scans.removeIf(scan -> scan.table < 0);
            if (!scans.isEmpty()) {
                continueScan(scans.getFirst(), rows, versions);
            } else if (dirtyRows.collectRows(scope, rows)) {
                target = pin.getPosition();
            }
        });
        if (!versions.isEmpty()) {
            markChangedVersions(scans.getFirst(), versions);
        }
        rows.finishGroup(pin);
        pin.suspend();
    }

    /** Marks the changes up to the head, for the offices that have stayed in the scope. */
    private void followBatches() {
        BatchWindow.Pin head = parent.getLedger().pinHead();
        try (BatchWindow.Pin previous = pin) {
            pin = head;
            parent.checkSchema();
            List<Batch> batches = new ArrayList<>();
            BitSet toggledSlots = new BitSet();
            for (Batch batch = previous.getBatch(); !batch.equals(head.getBatch()); batches.add(batch)) {
                batch = requireNonNull(batch.getNext());
                IntStream.of(batch.getChanges().getToggledSlots()).forEach(toggledSlots::set);
            }
            retainOffices(previous.getPosition().horizon(), toggledSlots);
            batches.forEach(batch -> dirtyRows.addBatch(batch.getChanges(), scope));
        }
    }

    /** Must precede each read of the changes after {@code fromHorizon}. */
    private void retainOffices(long fromHorizon, BitSet toggledSlots) {
        scope = scope.retainOffices(offices.get().listIdsAt(fromHorizon), toggledSlots);
    }

    /** Returns the edge's slots of the offices that have joined. */
    private BitSet addOffices() {
        Set<String> ids = offices.get().listIdsAt(pin.getPosition().horizon());
        Scope previous = scope.retainOffices(ids, new BitSet());
        scope = previous.addOffices(ids);
        BitSet joinedTargets = new BitSet();
        joinedTargets.set(
                previous.getOffices().getSlotLimit(), scope.getOffices().getSlotLimit());
        if (!joinedTargets.isEmpty()) {
            dirtyRows.onScopeChanged();
        }
        return joinedTargets;
    }

    /** A scan for changed versions appends the id and the address of each candidate to {@code versions}. */
    private void continueScan(Scan scan, RowQueue rows, LongArrayList versions) {
        if (!scan.rangeRows.isEmpty()) {
            addRangeRows(scan, rows);
        } else if (scan.nextRow >= parent.getStore().getRowLimit(scan.table)) {
            scan.table = scan.tables.nextSetBit(scan.table + 1);
            scan.nextRow = 0;
        } else if (scan.knownRows != null) {
            scan.rangeRows.or(scan.knownRows.getRows(scan.table));
            scan.nextRow = Integer.MAX_VALUE;
        } else if (scan.changedAfter >= 0) {
            scanRange(scan, (row, address) -> {
                versions.add(row);
                versions.add(address);
            });
        } else {
            scanRange(scan, (row, _) -> scan.rangeRows.add(row));
            addRangeRows(scan, rows);
        }
    }

    private void scanRange(Scan scan, Slices.RowConsumer consumer) {
        int fromRow = scan.nextRow;
        int toRow = fromRow + Math.min(RANGE_ROW_COUNT, Integer.MAX_VALUE - fromRow);
        scan.nextRow = toRow;
        parent.scanRange(scope, listSlots(scan), scan.table, fromRow, toRow, scan.changedAfter, consumer);
    }

    private void markChangedVersions(Scan scan, LongArrayList versions) {
        RowImages images = parent.getLedger().getImages();
        ImagePrefetcher prefetcher = new ImagePrefetcher(images, (row, address) -> {
            if (images.getChangedHorizon(address) > scan.changedAfter) {
                dirtyRows.addRow(scan.table, row);
            }
        });
        for (int index = 0; index < versions.size(); index += 2) {
            prefetcher.accept((int) versions.getLong(index), versions.getLong(index + 1));
        }
        prefetcher.flushRows();
    }

    private void addRangeRows(Scan scan, RowQueue queue) {
        int[] ids = scan.rangeRows.limit(ChunkCodec.MAX_ROW_COUNT).toArray();
        int[] sets = parent.readSets(ids.length, _ -> scan.table, index -> ids[index]);
        SetEncoder encoder = new SetEncoder(scope, queue.openList(scan.form));
        BitSet slots = listSlots(scan);
        int[] singleSlots = slots.cardinality() > ParentStore.MAX_SINGLY_SCANNED_COUNT
                ? new int[0]
                : slots.stream().toArray();
        long[] settledTargets = findSettledTargets(scan.table);
        int edit = 0;
        RowKind kind = null;
        int index = 0;
        for (; index < ids.length && encoder.isWithinBudget(); index++) {
            if (index % Prefetcher.GROUP_SIZE == 0) {
                parent.prefetchSets(sets, index);
            }
            int set = sets[index];
            if (index == 0 || set != sets[index - 1]) {
                edit = singleSlots.length > 0
                        ? encoder.internTargets(findTargets(set, singleSlots))
                        : encoder.internSet(set);
                kind = encoder.rows.getEdits().addsSlots(edit) ? chooseKind(scan, set, settledTargets) : null;
            }
            if (kind != null && !dirtyRows.containsRow(scan.table, ids[index])) {
                encoder.rows.addRow(scan.table, kind, parent.getStore().getAddress(scan.table, ids[index]), edit);
            }
        }
        scan.rangeRows.remove(0L, index == 0 ? 0 : ids[index - 1] + 1L);
    }

    /** Returns the targets of the offices whose rows of {@code table} the edge has. */
    private long[] findSettledTargets(int table) {
        BitSet targets = (BitSet) scope.getMapping().getTargets().clone();
        scans.stream().filter(scan -> scan.tables.get(table)).forEach(scan -> targets.andNot(scan.targets));
        return targets.toLongArray();
    }

    private RowKind chooseKind(Scan scan, int set, long[] settledTargets) {
        if (scan.isLoad) {
            return RowKind.LOAD;
        }
        boolean isHeld = settledTargets.length > 0
                && scope.getProjection().findLeaf(set, leaf -> hasCommonBit(leaf, settledTargets)) != OfficeSets.EMPTY;
        return isHeld ? RowKind.KEY : RowKind.IMAGE;
    }

    private static boolean hasCommonBit(long[] words, long[] shorterWords) {
        long common = 0;
        for (int index = 0; index < shorterWords.length; index++) {
            common |= words[index] & shorterWords[index];
        }
        return common != 0;
    }

    /** Returns the parent's slots of those offices of {@code scan} that are still in the scope. */
    private BitSet listSlots(Scan scan) {
        SlotMapping mapping = scope.getMapping();
        if (scan.targets.equals(mapping.getTargets())) {
            return mapping.getSlots();
        }
        BitSet slots = new BitSet();
        mapping.getSlots().stream()
                .filter(slot -> scan.targets.get(mapping.findTarget(slot)))
                .forEach(slots::set);
        return slots;
    }

    /** Returns the targets of the {@code slots} in {@code set}. A search for one slot ends at the first part that has it. */
    private long[] findTargets(int set, int[] slots) {
        long[] targets = new long[Math.ceilDiv(scope.getOffices().getSlotLimit(), Long.SIZE)];
        for (int slot : slots) {
            int target = scope.getMapping().findTarget(slot);
            targets[target / Long.SIZE] |= parent.getStore().getSets().containsOffice(set, slot) ? 1L << target : 0;
        }
        return targets;
    }

    @Override
    public @Nullable Position findTarget() {
        return target;
    }

    @Override
    public Scope getScope() {
        return scope;
    }

    /** Returns the batch of the target, which stays readable until the next {@link #suspendPin}, or null if it has been evicted. */
    @Nullable
    Batch resumeTarget() {
        return pin.tryResume() ? pin.getBatch() : null;
    }

    void suspendPin() {
        pin.suspend();
    }

    @Override
    public void close() {
        pin.close();
        dirtyRows.close();
    }
}
