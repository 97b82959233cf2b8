package dev.slicerelay.edge;

import dev.slicerelay.closure.ChangeProjection;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SlotEdits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows that an edge may have in another state than the parent: their ids, and the keys of those that an office has lost, because
 * an id outlives its row only for a time. One thread uses it at a time.
 */
final class DirtyRows implements AutoCloseable {
    private static final int KEY_BLOCK_BYTES = 16 << 10;

    private final ParentStore parent;
    private final List<RoaringBitmap> dirtyRows;

    /** The rows that were sent whole, and have not changed since. A row's key may be queued many times. */
    private final List<RoaringBitmap> sentRows;

    private final SpillBuffer storage;
    private final Deque<SpillBuffer.Handle> keyBlocks = new ArrayDeque<>();
    private final ByteWriter openKeys = new ByteWriter();
    private final ByteReader unreadKeys = new ByteReader(new byte[0]);
    private final LostKeys lostKeys;

    /** {@code lostKeys} also receives each queued key. */
    DirtyRows(ParentStore parent, LostKeys lostKeys) {
        this.parent = parent;
        this.lostKeys = lostKeys;
        storage = parent.getLedger().createSpillBuffer();
        dirtyRows = Stream.generate(RoaringBitmap::new)
                .limit(parent.getSchema().tables().size())
                .toList();
        sentRows = Stream.generate(RoaringBitmap::new).limit(dirtyRows.size()).toList();
    }

    boolean containsRow(int table, int row) {
        return dirtyRows.get(table).contains(row);
    }

    void addRow(int table, int row) {
        dirtyRows.get(table).add(row);
    }

    void addMoves(int table, RoaringBitmap rows, List<byte[]> keys) {
        dirtyRows.get(table).or(rows);
        keys.forEach(key -> addKey(table, key));
    }

    void addBatch(ChangeSet changes, Scope scope) {
        ChangeProjection.scanEntries(changes, scope.getMapping(), (entry, isLost) -> {
            int table = parent.findTable(changes.getPackedRow(entry));
            if (table != Slices.NOT_FOUND) {
                addRow(table, changes.getRow(entry));
                if (isLost) {
                    addKey(table, parent.readKey(table, changes.getOldAddress(entry)));
                }
            }
        });
    }

    private void addKey(int table, byte[] key) {
        lostKeys.addKey(table, key);
        openKeys.writeVarint(table);
        openKeys.writeBytes(key);
        if (openKeys.size() >= KEY_BLOCK_BYTES) {
            keyBlocks.add(storage.writeBytes(openKeys.toByteArray()));
            openKeys.clear();
        }
    }

    /** An id may have passed to another row outside the previous scope. */
    void onScopeChanged() {
        sentRows.forEach(RoaringBitmap::clear);
    }

    /** Queues the state of some rows, and returns whether none is left. The store must be at the last added batch. */
    boolean collectRows(Scope scope, RowQueue queue) {
        SetEncoder sets = new SetEncoder(
                scope,
                queue.openList(SlotEdits.Form.forReplacements(scope.getMapping().getTargets())));
        if (!tryCollectKeys(sets)) {
            return false;
        }
        int remainingCount = ChunkCodec.MAX_ROW_COUNT;
        for (int table = 0; table < dirtyRows.size(); table++) {
            int[] rows = dirtyRows.get(table).limit(remainingCount).toArray();
            for (int index = 0; index < rows.length && sets.isWithinBudget(); index++) {
                var _ = collectRow(table, rows[index], sets);
                remainingCount--;
            }
            if (!dirtyRows.get(table).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether no key is left. */
    private boolean tryCollectKeys(SetEncoder sets) {
        if (!unreadKeys.hasRemaining() && !keyBlocks.isEmpty()) {
            unreadKeys.reset(storage.readBytes(keyBlocks.remove()));
        }
        collectKeys(sets);
        if (!unreadKeys.hasRemaining() && keyBlocks.isEmpty()) {
            unreadKeys.reset(openKeys.toByteArray());
            openKeys.clear();
            collectKeys(sets);
        }
        return !unreadKeys.hasRemaining() && keyBlocks.isEmpty();
    }

    private void collectKeys(SetEncoder sets) {
        while (unreadKeys.hasRemaining() && sets.isWithinBudget()) {
            int table = (int) unreadKeys.readVarint();
            byte[] key = unreadKeys.readBytes();
            int row = parent.getStore().findRow(table, key);
            if (row == Slices.NOT_FOUND || !collectRow(table, row, sets)) {
                sets.rows.addKey(table, key, sets.internSet(OfficeSets.EMPTY));
            }
        }
    }

    /** Returns false if no office of the scope has the row. */
    private boolean collectRow(int table, int row, SetEncoder sets) {
        boolean wasDirty = dirtyRows.get(table).checkedRemove(row);
        int edit = sets.internSet(parent.readSet(table, row));
        if (!sets.rows.getEdits().addsSlots(edit)) {
            return false;
        }
        if (sentRows.get(table).checkedAdd(row) || wasDirty) {
            sets.rows.addRow(table, FeedRecord.RowKind.IMAGE, parent.getStore().getAddress(table, row), edit);
        }
        return true;
    }

    @Override
    public void close() {
        storage.close();
    }
}
