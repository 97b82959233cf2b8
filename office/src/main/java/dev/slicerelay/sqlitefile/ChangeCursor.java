package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes in strictly ascending key order, merged from sorted runs. It starts before the first change. */
public final class ChangeCursor {
    /** The current change is at {@link #index}, and those up to {@link #endIndex} follow it directly. */
    ChangeBlock block;

    int index;
    int endIndex;

    private final ChangeLog log;
    private final boolean isIndex;
    /** Whether the changes are entries whose first field ascends. */
    private final boolean isAscending;

    private final CellComparator comparator;
    private final RunReader[] runs;
    /** The indexes of the unfinished runs other than {@link #currentRun}, in descending order of their next keys, which are distinct. */
    private final int[] queue;

    private int queueSize;
    private @Nullable RunReader currentRun;

    /** Merges {@code runs}, which are ordered from oldest to newest, and reports dropped changes to {@code log}. */
    ChangeCursor(ChangeLog log, List<RunReader> runs) throws IOException {
        this.log = log;
        isIndex = log.order.isIndex();
        isAscending = isIndex && !log.order.isDescending(0);
        comparator = new CellComparator(log.order);
        block = runs.getFirst().block;
        this.runs = runs.toArray(new RunReader[0]);
        queue = new int[runs.size()];
        for (int runIndex = 0; runIndex < queue.length; runIndex++) {
            runs.get(runIndex).sequenceNumber = runIndex;
            enqueueRun(runs.get(runIndex));
        }
    }

    /** Moves to the next change, and returns false at the end. */
    public boolean advanceChange() throws IOException {
        return ++index < endIndex || advanceRange();
    }

    /** May skip directly following entries that have the delete flag of this one, and the same first {@code fieldCount} values. */
    public void skipRepeatedValues(int fieldCount) throws IOException {
        long[] highKeys = block.highKeys;
        byte[] deleteFlags = block.deleteFlags;
        long highKey = highKeys[index];
        int next = index + 1;
        if (next == endIndex || highKeys[next] != highKey || !log.order.hasBinaryPrefix(fieldCount)) {
            return;
        }
        boolean isHighKeySufficient = (fieldCount == 1 && block.isPacked) || hasCurrentPrefix(endIndex - 1, fieldCount);
        int flag = deleteFlags[index];
        while (next < endIndex
                && highKeys[next] == highKey
                && deleteFlags[next] == flag
                && (isHighKeySufficient || hasCurrentPrefix(next, fieldCount))) {
            next++;
        }
        index = next - 1;
    }

    private boolean hasCurrentPrefix(int otherIndex, int fieldCount) throws IOException {
        return comparator.comparePrefixes(block, index, block, otherIndex, fieldCount) == 0;
    }

    /**
     * Moves to the next change with {@code isDelete} whose first field is not the integer {@code value}, and returns true, if that is the
     * next such change of the current range and starts with an integer. Otherwise it may move to an earlier change.
     */
    public boolean tryAdvanceInteger(long value, boolean isDelete) {
        long[] highKeys = block.highKeys;
        byte[] deleteFlags = block.deleteFlags;
        long skippedKey = value << 1;
        int next = index + 1;
        if (!isAscending || skippedKey >> 1 != value || !KeyOrder.isInteger(skippedKey)) {
            return false;
        }
        while (next < endIndex && (highKeys[next] == skippedKey || (deleteFlags[next] != 0) != isDelete)) {
            next++;
        }
        boolean isFound = next < endIndex && KeyOrder.isInteger(highKeys[next]);
        index = isFound ? next : next - 1;
        return isFound;
    }

    /** Follows a successful {@link #tryAdvanceInteger}. */
    public long getFirstInteger() {
        return block.highKeys[index] >> 1;
    }

    public boolean isDelete() {
        return block.deleteFlags[index] != 0;
    }

