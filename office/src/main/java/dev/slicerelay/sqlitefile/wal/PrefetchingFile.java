package dev.slicerelay.sqlitefile.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a database file for a merge, and replaces the kernel's read-ahead, which is too short for a merge or too long for its
 * scattered reads, and does not know where a b-tree ends. Not thread-safe.
 *
 * <p>The file is divided into regions. A few reads of a region cost as much as reading all of it, so the b-tree's other pages in
 * the region are then requested. While the reads are dense, so are its next pages in the file, in growing batches. If they are
 * also sequential, a {@link PageStream} reads those pages instead.
 */
public final class PrefetchingFile implements ReadAheadFile.Source {
    static final int MAX_READ_BYTES = 64 * 1024;

    private static final int REGION_BYTES = 256 * 1024;

    /** Linux reads no more than this for one piece of advice on a common device. */
    private static final int MAX_REQUEST_BYTES = 1024 * 1024;

    /** A disk transfers this much in about the time of another request. */
    private static final int MAX_GAP_BYTES = 128 * 1024;

    private static final int PREFETCH_READ_COUNT = 2;
    private static final int DENSE_READ_COUNT = 3;

    /** Dropping a shorter range from the page cache is not worth a call. */
    private static final int MIN_EVICTED_BYTES = 64 * 1024;

    private final NativeFile file;
    private final IoBudget budget;
    private final ByteBuffer buffer;
    private final BitSet requestedPages = new BitSet();
    private List<BitSet> groups = List.of();
    private int[] denseRegionCounts = new int[0];
    private byte[] readCounts = new byte[0];
    private int pageSize;
    private final IoThread streamThread;
    private @Nullable PageStream stream;
    private DiskSpeed speed = new DiskSpeed();

    public PrefetchingFile(NativeFile file, IoBudget budget) {
        this.file = file;
        this.budget = budget;
        streamThread = new IoThread("page-read", budget);
        buffer = ByteBuffer.allocateDirect(MAX_READ_BYTES);
        file.adviseRange(0, 0, NativeFile.Advice.RANDOM);
    }

    NativeFile getFile() {
        return file;
    }

    boolean isDiskSlow() {
        return speed.isSlow();
    }

    IoBudget getBudget() {
        return budget;
    }

    /** Starts another merge, before which the page cache may have dropped any page. */
    void declareGroups(List<BitSet> pageGroups, int newPageSize) {
        closeStream();
        groups = new ArrayList<>(pageGroups);
        pageSize = newPageSize;
        denseRegionCounts = new int[groups.size()];
        readCounts = new byte[0];
        requestedPages.clear();
    }

