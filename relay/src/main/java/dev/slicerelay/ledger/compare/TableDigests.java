package dev.slicerelay.ledger.compare;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.ChangeSet.Side;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.rows.RowImages;
import java.util.Arrays;

/** Each office's digest of one table: the sum of the {@link #computeTerm terms} of its rows. Not thread-safe. */
final class TableDigests {
    private final RowImages images;
    private final RowReader reader;

    /** The rows that all offices have are added only here. */
    private long commonSum;

    private long[] sumsBySlot = {};

    /** Stands for the elements of {@link #sumsBySlot} beyond its length. */
    private long laterSlotSum;

    private final long[] terms = new long[ChangeSet.BLOCK_SIZE];

    /** The offices of a list come one after another, with the same mask. */
    private long cachedMask;

    private long cachedSum;

    TableDigests(Table table, RowImages images) {
        this.images = images;
        reader = new RowReader(table.columns());
    }

    /** Returns a row's hash plus 1, so that a digest includes the row count. */
    static long computeTerm(RowReader reader, RowImages images, long address) {
        return address == RowImages.ABSENT
                ? 0
                : reader.wrap(images.readImage(address)).computeHash() + 1;
    }

    long getDigest(int slot) {
        return commonSum + (slot < sumsBySlot.length ? sumsBySlot[slot] : laterSlotSum);
    }

    long getByteCount() {
        return (long) Long.BYTES * sumsBySlot.length;
    }

    /** Applies the entries in [fromEntry, toEntry), which belong to this table. */
    void applyEntries(ChangeSet changes, int fromEntry, int toEntry) {
        for (int entry = fromEntry; entry < toEntry; ) {
            int block = entry / ChangeSet.BLOCK_SIZE;
            int end = Math.min(toEntry, (block + 1) * ChangeSet.BLOCK_SIZE);
            long entries = (-1L << entry) & (-1L >>> -end);
            applySide(changes, Side.BEFORE, block, entries);
            applySide(changes, Side.AFTER, block, entries);
            entry = end;
        }
    }

    private void applySide(ChangeSet changes, Side side, int block, long range) {
        long laterEntries = range & changes.getEntriesOfLaterOffices(side, block);
        long entries = laterEntries | (range & changes.getEntries(side, block));
        for (long remaining = entries; remaining != 0; remaining &= remaining - 1) {
            int bit = Long.numberOfTrailingZeros(remaining);
            int entry = block * ChangeSet.BLOCK_SIZE + bit;
            terms[bit] = side == Side.BEFORE
                    ? -computeTerm(reader, images, changes.getOldAddress(entry))
                    : computeTerm(reader, images, changes.getNewAddress(entry));
        }
        cachedMask = 0;
        cachedSum = 0;
        long commonEntries = range & changes.getCommonEntries(side, block);
        commonSum += sumTerms(commonEntries);
        if (entries == commonEntries) {
            return;
        }
        int oldLength = sumsBySlot.length;
        if (oldLength < changes.getSlotLimit()) {
            sumsBySlot = Arrays.copyOf(sumsBySlot, changes.getSlotLimit());
            Arrays.fill(sumsBySlot, oldLength, sumsBySlot.length, laterSlotSum);
        }
        laterSlotSum += sumTerms(laterEntries & ~commonEntries);
        changes.scanMasks(side, block, entries & ~commonEntries, (slot, mask) -> sumsBySlot[slot] += sumTerms(mask));
    }

    private long sumTerms(long mask) {
        if (mask != cachedMask) {
            long sum = 0;
            for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
                sum += terms[Long.numberOfTrailingZeros(remaining)];
            }
            cachedMask = mask;
            cachedSum = sum;
        }
        return cachedSum;
    }
}
