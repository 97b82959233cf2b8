package dev.slicerelay.sqlitefile.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Reads a database file for a merge, and replaces the kernel's read-ahead, which is too short for a merge or too long for its
 * scattered reads. The file is divided into regions. A few reads of a region cost as much as reading all of it, so the whole
 * region is then requested. While the reads cover consecutive regions, the next ones are requested too.
 */
public final class PrefetchingFile implements ReadAheadFile.Source {
    static final int MAX_READ_BYTES = 64 * 1024;

    private static final int REGION_SHIFT = 20;
    /** A disk transfers a region in the time of about this many requests. */
    private static final int PREFETCH_READ_COUNT = 4;

    private static final int DENSE_READ_COUNT = 8;
    private static final int MAX_AHEAD_COUNT = 4;

    /** Dropping a shorter range from the page cache is not worth a call. */
    private static final int MIN_EVICTED_BYTES = 64 * 1024;

    private final NativeFile file;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_READ_BYTES);
    private final BitSet requestedRegions = new BitSet();
    private byte[] readCounts = new byte[0];

    public PrefetchingFile(NativeFile file) {
        this.file = file;
        file.adviseRange(0, 0, NativeFile.Advice.RANDOM);
    }

    NativeFile getFile() {
        return file;
    }

    /** Starts another merge, before which the page cache may have dropped any region. */
    public void forgetReads() {
        requestedRegions.clear();
        readCounts = new byte[0];
    }

    @Override
    public int readBytes(long offset, byte[] target, int targetIndex, int maxLength) throws IOException {
        recordRead((int) (offset >> REGION_SHIFT));
        int count = file.readBytes(offset, buffer, maxLength);
        buffer.get(0, target, targetIndex, count);
        return count;
    }

    /** Drops {@code pages} from the page cache. */
    public void evictPages(BitSet pages, int pageSize) {
        for (int start = pages.nextSetBit(0); start >= 0; ) {
            int end = pages.nextClearBit(start);
            long length = (long) (end - start) * pageSize;
            if (length >= MIN_EVICTED_BYTES) {
                file.adviseRange((start - 1L) * pageSize, length, NativeFile.Advice.DONT_NEED);
            }
            start = pages.nextSetBit(end);
        }
    }

    private void recordRead(int region) {
        if (region >= readCounts.length) {
            readCounts = Arrays.copyOf(readCounts, 2 * region + 1);
        }
        if (readCounts[region] == DENSE_READ_COUNT) {
            return;
        }
        int readCount = ++readCounts[region];
        if (readCount == PREFETCH_READ_COUNT) {
            requestRegion(region);
        } else if (readCount == DENSE_READ_COUNT) {
            for (int distance = 1;
                    distance <= Math.min(region, MAX_AHEAD_COUNT) && readCounts[region - distance] == DENSE_READ_COUNT;
                    distance++) {
                requestRegion(region + distance);
            }
        }
    }

    private void requestRegion(int region) {
        if (!requestedRegions.get(region)) {
            requestedRegions.set(region);
            file.adviseRange((long) region << REGION_SHIFT, 1 << REGION_SHIFT, NativeFile.Advice.WILL_NEED);
        }
    }
}
