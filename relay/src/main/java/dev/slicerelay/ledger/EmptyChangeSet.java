package dev.slicerelay.ledger;

import dev.slicerelay.closure.ChangeSet;

/** The changes of the batch at which a ledger starts. */
final class EmptyChangeSet implements ChangeSet {
    @Override
    public int size() {
        return 0;
    }

    @Override
    public int getTable(int entry) {
        throw new IndexOutOfBoundsException(entry);
    }

    @Override
    public int getRow(int entry) {
        throw new IndexOutOfBoundsException(entry);
    }

    @Override
    public long getOldAddress(int entry) {
        throw new IndexOutOfBoundsException(entry);
    }

    @Override
    public long getNewAddress(int entry) {
        throw new IndexOutOfBoundsException(entry);
    }

    @Override
    public int getOldSet(int entry) {
        throw new IndexOutOfBoundsException(entry);
    }

    @Override
    public int getNewSet(int entry) {
        throw new IndexOutOfBoundsException(entry);
    }

    @Override
    public int[] getToggledSlots() {
        return new int[0];
    }
}
