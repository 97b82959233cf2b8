package dev.slicerelay.keys;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The change records of a batch that give a row another key, in no order. Thread-safe. */
public final class KeyUpdates {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 8;
    /** With the structures of an {@link UpdateChains}. */
    private static final int UPDATE_OVERHEAD_BYTES = 320;

    private final Map<Long, List<Update>> updatesByTable = new LinkedHashMap<>();
    private final Set<Long> overflowedTables = new LinkedHashSet<>();
    private long byteCount;

    /** The hashes are those of the row's images, or 0 if they are unknown. */
    record Update(ByteBuffer oldKey, long oldHash, ByteBuffer newKey, long newHash) {}

    /** Adds the record of an update, and returns true, if it changes the key. Both rows have all columns of {@code table}. */
    public boolean addRecord(Table table, Row oldRow, Row newRow) {
        for (int column : table.keyColumns()) {
            if (!oldRow.hasEqualValue(newRow, column)) {
                addUpdate(
                        table.id(),
                        new Update(
                                ByteBuffer.wrap(RowWriter.encodeKey(table, oldRow)), oldRow.computeHash(),
                                ByteBuffer.wrap(RowWriter.encodeKey(table, newRow)), newRow.computeHash()));
                return true;
            }
        }
        return false;
    }

    /** Adds an update of which only the keys are known. */
    public void addKeys(long tableId, byte[] oldKey, byte[] newKey) {
        addUpdate(tableId, new Update(ByteBuffer.wrap(oldKey), 0, ByteBuffer.wrap(newKey), 0));
    }

    private synchronized void addUpdate(long tableId, Update update) {
        if (!overflowedTables.contains(tableId)) {
            updatesByTable.computeIfAbsent(tableId, _ -> new ArrayList<>()).add(update);
            byteCount += countBytes(update);
            if (byteCount > MAX_BYTES) {
                removeTable(tableId);
                overflowedTables.add(tableId);
            }
        }
    }

    private static long countBytes(Update update) {
        return (long) UPDATE_OVERHEAD_BYTES
                + update.oldKey().remaining()
                + update.newKey().remaining();
    }

    /** Adds the updates of another part of the batch. */
    public synchronized void addUpdates(KeyUpdates other) {
        overflowedTables.addAll(other.overflowedTables);
        other.updatesByTable.forEach((tableId, updates) -> updates.forEach(update -> addUpdate(tableId, update)));
    }

    public synchronized void removeTable(long tableId) {
        byteCount -=
                listUpdates(tableId).stream().mapToLong(KeyUpdates::countBytes).sum();
        updatesByTable.remove(tableId);
        overflowedTables.remove(tableId);
    }

    synchronized boolean isEmpty() {
        return updatesByTable.isEmpty() && overflowedTables.isEmpty();
    }

    synchronized List<Update> listUpdates(long tableId) {
        return overflowedTables.contains(tableId) ? List.of() : updatesByTable.getOrDefault(tableId, List.of());
    }

    /** Returns whether the updates of the table were discarded, because they did not fit in memory. */
    synchronized boolean hasOverflowed(long tableId) {
        return overflowedTables.contains(tableId);
    }
}
