package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Merges runs of {@link PackedEntries} in the spill file, two at a time. */
final class PackedRunMerger {
    record Run(List<SpillFile.Extent> extents, long firstEntry, long lastEntry) {}

    private final SpillFile file;
    private final Input older;
    private final Input newer;
    private final long[] output;
    private int outputCount;

    PackedRunMerger(SpillFile file, int blockEntryCount) {
        this.file = file;
        older = new Input(blockEntryCount);
        newer = new Input(blockEntryCount);
        output = new long[blockEntryCount];
    }

    /** Consumes {@code runs}, which are ordered from oldest to newest, and keeps the newest change of each key. */
    Run mergeRuns(List<Run> runs) throws IOException {
        if (runs.size() == 1) {
            return runs.getFirst();
        }
        Run first = mergeRuns(runs.subList(0, runs.size() / 2));
        Run second = mergeRuns(runs.subList(runs.size() / 2, runs.size()));
        List<SpillFile.Extent> extents = new ArrayList<>();
        if ((first.lastEntry | 1) < second.firstEntry) {
            extents.addAll(first.extents);
            extents.addAll(second.extents);
        } else {
            older.extents.addAll(first.extents);
            newer.extents.addAll(second.extents);
            while (fillOutput()) {
                extents.add(file.writeEntries(output, 0, outputCount));
            }
        }
        return new Run(
                extents, Math.min(first.firstEntry, second.firstEntry), Math.max(first.lastEntry, second.lastEntry));
    }

    /** Returns false if both inputs have ended. */
    private boolean fillOutput() throws IOException {
        outputCount = 0;
        while (outputCount < output.length) {
            int olderCount = older.loadEntries();
            int newerCount = newer.loadEntries();
            int freeCount = output.length - outputCount;
            if (olderCount > 0 && newerCount > 0) {
                mergeEntries(Math.min(freeCount, Math.min(olderCount, newerCount)));
            } else if (olderCount + newerCount > 0) {
                Input input = olderCount > 0 ? older : newer;
                int count = Math.min(freeCount, olderCount + newerCount);
                System.arraycopy(input.entries, input.index, output, outputCount, count);
                input.index += count;
                outputCount += count;
            } else {
                break;
            }
        }
        return outputCount > 0;
    }

    /** Selects by arithmetic, since a branch on the comparison would be mispredicted half of the time. */
    private void mergeEntries(int count) {
        long[] olderEntries = older.entries;
        long[] newerEntries = newer.entries;
        int olderIndex = older.index;
        int newerIndex = newer.index;
        int endIndex = outputCount + count;
        for (int index = outputCount; index < endIndex; index++) {
            long olderEntry = olderEntries[olderIndex];
            long newerEntry = newerEntries[newerIndex];
            long keyDifference = (olderEntry | 1) - (newerEntry | 1);
            long olderMask = keyDifference >> 63;
            output[index] = newerEntry ^ ((olderEntry ^ newerEntry) & olderMask);
            // Equal keys advance both inputs.
            olderIndex += (int) ((keyDifference - 1) >>> 63);
            newerIndex += 1 + (int) olderMask;
        }
        older.index = olderIndex;
        newer.index = newerIndex;
        outputCount = endIndex;
    }

    private final class Input {
        final Deque<SpillFile.Extent> extents = new ArrayDeque<>();
        final long[] entries;
        int index;
        private int count;

        Input(int blockEntryCount) {
            entries = new long[blockEntryCount];
        }

        /** Returns the number of entries from {@link #index} on, which is 0 only at the end of the run. */
        int loadEntries() throws IOException {
            if (index == count && !extents.isEmpty()) {
                SpillFile.Extent extent = extents.removeFirst();
                file.readEntries(extent, entries, 0);
                file.releaseExtent(extent);
                index = 0;
                count = extent.changeCount();
            }
            return count - index;
        }
    }
}
