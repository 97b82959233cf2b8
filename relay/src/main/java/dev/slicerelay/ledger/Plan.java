package dev.slicerelay.ledger;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Operation;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The rows that take one office to its slice at one horizon, in delivery order. It holds about two bytes a row, on disk if
 * large, and pins only row images, so a slow office does not hold back the key graph.
 */
public final class Plan implements AutoCloseable {
    private final Position target;
    private final int slot;
    private final List<StoredGroup> groups;
    private final SpillBuffer storage;
    private final Runnable releaseImages;

    record StoredGroup(int table, Operation operation, boolean byKey, int rowCount, SpillBuffer.Handle data) {
        RowGroup readGroup(SpillBuffer storage) {
            return new RowGroup(table, operation, byKey, rowCount, ByteBuffer.wrap(storage.readBytes(data)));
        }
    }

    Plan(Position target, int slot, List<StoredGroup> groups, SpillBuffer storage, Runnable releaseImages) {
        this.target = target;
        this.slot = slot;
        this.groups = groups;
        this.storage = storage;
        this.releaseImages = releaseImages;
    }

    public Position getTarget() {
        return target;
    }

    /** Returns the office's slot at the target horizon. */
    public int getSlot() {
        return slot;
    }

    public int getGroupCount() {
        return groups.size();
    }

    public long getRowCount() {
        long count = 0;
        for (StoredGroup group : groups) {
            count += group.rowCount();
        }
        return count;
    }

    public RowGroup readGroup(int index) {
        return groups.get(index).readGroup(storage);
    }

    @Override
    public void close() {
        releaseImages.run();
        storage.close();
    }
}
