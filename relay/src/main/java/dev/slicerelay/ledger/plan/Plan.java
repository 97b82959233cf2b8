package dev.slicerelay.ledger.plan;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Operation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that take one office to its slice at one horizon, in delivery order. It holds about a bit for a shared row and two
 * bytes for another, on disk if large, and pins only row images, so a slow office does not hold back the key graph.
 */
public final class Plan implements AutoCloseable {
    private final Position target;
    private final int slot;
    private final List<? extends Group> groups;
    private final List<Runnable> releaseActions;

    /** Describes a group without reading its rows. */
    sealed interface Group permits StoredGroup, LiveGroup {
        int table();

        Operation operation();

        int rowCount();

        RowGroup readGroup();
    }

    record StoredGroup(
            int table,
            Operation operation,
            boolean byKey,
            int rowCount,
            SpillBuffer storage,
            SpillBuffer.Handle data,
            @Nullable SharedRows sharedRows)
            implements Group {
        @Override
        public RowGroup readGroup() {
            byte[] bytes = storage.readBytes(data);
            return sharedRows == null
                    ? new ListedGroup(table, operation, byKey, rowCount, ByteBuffer.wrap(bytes))
                    : SelectedGroup.fromByteArray(sharedRows, operation, bytes);
        }
    }

    Plan(Position target, int slot, List<? extends Group> groups, List<Runnable> releaseActions) {
        this.target = target;
        this.slot = slot;
        this.groups = groups;
        this.releaseActions = releaseActions;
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
        for (Group group : groups) {
            count += group.rowCount();
        }
        return count;
    }

    /** Returns the number of inserts and updates. */
    public long countUpserts() {
        long count = 0;
        for (Group group : groups) {
            count += group.operation() == Operation.DELETE ? 0 : group.rowCount();
        }
        return count;
    }

    /** Returns the number of deletes minus the number of inserts in {@code table}. */
    public long countNetRemovals(int table) {
        return countRows(table, Operation.DELETE) - countRows(table, Operation.INSERT);
    }

    public long countRows(int table, Operation operation) {
        return groups.stream()
                .filter(group -> group.table() == table && group.operation() == operation)
                .mapToLong(Group::rowCount)
                .sum();
    }

    public RowGroup readGroup(int index) {
        return groups.get(index).readGroup();
    }

    @Override
    public void close() {
        releaseActions.forEach(Runnable::run);
    }

    public List<Integer> listGroupIndexes(int table, Operation operation) {
        return IntStream.range(0, groups.size())
                .filter(index ->
                        groups.get(index).table() == table && groups.get(index).operation() == operation)
                .boxed()
                .toList();
    }
}
