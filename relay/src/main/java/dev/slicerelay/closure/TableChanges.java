package dev.slicerelay.closure;

import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.SpillArray;

/** The state before the batch of each row of one table that the batch has touched, in the order of first touch. */
final class TableChanges implements AutoCloseable {
    /** The touched rows. */
    final RowSet rows = new RowSet();

    /** See {@link ChangeSet#mayHaveReinsertedRows}. */
    boolean hasReinsertedRows;

    private final StoreResources resources;
    private SpillArray entries;

    TableChanges(StoreResources resources) {
        this.resources = resources;
        entries = resources.createSpillArray();
    }

    /** Records the row's state, unless the batch has touched the row before. */
    void recordRow(int row, long oldAddress, int oldSet) {
        if (rows.add(row)) {
            entries.add(((long) row << 32) | oldSet);
            entries.add(oldAddress);
        }
    }

    int size() {
        return (int) (entries.size() / 2);
    }

    int getRow(int entry) {
        return (int) (entries.get(2L * entry) >>> 32);
    }

    int getOldSet(int entry) {
        return (int) entries.get(2L * entry);
    }

    long getOldAddress(int entry) {
        return entries.get(2L * entry + 1);
    }

    void clear() {
        rows.clear();
        hasReinsertedRows = false;
        entries.close();
        entries = resources.createSpillArray();
    }

    @Override
    public void close() {
        entries.close();
    }
}
