package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** Receives the entries that a merge leaves in an index, in order, and compares each new one with its neighbours. */
final class UniquenessChecker {
    private final CellComparator comparator;
    private final DatabaseEditor.RecordConsumer duplicates;
    private final int keyFieldCount;
    private final int fieldCount;
    private final SavedKey previous;
    private final RecordReader reader = new RecordReader();
    private boolean isPreviousNew;

    /** {@code duplicates} receives each new entry that equals a neighbour in its first {@code fieldCount} fields, once or twice. */
    UniquenessChecker(KeyOrder order, int fieldCount, DatabaseEditor.RecordConsumer duplicates) {
        this.duplicates = duplicates;
        keyFieldCount = order.getFieldCount();
        this.fieldCount = fieldCount;
        comparator = new CellComparator(order);
        previous = new SavedKey(order);
    }

    /** Returns whether the next entry must be passed to {@link #acceptEntries}, even if its page has no change. */
    boolean needsSuccessor() {
        return isPreviousNew;
    }

    void acceptEntries(CellList entries, int fromIndex, int toIndex, boolean areNew) throws IOException {
        if (fromIndex == toIndex) {
            return;
        }
        if ((isPreviousNew || (areNew && previous.isPresent())) && isDuplicate(previous, 0, entries, fromIndex)) {
            if (isPreviousNew) {
                reportEntry(previous, 0);
            }
            if (areNew) {
                reportEntry(entries, fromIndex);
            }
        }
        for (int index = fromIndex + 1; areNew && index < toIndex; index++) {
            if (isDuplicate(entries, index - 1, entries, index)) {
                reportEntry(entries, index - 1);
                reportEntry(entries, index);
            }
        }
        previous.saveCell(entries, toIndex - 1);
        isPreviousNew = areNew;
    }

    private boolean isDuplicate(CellList left, int leftIndex, CellList right, int rightIndex) throws IOException {
        if (comparator.comparePrefixes(left, leftIndex, right, rightIndex, fieldCount) != 0) {
            return false;
        }
        right.wrapKey(rightIndex, reader, fieldCount);
        for (int field = 0; field < fieldCount; field++) {
            if (reader.isNull(field)) {
                return false;
            }
        }
        return true;
    }

    private void reportEntry(CellList entries, int index) throws IOException {
        entries.wrapKey(index, reader, keyFieldCount);
        duplicates.acceptRecord(0, reader);
    }
}
