package dev.slicerelay.edge;

import dev.slicerelay.closure.ChangeProjection;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Position;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Hashes of the keys that the offices of a scope have lost since an edge's position. One thread uses it at a time. */
final class LostKeys {
    private final ParentStore parent;
    private LongSet hashes = new LongOpenHashSet();

    /** The last horizon whose batch was added. */
    private long lastHorizon;

    LostKeys(ParentStore parent) {
        this.parent = parent;
    }

    static long hashKey(int table, byte[] key) {
        return Hashing.addLong(Hashing.hashBytes(key), table);
    }

    void addKey(int table, byte[] key) {
        hashes.add(hashKey(table, key));
    }

    boolean containsKey(int table, byte[] key) {
        return hashes.contains(hashKey(table, key));
    }

    /** Adds the batches after the pinned {@code start} that it lacks. The store must be at its head. */
    void addBatches(Batch start, Scope scope) {
        for (Batch batch = start.getNext(); batch != null; batch = batch.getNext()) {
            if (batch.getPosition().horizon() > lastHorizon) {
                lastHorizon = batch.getPosition().horizon();
                ChangeSet changes = batch.getChanges();
                ChangeProjection.scanEntries(changes, scope.getMapping(), (entry, isLost) -> {
                    int table = parent.findTable(changes.getPackedRow(entry));
                    if (table != Slices.NOT_FOUND && isLost) {
                        addKey(table, parent.readKey(table, changes.getOldAddress(entry)));
                    }
                });
            }
        }
    }

    /** Frees the keys if the edge has reached the last added batch. */
    void onCommit(Position position) {
        if (position.horizon() >= lastHorizon && !hashes.isEmpty()) {
            hashes = new LongOpenHashSet();
        }
    }
}
