package dev.slicerelay.closure;

import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.rows.KeyIndex;

/** The state before the batch of each row of one table that the batch has touched, in the order of first touch. */
final class TableChanges implements AutoCloseable {
    /** The touched rows. */
    final RowSet rows = new RowSet();

    /** See {@link ChangeSet#mayHaveReinsertedRows}. */
    boolean hasReinsertedRows;

    private final StoreResources resources;
    private final KeyIndex index;

    /** For each row, its id in the high half and its old set in the low half. */
    private SpillArray entries;

    /** The old addresses of the first {@link #getWrittenRowCount} entries. */
    private SpillArray oldAddresses;

    TableChanges(StoreResources resources, KeyIndex index) {
        this.resources = resources;
        this.index = index;
        oldAddresses = resources.createSpillArray();
        entries = resources.createSpillArray();
    }

    /** Records the row's state, unless the batch has touched the row before. */
    void recordRow(int row, long oldAddress, int oldSet) {
        if (rows.add(row)) {
            while (oldAddresses.size() < entries.size()) {
                oldAddresses.add(index.getAddress(getRow(getWrittenRowCount())));
            }
            entries.add(((long) row << 32) | oldSet);
            oldAddresses.add(oldAddress);
        }
    }

    /** As {@link #recordRow}, for a row whose address the batch will not change any more. */
    void recordSet(int row, int oldSet) {
        if (rows.add(row)) {
            entries.add(((long) row << 32) | oldSet);
        }
    }

    int size() {
        return (int) entries.size();
    }

    /** Returns the entry from which on only sets have changed. */
    int getWrittenRowCount() {
        return (int) oldAddresses.size();
    }

    int getRow(int entry) {
        return (int) (entries.get(entry) >>> 32);
    }

    int getOldSet(int entry) {
        return (int) entries.get(entry);
    }

    long getOldAddress(int entry) {
        return entry < oldAddresses.size() ? oldAddresses.get(entry) : index.getAddress(getRow(entry));
    }

    void clear() {
        rows.clear();
        hasReinsertedRows = false;
        close();
        entries = resources.createSpillArray();
        oldAddresses = resources.createSpillArray();
    }

    @Override
    public void close() {
        entries.close();
        oldAddresses.close();
    }
}
