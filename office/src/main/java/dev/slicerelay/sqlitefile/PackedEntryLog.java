package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Changes as {@link PackedEntries}. */
final class PackedEntryLog extends ChangeLog {
    /** A first load sorts this many groups while it waits for later chunks. */
    private static final int MAX_UNSORTED_GROUP_COUNT = 16;

    /** These are newer than {@link #runs}, and older than {@link #unsortedExtents}. */
    private final List<PackedRunMerger.Run> partialRuns = new ArrayList<>();

    private long[] buffer = new long[0];
    private int count;

    PackedEntryLog(SortSpace space, KeyOrder order) {
        super(space, order);
    }

    void addEntry(long entry) throws IOException {
        if (count == buffer.length) {
            reserveEntry();
        }
        buffer[count++] = entry;
    }

    void addEntries(long[] entries, int entryCount) throws IOException {
        for (int index = 0; index < entryCount; ) {
            if (count == buffer.length) {
                reserveEntry();
            }
            int length = Math.min(entryCount - index, buffer.length - count);
            System.arraycopy(entries, index, buffer, count, length);
            count += length;
            index += length;
        }
    }

    private void reserveEntry() throws IOException {
        if (count == space.blockChangeCount) {
            writeBuffer();
        } else {
            space.enforceBudget();
            resizeBuffer(Math.min(space.blockChangeCount, 4 * count + 4));
        }
    }

    private void writeBuffer() throws IOException {
        if (count > 0) {
            if (unsortedExtents.size() == MAX_UNSORTED_GROUP_COUNT * getGroupSize()) {
                sortPartialRun();
            }
            unsortedExtents.add(space.getFile().writeEntries(buffer, 0, count));
            count = 0;
        }
    }

    private void resizeBuffer(int capacity) {
        space.addBufferedBytes((long) Long.BYTES * (capacity - buffer.length));
        buffer = Arrays.copyOf(buffer, capacity);
    }

    @Override
    void sortSpilledBlocks() throws IOException {
        sortPartialRun();
        runs.add(new SpilledRun(
                space.getFile(), order, mergePackedRuns(partialRuns).extents()));
        partialRuns.clear();
    }

    private int getGroupSize() {
        return space.maxSortEntryCount / space.blockChangeCount;
    }

    private void sortPartialRun() throws IOException {
        List<PackedRunMerger.Run> groups = new ArrayList<>();
        for (int start = 0; start < unsortedExtents.size(); start += getGroupSize()) {
            groups.add(sortGroup(
                    unsortedExtents.subList(start, Math.min(unsortedExtents.size(), start + getGroupSize()))));
        }
        unsortedExtents.clear();
        partialRuns.add(mergePackedRuns(groups));
    }

    private PackedRunMerger.Run mergePackedRuns(List<PackedRunMerger.Run> inputs) throws IOException {
        long entryCount = 0;
        for (PackedRunMerger.Run input : inputs) {
            entryCount += countEntries(input.extents());
        }
        PackedRunMerger.Run result = space.getRunMerger().mergeRuns(inputs);
        hasDroppedChanges |= countEntries(result.extents()) < entryCount;
        return result;
    }

    private static long countEntries(List<SpillFile.Extent> extents) {
        long entryCount = 0;
        for (SpillFile.Extent extent : extents) {
            entryCount += extent.changeCount();
        }
        return entryCount;
    }

    private PackedRunMerger.Run sortGroup(List<SpillFile.Extent> group) throws IOException {
        SpillFile file = space.getFile();
        long[] entries = space.radixSorter.reserveInput(group.size() * space.blockChangeCount);
        int entryCount = 0;
        for (SpillFile.Extent extent : group) {
            file.readEntries(extent, entries, entryCount);
            file.releaseExtent(extent);
            entryCount += extent.changeCount();
        }
        int keptCount = sortEntries(entries, entryCount);
        List<SpillFile.Extent> run = new ArrayList<>();
        for (int index = 0; index < keptCount; index += space.blockChangeCount) {
            run.add(file.writeEntries(entries, index, Math.min(space.blockChangeCount, keptCount - index)));
        }
        return new PackedRunMerger.Run(run, entries[0], entries[keptCount - 1]);
    }

    @Override
    void sortBuffer() {
        count = sortEntries(buffer, count);
    }

    private int sortEntries(long[] entries, int entryCount) {
        int keptCount = PackedEntries.sortEntries(entries, entryCount, space.radixSorter);
        hasDroppedChanges |= keptCount < entryCount;
        return keptCount;
    }

    @Override
    ChangeBlock readBuffer() {
        ChangeBlock block = new ChangeBlock(order);
        PackedEntries.unpackEntries(buffer, count, block);
        return block;
    }

    @Override
    void spillBuffer() throws IOException {
        writeBuffer();
        resizeBuffer(0);
    }

    @Override
    void discardChanges() {
        runs.clear();
        partialRuns.clear();
        unsortedExtents.clear();
        count = 0;
        resizeBuffer(0);
    }
}
