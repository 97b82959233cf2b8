package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of one sorter in one representation. From oldest to newest, they are in sorted runs,
 * in unsorted blocks in the spill file, and in a buffer.
 */
abstract class ChangeLog {
    /** Bounds the memory of a cursor, which holds one block of each run. */
    private static final int MAX_RUN_COUNT = 16;

    final SortSpace space;
    final KeyOrder order;
    final List<RunReader.Factory> runs = new ArrayList<>();
    final List<SpillFile.Extent> unsortedExtents = new ArrayList<>();
    boolean hasDroppedChanges;

    ChangeLog(SortSpace space, KeyOrder order) {
        this.space = space;
        this.order = order;
    }

    /** Turns the unsorted blocks into runs. */
    abstract void sortSpilledBlocks() throws IOException;

    abstract void sortBuffer() throws IOException;

    /** Returns the sorted buffer. A later {@link #spillBuffer} does not modify the result. */
    abstract ChangeBlock readBuffer();

    /** Writes the buffer to the spill file and releases its memory. */
    abstract void spillBuffer() throws IOException;

    abstract void discardChanges();

    final void sortChanges() throws IOException {
        if (!unsortedExtents.isEmpty()) {
            spillBuffer();
            sortSpilledBlocks();
        }
        sortBuffer();
        mergeRuns(MAX_RUN_COUNT);
    }

    /** Leaves at most {@code maxRunCount} runs. */
    final void mergeRuns(int maxRunCount) throws IOException {
        // Only adjacent runs are merged, so that their order still decides among equal keys.
        for (int start = 0; runs.size() > maxRunCount; start = start + 2 < runs.size() ? start + 1 : 0) {
            int groupSize = Math.min(MAX_RUN_COUNT, runs.size() - maxRunCount + 1);
            List<RunReader.Factory> group = runs.subList(start, Math.min(runs.size(), start + groupSize));
            ChangeCursor cursor = new ChangeCursor(
                    this, group.stream().map(RunReader.Factory::openLastReader).toList());
            RunWriter writer = new RunWriter(space, order);
            while (cursor.advanceChange()) {
                writer.copyChange(cursor.block, cursor.index);
            }
            group.clear();
            runs.add(start, writer.finishRun());
        }
    }

    /** Returns the runs from oldest to newest. Requires {@link #sortChanges}. */
    final List<RunReader> openRuns(boolean readsRecords) {
        List<RunReader> readers = openReaders(runs, readsRecords);
        readers.add(new RunReader(readBuffer()));
        return readers;
    }

    private static List<RunReader> openReaders(List<RunReader.Factory> group, boolean readsRecords) {
        List<RunReader> readers = new ArrayList<>();
        for (RunReader.Factory run : group) {
            readers.add(run.openReader(readsRecords));
        }
        return readers;
    }
}
