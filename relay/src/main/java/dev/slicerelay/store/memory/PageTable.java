package dev.slicerelay.store.memory;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Locates the pages of one checkpoint in the page file. A location is the page's frame number plus one in the high half
 * and its CRC-32C in the low half, or 0 for a page of zeros.
 *
 * @param locations by array, in the order of the manifest, and by page
 */
record PageTable(Map<PagedArray, long[]> locations) {
    static final PageTable EMPTY = new PageTable(Map.of());

    private static final int FRAMES_PER_TASK = 8192;

    static long toLocation(int frame, ByteBuffer page) {
        CRC32C checksum = new CRC32C();
        checksum.update(page);
        return ((frame + 1L) << 32) | checksum.getValue();
    }

    private static int getFrame(long location) {
        return (int) (location >>> 32) - 1;
    }

    static PageTable readFrom(ByteReader input, List<PagedArray> arrays) {
        Map<PagedArray, long[]> locations = new LinkedHashMap<>();
        for (PagedArray array : arrays) {
            long[] pages = new long[input.readLength()];
            Arrays.setAll(pages, page -> input.readFixedLong());
            locations.put(array, pages);
        }
        return new PageTable(locations);
    }

    void writeTo(ByteWriter output) {
        locations.values().forEach(pages -> {
            output.writeVarint(pages.length);
            Arrays.stream(pages).forEach(output::writeFixedLong);
        });
    }

    BitSet getUsedFrames() {
        BitSet frames = new BitSet();
        locations.values().stream()
                .flatMapToLong(Arrays::stream)
                .filter(location -> location != 0)
                .forEach(location -> frames.set(getFrame(location)));
        return frames;
    }

    /** Fills the empty arrays from the page file, which parallel tasks read in file order. */
    void loadPages(Path file) {
        List<PagedArray> arrays = List.copyOf(locations.keySet());
        List<long[]> pagesByArray = List.copyOf(locations.values());
        long[] pagesByFrame = new long[getUsedFrames().length()];
        Arrays.fill(pagesByFrame, -1);
        ParallelTasks.runTasks(arrays.size(), array -> {
            long[] pages = pagesByArray.get(array);
            arrays.get(array).reserveBytes((long) pages.length * PagedArray.PAGE_BYTES);
            for (int page = 0; page < pages.length; page++) {
                if (pages[page] != 0) {
                    pagesByFrame[getFrame(pages[page])] = ((long) array << 32) | page;
                }
            }
        });
        ParallelTasks.runTasks(Math.ceilDiv(pagesByFrame.length, FRAMES_PER_TASK), task -> {
            try (FileChannel channel = FileChannel.open(file)) {
                int frameLimit = Math.min(pagesByFrame.length, (task + 1) * FRAMES_PER_TASK);
                for (int frame = task * FRAMES_PER_TASK; frame < frameLimit; frame++) {
                    if (pagesByFrame[frame] >= 0) {
                        int array = (int) (pagesByFrame[frame] >>> 32);
                        int page = (int) pagesByFrame[frame];
                        readPage(
                                channel,
                                pagesByArray.get(array)[page],
                                arrays.get(array).getPage(page).asByteBuffer());
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read " + file, e);
            }
        });
    }

    private static void readPage(FileChannel channel, long location, ByteBuffer page) throws IOException {
        int frame = getFrame(location);
        while (page.hasRemaining()) {
            if (channel.read(page, (long) frame * PagedArray.PAGE_BYTES + page.position()) < 0) {
                throw new MalformedDataException("the page file ends before frame " + frame);
            }
        }
        if (toLocation(frame, page.flip()) != location) {
            throw new MalformedDataException("frame " + frame + " of the page file fails its checksum");
        }
    }
}
