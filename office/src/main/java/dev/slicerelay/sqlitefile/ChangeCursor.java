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
    private final CellComparator comparator;
    /** A binary heap of the unfinished runs other than {@link #currentRun}, by next key and then newest first. */
    private final RunReader[] heap;

    private int heapSize;
    private @Nullable RunReader currentRun;

    /** Merges {@code runs}, which are ordered from oldest to newest, and reports dropped changes to {@code log}. */
    ChangeCursor(ChangeLog log, List<RunReader> runs) throws IOException {
        this.log = log;
        isIndex = log.order.isIndex();
        comparator = new CellComparator(log.order);
        block = runs.getFirst().block;
        heap = new RunReader[runs.size()];
        for (int runIndex = 0; runIndex < heap.length; runIndex++) {
            RunReader run = runs.get(runIndex);
            run.sequenceNumber = runIndex;
            if (run.loadChange()) {
                heap[heapSize++] = run;
            }
        }
        for (int heapIndex = heapSize / 2 - 1; heapIndex >= 0; heapIndex--) {
            siftDown(heapIndex, heap[heapIndex]);
        }
    }

    /** Moves to the next change, and returns false at the end. */
    public boolean advanceChange() throws IOException {
        return ++index < endIndex || advanceRange();
    }

    /** Skips the directly following entries that have the first field and the delete flag of this packed one. */
    public void skipRepeatedValues() {
        if (block.isPacked) {
            long[] highKeys = block.highKeys;
            byte[] deleteFlags = block.deleteFlags;
            int next = index + 1;
            for (long highKey = highKeys[index], flag = deleteFlags[index];
                    next < endIndex && highKeys[next] == highKey && deleteFlags[next] == flag; ) {
                next++;
            }
            index = next - 1;
        }
    }

    /** Moves from the current change of a rowid table to the first one from {@code rowid} on, and returns false at the end. */
    public boolean seekRowid(long rowid) throws IOException {
        while (block.highKeys[index] < rowid) {
            if (!advanceChange()) {
                return false;
            }
        }
        return true;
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
        while (heapSize > 0 && !log.hasDroppedChanges) {
            advanceRange();
        }
    }

    /** Selects the run with the least key, and as many of its changes as precede those of all other runs. */
    private boolean advanceRange() throws IOException {
        RunReader run = currentRun;
        if (run == null || !run.loadChange()) {
            if (heapSize == 0) {
                index = endIndex;
                return false;
            }
            run = heap[0];
            siftDown(0, heap[--heapSize]);
        } else if (heapSize > 0 && isBefore(heap[0], run)) {
            RunReader previous = run;
            run = heap[0];
            siftDown(0, previous);
        }
        currentRun = run;
        block = run.block;
        index = run.index;
        endIndex = findRangeEnd();
        run.index = endIndex;
        return true;
    }

    /** Also drops the changes of older runs that have the current key. */
    private int findRangeEnd() throws IOException {
        while (heapSize > 0) {
            RunReader next = heap[0];
            int found = comparator.searchCells(
                    block, index, block.count, next.block, next.index, block.order.getFieldCount());
            if (found != index) {
                return found < 0 ? ~found : found;
            }
            log.hasDroppedChanges = true;
            next.index++;
            siftDown(0, next.loadChange() ? next : heap[--heapSize]);
        }
        return block.count;
    }

    private void siftDown(int startIndex, RunReader run) throws IOException {
        int parent = startIndex;
        for (int child = 2 * parent + 1; child < heapSize; child = 2 * parent + 1) {
            if (child + 1 < heapSize && isBefore(heap[child + 1], heap[child])) {
                child++;
            }
            if (isBefore(run, heap[child])) {
                break;
            }
            heap[parent] = heap[child];
            parent = child;
        }
        heap[parent] = run;
    }

    private boolean isBefore(RunReader left, RunReader right) throws IOException {
        int result = comparator.compareKeys(left.block, left.index, right.block, right.index);
        return result < 0 || (result == 0 && left.sequenceNumber > right.sequenceNumber);
    }
}