    /** Returns the rowid of a row, or the second field of an integer entry. */
    public long getRowid() {
        return isIndex ? readEntryField(1) : block.highKeys[index];
    }

    /** Returns whether the change is an index entry that consists of two integers. */
    public boolean isIntegerEntry() {
        return block.isPacked ? block.highKeys[index] >= 0 : hasIntegerCell();
    }

    private boolean hasIntegerCell() {
        byte[] bytes = block.bytes;
        int offset = block.getCellOffset(index);
        return isIndex
                && bytes[offset] > 0
                && bytes[offset + 1] == 3
                && SerialTypes.isInteger(bytes[offset + 2])
                && SerialTypes.isInteger(bytes[offset + 3]);
    }

    /** Returns the first field of an integer entry. */
    public long getIntegerValue() {
        return block.isPacked ? block.highKeys[index] >> 1 : readEntryField(0);
    }

    private long readEntryField(int fieldIndex) {
        block.encodeCells();
        byte[] bytes = block.bytes;
        int typesOffset = block.getCellOffset(index) + 2;
        int valueOffset = typesOffset + 2 + fieldIndex * SerialTypes.getSize(bytes[typesOffset]);
        return SerialTypes.readInteger(bytes, valueOffset, bytes[typesOffset + fieldIndex]);
    }

    /** Returns the array that holds the change's record until the cursor advances. */
    public byte[] getBytes() {
        block.encodeCells();
        return block.bytes;
    }

    public int getOffset() {
        block.encodeCells();
        return block.getPayloadOffset(index);
    }

    /** Returns the length of the record, which is 0 for the delete of a row. */
    public int getLength() {
        block.encodeCells();
        return block.getPayloadSize(index);
    }

    /** Advances until a change has been dropped or at most one run remains. */
    void skipToDroppedChange() throws IOException {
        while (queueSize > 0 && !log.hasDroppedChanges) {
            advanceRange();
        }
    }

    /** Selects the run with the least key, and as many of its changes as precede those of all other runs. */
    private boolean advanceRange() throws IOException {
        if (currentRun != null) {
            enqueueRun(currentRun);
        }
        if (queueSize == 0) {
            index = endIndex;
            return false;
        }
        RunReader run = runs[queue[--queueSize]];
        currentRun = run;
        block = run.block;
        index = run.index;
        endIndex = block.count;
        if (queueSize > 0) {
            RunReader next = runs[queue[queueSize - 1]];
            int found = comparator.searchCells(
                    block, index + 1, endIndex, next.block, next.index, block.order.getFieldCount());
            endIndex = found < 0 ? ~found : found;
        }
        run.index = endIndex;
        return true;
    }

    /** Does nothing at the end of the run. Of two runs with the same next key, the older one drops that change. */
    private void enqueueRun(RunReader addedRun) throws IOException {
        for (RunReader run = addedRun; run.loadChange(); run.index++) {
            run.highKey = run.block.highKeys[run.index];
            int found = searchQueue(run);
            if (found < 0) {
                for (int slot = queueSize++; slot > ~found; slot--) {
                    queue[slot] = queue[slot - 1];
                }
                queue[~found] = run.sequenceNumber;
                return;
            }
            log.hasDroppedChanges = true;
            int olderNumber = Math.min(queue[found], run.sequenceNumber);
            queue[found] = Math.max(queue[found], run.sequenceNumber);
            run = runs[olderNumber];
        }
    }

    /** Returns the index of the run with the same next key, or the complement of the insertion point. */
    private int searchQueue(RunReader run) throws IOException {
        int low = 0;
        for (int high = queueSize; low < high; ) {
            int middle = (low + high) >>> 1;
            RunReader other = runs[queue[middle]];
            int result = run.highKey != other.highKey
                    ? (run.highKey < other.highKey ? -1 : 1)
                    : comparator.compareKeys(run.block, run.index, other.block, other.index);
            if (result == 0) {
                return middle;
            } else if (result < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return ~low;
    }
}