    /** Adds a group of pages that the merge has written, or replaces what was read of it. */
    void declareWrittenGroup(BitSet pages) {
        if (stream != null && isSameGroup(stream.pages, pages)) {
            closeStream();
        }
        if (!groups.isEmpty() && !isSameGroup(groups.getLast(), pages)) {
            groups.add(pages);
            denseRegionCounts = Arrays.copyOf(denseRegionCounts, groups.size());
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSameGroup(BitSet left, BitSet right) {
        return left == right;
    }

    private void closeStream() {
        if (stream != null) {
            stream.close();
            stream = null;
        }
    }

    /** Returns false unless the page is among those that follow the latest sequential reads. */
    boolean tryReadStreamedPage(int pageNumber, byte[] target) throws IOException {
        return stream != null && stream.tryReadPage(pageNumber, target);
    }

    /** As {@link #tryReadStreamedPage}, for a page of the written {@code group}. Another group may have gained its number from an application. */
    boolean tryReadWrittenPage(BitSet group, int pageNumber, byte[] target) throws IOException {
        return stream != null && isSameGroup(stream.pages, group) && stream.tryReadPage(pageNumber, target);
    }

    public void endMerge() {
        budget.releaseBudget();
        speed = new DiskSpeed();
        declareGroups(List.of(), pageSize);
    }

    @Override
    public int readBytes(long offset, byte[] target, int targetIndex, int maxLength) throws IOException {
        for (int group = 0; group < groups.size(); group++) {
            int pageNumber = (int) (offset / pageSize) + 1;
            if (groups.get(group).get(pageNumber)) {
                recordRead(group, pageNumber, maxLength > pageSize);
                break;
            }
        }
        int count = file.readBytes(offset, buffer, maxLength);
        buffer.get(0, target, targetIndex, count);
        return count;
    }

    private void recordRead(int group, int pageNumber, boolean isSequential) throws IOException {
        int regionLength = REGION_BYTES / pageSize;
        int region = (pageNumber - 1) / regionLength;
        int regionEnd = (int) Math.min((region + 1L) * regionLength + 1, Integer.MAX_VALUE);
        if (region >= readCounts.length) {
            readCounts = Arrays.copyOf(readCounts, 2 * region + 1);
        }
        if (readCounts[region] < Byte.MAX_VALUE) {
            readCounts[region]++;
        }
        BitSet pages = groups.get(group);
        if (readCounts[region] >= PREFETCH_READ_COUNT && !requestedPages.get(pageNumber)) {
            requestMissingPages(pages, region * regionLength + 1, regionEnd);
        }
        if (readCounts[region] == DENSE_READ_COUNT && isSequential && !speed.isSlow()) {
            closeStream();
            stream = new PageStream(file, streamThread, budget, speed, pageSize, pages, regionEnd);
        } else if (readCounts[region] == DENSE_READ_COUNT) {
            int batchLength =
                    (int) Math.min((long) ++denseRegionCounts[group] * regionLength, budget.getByteCount() / pageSize);
            int lastNeededPage = skipPages(pages, regionEnd, Math.max(regionLength, batchLength / 4)) - 1;
            if (lastNeededPage >= regionEnd && !requestedPages.get(lastNeededPage)) {
                requestMissingPages(pages, regionEnd, skipPages(pages, regionEnd, batchLength));
            }
        }
    }

    /** Returns the page after the first {@code count} of {@code pages} from {@code start} on, or after the last one. */
    private static int skipPages(BitSet pages, int start, int count) {
        int end = start;
        for (int remaining = count, next = pages.nextSetBit(end);
                remaining > 0 && next >= 0;
                next = pages.nextSetBit(end)) {
            end = (int) Math.min(pages.nextClearBit(next), (long) next + remaining);
            remaining -= end - next;
        }
        return end;
    }

    private void requestMissingPages(BitSet pages, int start, int end) {
        BitSet missingPages = pages.get(start, end);
        missingPages.andNot(requestedPages.get(start, end));
        requestPages(missingPages, start, pageSize);
        requestedPages.set(start, end);
    }

    /** Starts to read the first {@code count} of {@code pages} from {@code start} on, and returns the page after them. */
    int requestNextPages(BitSet pages, int start, int count, int pageBytes) {
        int end = skipPages(pages, start, count);
        requestPages(pages.get(start, end), start, pageBytes);
        return end;
    }

    /** Starts to read page {@code firstPageNumber + i} for each bit {@code i} of {@code pages}. */
    private void requestPages(BitSet pages, int firstPageNumber, int pageBytes) {
        for (int start = pages.nextSetBit(0); start >= 0; ) {
            int limit = (int) Math.min((long) start + MAX_REQUEST_BYTES / pageBytes, Integer.MAX_VALUE);
            int end = findRequestEnd(pages, start, limit, pageBytes);
            file.adviseRange(
                    (firstPageNumber + start - 1L) * pageBytes,
                    (long) (end - start) * pageBytes,
                    NativeFile.Advice.WILL_NEED);
            start = pages.nextSetBit(end);
        }
    }

    /** Returns the end, at most {@code limit}, of a request for {@code start} and the following {@code pages} up to a long gap. */
    static int findRequestEnd(BitSet pages, int start, int limit, int pageBytes) {
        int end = start;
        for (int next = start;
                next >= 0 && next < limit && next - end <= MAX_GAP_BYTES / pageBytes;
                next = pages.nextSetBit(end)) {
            end = next + pages.get(next, limit).nextClearBit(0);
        }
        return end;
    }

    /** Drops {@code pages} from the page cache. */
    public void evictPages(BitSet pages, int pageBytes) {
        for (int start = pages.nextSetBit(0); start >= 0; ) {
            int end = pages.nextClearBit(start);
            long length = (long) (end - start) * pageBytes;
            if (length >= MIN_EVICTED_BYTES) {
                file.adviseRange((start - 1L) * pageBytes, length, NativeFile.Advice.DONT_NEED);
            }
            start = pages.nextSetBit(end);
        }
    }
}
