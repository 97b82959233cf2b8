package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** Receives the entries that a merge leaves in an index, in order, and compares each new one with its neighbours. */
final class UniquenessChecker {
    private final CellComparator comparator;
    private final int rootPageNumber;
    private final int fieldCount;
    private final SavedKey previous;
    private final RecordReader reader = new RecordReader();
    private boolean isPreviousNew;

    UniquenessChecker(KeyOrder order, int rootPageNumber, int fieldCount) {
        this.rootPageNumber = rootPageNumber;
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
        if (isPreviousNew || (areNew && previous.isPresent())) {
            checkPair(previous, 0, entries, fromIndex);
        }
        for (int index = fromIndex + 1; areNew && index < toIndex; index++) {
            checkPair(entries, index - 1, entries, index);
        }
        previous.saveCell(entries, toIndex - 1);
        isPreviousNew = areNew;
    }

    private void checkPair(CellList left, int leftIndex, CellList right, int rightIndex) throws IOException {
        if (comparator.comparePrefixes(left, leftIndex, right, rightIndex, fieldCount) != 0) {
            return;
        }
        right.wrapKey(rightIndex, reader, fieldCount);
        for (int field = 0; field < fieldCount; field++) {
            if (reader.isNull(field)) {
                return;
            }
        }
        throw new DuplicateKeyException(rootPageNumber, fieldCount);
    }
}
