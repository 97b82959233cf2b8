package dev.slicerelay.ledger;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.model.Position;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** The batches after an office's cursor, pinned until closed. */
public final class RecentChanges implements AutoCloseable {
    /** Bounds the merge map. A catch-up serves longer ranges with less memory. */
    private static final int MAX_MERGED_ENTRY_COUNT = 2_000_000;

    private final BatchWindow.Pin pin;
    private final int slot;
    private final List<Batch> batches = new ArrayList<>();
    private final Position end;
    private int largestIndex;
    private int largestEntryCount;
    private long entryCount;
    private boolean officeToggled;

    RecentChanges(BatchWindow.Pin pin, int slot, long minEndHorizon, int largeEntryCount) {
        this(pin, slot, findEndHorizon(pin, slot, minEndHorizon, largeEntryCount));
    }

    RecentChanges(BatchWindow.Pin pin, int slot, long endHorizon) {
        this.pin = pin;
        this.slot = slot;
        Batch last = pin.getBatch();

        for (Batch batch = last.getNext();
                batch != null && batch.getPosition().horizon() <= endHorizon;
                batch = batch.getNext()) {
            int count = batch.getChanges().countEntries(slot);
            if (count > largestEntryCount) {
                largestEntryCount = count;
                largestIndex = batches.size();
            }
            if (count > 0) {
                batches.add(batch);
            }
            entryCount += count;
            officeToggled |= batch.togglesOffice(slot);
            last = batch;
        }
        end = last.getPosition();
    }

    /**
     * Ends the range with its last large batch, if any. Offices plan at different times, and merging each one's later batches
     * would give them different versions of the same rows, and therefore different chunks.
     */
    private static long findEndHorizon(BatchWindow.Pin pin, int slot, long minEndHorizon, int largeEntryCount) {
        long endHorizon = Long.MAX_VALUE;
        for (Batch batch = pin.getBatch().getNext(); batch != null; batch = batch.getNext()) {
            if (batch.getPosition().horizon() >= minEndHorizon
                    && batch.getChanges().countEntries(slot) > largeEntryCount) {
                endHorizon = batch.getPosition().horizon();
            }
        }
        return endHorizon;
    }

    public Position getEnd() {
        return end;
    }

    /** Returns an upper bound of the number of changed rows, and so of the cost of planning them. */
    public long getEntryCount() {
        return entryCount;
    }

    /** Returns false if the office needs a catch-up or a reconciliation instead. */
    public boolean isMergeable() {
        return !officeToggled && entryCount - largestEntryCount <= MAX_MERGED_ENTRY_COUNT;
    }

    BatchWindow.Pin getPin() {
        return pin;
    }

    int getSlot() {
        return slot;
    }

    /**
     * Writes the net change: each row's first old version against its last new one. Only the smaller batches go through a
     * map. The largest is streamed, so a reassignment costs one pass and yields the same row groups for every office.
     */
    void writeDifference(ChangeSet.RowChangeConsumer consumer) {
        writeDifference((batch, changes) -> batch.getChanges().scanChanges(slot, changes), consumer);
    }

    /** Writes the net change of what {@code scanner} visits in each batch. */
    void writeDifference(BiConsumer<Batch, ChangeSet.RowChangeConsumer> scanner, ChangeSet.RowChangeConsumer consumer) {
        Long2ObjectOpenHashMap<NetChange> merged = new Long2ObjectOpenHashMap<>();
        for (int index = 0; index < batches.size(); index++) {
            boolean afterLargest = index > largestIndex;
            if (index != largestIndex) {
                scanner.accept(batches.get(index), (table, row, oldAddress, newAddress) -> {
                    NetChange change =
                            merged.computeIfAbsent(packRow(table, row), _ -> new NetChange(oldAddress, afterLargest));
                    change.newAddress = newAddress;
                    change.endsAfterLargest = afterLargest;
                });
            }
        }
        if (!batches.isEmpty()) {
            scanner.accept(batches.get(largestIndex), (table, row, oldAddress, newAddress) -> {
                NetChange change = merged.remove(packRow(table, row));
                consumer.accept(
                        table,
                        row,
                        change == null || change.startsAfterLargest ? oldAddress : change.oldAddress,
                        change != null && change.endsAfterLargest ? change.newAddress : newAddress);
            });
        }
        long[] remaining = merged.keySet().toLongArray();
        Arrays.sort(remaining);
        for (long packed : remaining) {
            NetChange change = merged.get(packed);
            consumer.accept((int) (packed >>> 32), (int) packed, change.oldAddress, change.newAddress);
        }
    }

    @Override
    public void close() {
        pin.close();
    }

    private static long packRow(int table, int row) {
        return ((long) table << 32) | row;
    }

    private static final class NetChange {
        final long oldAddress;
        final boolean startsAfterLargest;
        long newAddress;
        boolean endsAfterLargest;

        NetChange(long oldAddress, boolean startsAfterLargest) {
            this.oldAddress = oldAddress;
            this.startsAfterLargest = startsAfterLargest;
        }
    }
}
