package dev.slicerelay.closure;

import dev.slicerelay.store.rows.RowImages;

/** Iterates over the entries of a {@link ChangeSet} that change one office's slice. Not thread-safe. */
public final class ChangeCursor {
    private static final long UNREAD = -1;

    private final ChangeSet changes;
    private final int slot;
    private int block = -1;
    private long beforeMask;
    private long afterMask;
    private int entry;

    /** Read at its first use. */
    private long packedRow;

    /** Starts at the office's first entry. */
    public ChangeCursor(ChangeSet changes, int slot) {
        this.changes = changes;
        this.slot = slot;
        moveTo(changes.mayHaveEntries(slot) ? 0 : changes.size());
    }

    /** Moves to the office's first entry from {@code minEntry} on. */
    public void moveTo(int minEntry) {
        for (entry = minEntry; entry < changes.size(); entry = (block + 1) * ChangeSet.BLOCK_SIZE) {
            if (block != entry / ChangeSet.BLOCK_SIZE) {
                block = entry / ChangeSet.BLOCK_SIZE;
                long updates = changes.getMask(ChangeSet.UPDATES, block, slot);
                beforeMask = updates | changes.getMask(ChangeSet.LOSSES, block, slot);
                afterMask = updates | changes.getMask(ChangeSet.GAINS, block, slot);
            }
            long remaining = (beforeMask | afterMask) >>> entry;
            if (remaining != 0) {
                entry += Long.numberOfTrailingZeros(remaining);
                packedRow = UNREAD;
                return;
            }
        }
        packedRow = Long.MAX_VALUE;
    }

    public void moveToNext() {
        moveTo(entry + 1);
    }

    public boolean hasEntry() {
        return entry < changes.size();
    }

    public int getEntry() {
        return entry;
    }

    /** Returns the entry's {@link ChangeSet#packRow}, or {@link Long#MAX_VALUE} after the last entry. */
    public long getPackedRow() {
        if (packedRow == UNREAD) {
            packedRow = changes.getPackedRow(entry);
        }
        return packedRow;
    }

    /** Returns the index of the entry's table in the definition of its batch. */
    public int getTable() {
        return changes.getTableIndex(getTableId());
    }

    public int getTableId() {
        return (int) (getPackedRow() >>> 32);
    }

    public int getRow() {
        return (int) getPackedRow();
    }

    /** Returns whether the office has the row before the batch. */
    public boolean hadRow() {
        return (beforeMask & (1L << entry)) != 0;
    }

    /** Returns whether the office has the row after the batch. */
    public boolean hasRow() {
        return (afterMask & (1L << entry)) != 0;
    }

    /** Returns the version in the office's slice before the batch, or {@link RowImages#ABSENT}. */
    public long getOldAddress() {
        return hadRow() ? changes.getOldAddress(entry) : RowImages.ABSENT;
    }

    /** Returns the version in the office's slice after the batch, or {@link RowImages#ABSENT}. */
    public long getNewAddress() {
        return hasRow() ? changes.getNewAddress(entry) : RowImages.ABSENT;
    }
}
