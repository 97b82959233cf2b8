package dev.slicerelay.store.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An unbounded off-heap array of ints that start as zeros, compressed in pages of 256. It is small if neighbors have similar values,
 * as the parents and office sets of rows that were stored together have.
 *
 * <p>An element of a <em>packed</em> page is a linear function of its index plus a code of a fixed bit width. The highest codes select
 * exceptions instead. The write of a value that has no code <em>expands</em> the page to plain ints, and {@link PackedHeap#packPages} packs it again
 * later. A page that does not compress stays plain.
 *
 * <p>Several threads may write distinct elements below a {@link #reserveLength reserved} length, and read the others meanwhile.
 */
public final class PackedArray {
    public static final int PAGE_SHIFT = 8;
    public static final int PAGE_LENGTH = 1 << PAGE_SHIFT;

    static final int SLOPE_SHIFT = 8;

    private static final int CACHE_LINE_BYTES = 64;

    /** The width of a plain page. */
    private static final int PLAIN = Integer.SIZE;

    // The fields of a descriptor, whose high half is the page's block.
    private static final int WIDTH_MASK = 63;
    private static final int AWAITS_PACKING = 64;
    private static final int EXCEPTION_SHIFT = 8;

    /** For each page its descriptor, and its slope and base. An expansion changes only the descriptor, in one store. */
    private final PagedArray directory;

    private final PackedHeap heap;

    /** The expanded pages from {@link #firstExpandedIndex} on, oldest first. */
    private final IntArrayList expandedPages = new IntArrayList(0);

    private int firstExpandedIndex;
    private boolean isPackingEnabled = true;

    PackedArray(PagedArray directory, PackedHeap heap) {
        this.directory = directory;
        this.heap = heap;
    }

    PagedArray getDirectory() {
        return directory;
    }

    static int computeUnitCount(int width, int exceptionCount) {
        return width + Math.ceilDiv(exceptionCount * Integer.BYTES, PackedHeap.UNIT_BYTES);
    }

    /** Returns the memory of a page with {@code values}, which are {@link #PAGE_LENGTH}. */
    public static int computePageBytes(int[] values) {
        PageEncoder.Encoding encoding = new PageEncoder().chooseEncoding(values);
        return 2 * Long.BYTES + (encoding == null ? PLAIN : encoding.getUnitCount()) * PackedHeap.UNIT_BYTES;
    }

    private long getDescriptor(int page) {
        return directory.getLong(2L * page);
    }

    private static int getWidth(long descriptor) {
        return (int) descriptor & WIDTH_MASK;
    }

    private static int getExceptionCount(long descriptor) {
        return (int) descriptor >>> EXCEPTION_SHIFT;
    }

    private static int getBlock(long descriptor) {
        return (int) (descriptor >>> 32);
    }

    private static int getUnitCount(long descriptor) {
        return computeUnitCount(getWidth(descriptor), getExceptionCount(descriptor));
    }

    public int getInt(int index) {
        int page = index >> PAGE_SHIFT;
        int element = index & (PAGE_LENGTH - 1);
        long descriptor = getDescriptor(page);
        int width = getWidth(descriptor);
        long blockOffset = PackedHeap.toOffset(getBlock(descriptor));
        if (width == PLAIN) {
            return heap.bytes.getInt(blockOffset / Integer.BYTES + element);
        }
        long line = directory.getLong(2L * page + 1);
        if (width == 0) {
            return evaluateLine(line, element);
        }
        ByteBuffer chunk = heap.bytes.getChunk(blockOffset);
        return decodeElement(chunk, PagedArray.toChunkOffset(chunk, blockOffset), descriptor, line, element);
    }

    private static int evaluateLine(long line, int element) {
        return (int) line + (((int) (line >> 32) * element) >> SLOPE_SHIFT);
    }

    private static int decodeElement(ByteBuffer chunk, int offset, long descriptor, long line, int element) {
        int width = getWidth(descriptor);
        int bit = element * width;
        int code = (int) (chunk.getLong(offset + (bit >>> 3)) >>> (bit & 7)) & ((1 << width) - 1);
        int exception = code - ((1 << width) - getExceptionCount(descriptor));
        return exception < 0
                ? evaluateLine(line, element) + code
                : chunk.getInt(offset + width * PackedHeap.UNIT_BYTES + exception * Integer.BYTES);
    }

    /** Copies {@code count} ints from {@code fromIndex} to the start of {@code target}. */
    public void copyInts(int fromIndex, int count, int[] target) {
        for (int copiedCount = 0; copiedCount < count; ) {
            int first = (fromIndex + copiedCount) & (PAGE_LENGTH - 1);
            int length = Math.min(count - copiedCount, PAGE_LENGTH - first);
            decodePage((fromIndex + copiedCount) >> PAGE_SHIFT, first, first + length, target, copiedCount - first);
            copiedCount += length;
        }
    }

    /** Writes each element in [first, end) of the page to {@code target} at {@code shift} plus its index. */
    private void decodePage(int page, int first, int end, int[] target, int shift) {
        long descriptor = getDescriptor(page);
        long line = directory.getLong(2L * page + 1);
        long blockOffset = PackedHeap.toOffset(getBlock(descriptor));
        if (getWidth(descriptor) == PLAIN) {
            ByteBuffer chunk = heap.bytes.getChunk(blockOffset);
            chunk.asIntBuffer()
                    .get(
                            PagedArray.toChunkOffset(chunk, blockOffset) / Integer.BYTES + first,
                            target,
                            shift + first,
                            end - first);
        } else if (getWidth(descriptor) == 0) {
            for (int element = first; element < end; element++) {
                target[shift + element] = evaluateLine(line, element);
            }
        } else {
            ByteBuffer chunk = heap.bytes.getChunk(blockOffset);
            int offset = PagedArray.toChunkOffset(chunk, blockOffset);
            int width = getWidth(descriptor);
            int mask = (1 << width) - 1;
            int maxCode = 0;
            for (int element = first, bit = first * width; element < end; element++, bit += width) {
                int code = (int) (chunk.getLong(offset + (bit >>> 3)) >>> (bit & 7)) & mask;
                maxCode = Math.max(maxCode, code);
                target[shift + element] = evaluateLine(line, element) + code;
            }
            // Exceptions are rare, and their branch would slow the loop above.
            for (int element = first; maxCode > mask - getExceptionCount(descriptor) && element < end; element++) {
                if (target[shift + element] - evaluateLine(line, element) > mask - getExceptionCount(descriptor)) {
                    target[shift + element] = decodeElement(chunk, offset, descriptor, line, element);
                }
            }
        }
    }

    /** Loads the cache line that describes the page of {@code index}, and returns a value that depends on it. */
    int prefetchPage(int index) {
        return (int) getDescriptor(index >> PAGE_SHIFT);
    }

    /** Loads the code or the plain int of an element, and returns a value that depends on it. */
    int prefetchElement(int index) {
        long descriptor = getDescriptor(index >> PAGE_SHIFT);
        return heap.bytes.getInt(PackedHeap.toOffset(getBlock(descriptor)) / Integer.BYTES
                + (((index & (PAGE_LENGTH - 1)) * getWidth(descriptor)) >>> 5));
    }

    /** Loads the codes of {@code pageCount} pages, and returns a value that depends on them. */
    public int prefetchCodes(int firstPage, int pageCount) {
        int sum = 0;
        for (int page = firstPage; page < firstPage + pageCount; page++) {
            long descriptor = getDescriptor(page);
            long firstInt = PackedHeap.toOffset(getBlock(descriptor)) / Integer.BYTES;
            for (int offset = 0; offset < getWidth(descriptor) * PackedHeap.UNIT_BYTES; offset += CACHE_LINE_BYTES) {
                sum += heap.bytes.getInt(firstInt + offset / Integer.BYTES);
            }
        }
        return sum;
    }

    /** Returns true only if all elements of the page are equal. */
    public boolean isConstantPage(int page) {
        return getWidth(getDescriptor(page)) == 0 && directory.getLong(2L * page + 1) >> 32 == 0;
    }

    /** Returns false only if every element of the page is below {@code limit}, and is neither {@code first} nor {@code second}. */
    public boolean mayContainValue(int page, int first, int second, int limit) {
        long descriptor = getDescriptor(page);
        long line = directory.getLong(2L * page + 1);
        int width = getWidth(descriptor);
        int base = (int) line;
        if (width == PLAIN || line >> 32 != 0 || base + (1L << width) > limit) {
            return true;
        }
        if (width == 0) {
            return base == first || base == second;
        }
        long blockOffset = PackedHeap.toOffset(getBlock(descriptor));
        ByteBuffer chunk = heap.bytes.getChunk(blockOffset);
        int offset = PagedArray.toChunkOffset(chunk, blockOffset);
        for (int exception = 0; exception < getExceptionCount(descriptor); exception++) {
            int value = chunk.getInt(offset + width * PackedHeap.UNIT_BYTES + exception * Integer.BYTES);
            if (value >= limit || value == first || value == second) {
                return true;
            }
        }
        return mayContainCode(chunk, offset, width, first - base)
                || mayContainCode(chunk, offset, width, second - base);
    }

    /** Tests as many codes at once as one unaligned read has: subtracting 1 from each borrows exactly if one is 0. */
    private static boolean mayContainCode(ByteBuffer chunk, int offset, int width, int code) {
        if (code >>> width != 0) {
            return false;
        }
        int stepBits = (Long.SIZE - 7) / width * width;
        long ones = ((1L << stepBits) - 1) / ((1L << width) - 1);
        long pattern = ones * code;
        long borrows = 0;
        int lastBit = PAGE_LENGTH * width - stepBits;
        for (int start = 0; start < lastBit + stepBits; start += stepBits) {
            int bit = Math.min(start, lastBit);
            long differences = (chunk.getLong(offset + (bit >>> 3)) >>> (bit & 7)) ^ pattern;
            borrows |= (differences - ones) & ~differences;
        }
        return (borrows & (ones << (width - 1))) != 0;
    }

    public void setInt(int index, int value) {
        int page = index >> PAGE_SHIFT;
        int element = index & (PAGE_LENGTH - 1);
        long descriptor = getDescriptor(page);
        if (getWidth(descriptor) != PLAIN) {
            synchronized (heap.getPageLock(page)) {
                descriptor = getDescriptor(page);
                if (getWidth(descriptor) != PLAIN) {
                    if (trySetCode(page, descriptor, element, value)) {
                        return;
                    }
                    descriptor = expandPage(page, descriptor);
                }
            }
        }
        heap.bytes.setInt(PackedHeap.toOffset(getBlock(descriptor)) / Integer.BYTES + element, value);
    }

    /**
     * As {@link #setInt} for each of {@code values}. It packs a whole page of zeros at once, which no other thread may be
     * reading.
     */
    public void setInts(int fromIndex, int[] values) {
        int count = values.length;
        PageEncoder encoder = new PageEncoder();
        int[] pageValues = new int[PAGE_LENGTH];
        for (int start = 0; start < count; ) {
            int page = (fromIndex + start) >> PAGE_SHIFT;
            int length = Math.min(count - start, PAGE_LENGTH - ((fromIndex + start) & (PAGE_LENGTH - 1)));
            if (length == PAGE_LENGTH && isZeroPage(page)) {
                System.arraycopy(values, start, pageValues, 0, PAGE_LENGTH);
                storePage(page, pageValues, encoder.chooseEncoding(pageValues));
            } else {
                for (int index = start; index < start + length; index++) {
                    setInt(fromIndex + index, values[index]);
                }
            }
            start += length;
        }
    }

    private boolean isZeroPage(int page) {
        return getDescriptor(page) == 0 && directory.getLong(2L * page + 1) == 0;
    }

    /** Returns false if the packed page has no code for {@code value}. A concurrent reader of another element sees its bits unchanged. */
    private boolean trySetCode(int page, long descriptor, int element, int value) {
        int width = getWidth(descriptor);
        int firstExceptionCode = (1 << width) - getExceptionCount(descriptor);
        long firstInt = PackedHeap.toOffset(getBlock(descriptor)) / Integer.BYTES;
        int code = value - evaluateLine(directory.getLong(2L * page + 1), element);
        if (code < 0 || code >= firstExceptionCode) {
            long exceptionInt = firstInt + (long) width * PackedHeap.UNIT_BYTES / Integer.BYTES;
            for (code = firstExceptionCode; code < 1 << width && heap.bytes.getInt(exceptionInt) != value; code++) {
                exceptionInt++;
            }
            if (code == 1 << width) {
                return false;
            }
        }
        int bit = element * width;
        long bits = (long) code << (bit & 31);
        long word = firstInt + (bit >>> 5);
        for (long mask = ((1L << width) - 1) << (bit & 31);
                mask != 0;
                mask >>>= Integer.SIZE, bits >>>= Integer.SIZE, word++) {
            int oldWord = heap.bytes.getInt(word);
            if ((oldWord & (int) mask) != (int) bits) {
                heap.bytes.setInt(word, (oldWord & ~(int) mask) | (int) bits);
            }
        }
        return true;
    }

    private synchronized long expandPage(int page, long packed) {
        int[] values = new int[PAGE_LENGTH];
        decodePage(page, 0, PAGE_LENGTH, values, 0);
        long expanded = writePlainPage(values) | (isPackingEnabled ? AWAITS_PACKING : 0);
        VarHandle.releaseFence();
        directory.setLong(2L * page, expanded);
        if (isPackingEnabled) {
            expandedPages.add(page);
        }
        heap.recordExpansion(this, getBlock(packed), getUnitCount(packed));
        return expanded;
    }

    /** Returns the descriptor of a new block. */
    private long writePlainPage(int[] values) {
        int block = heap.allocateBlock(PLAIN);
        ByteBuffer chunk = heap.bytes.editChunk(PackedHeap.toOffset(block), PAGE_LENGTH * Integer.BYTES);
        chunk.asIntBuffer().put(PagedArray.toChunkOffset(chunk, PackedHeap.toOffset(block)) / Integer.BYTES, values);
        return ((long) block << 32) | PLAIN;
    }

    /** Leaves plain the pages that are expanded from now on. It suits values that change often and are unlike their neighbors. */
    public void disablePacking() {
        isPackingEnabled = false;
    }

    /** Allows concurrent writes below {@code length}. */
    public void reserveLength(int length) {
        directory.growTo(2L * Long.BYTES * Math.ceilDiv(length, PAGE_LENGTH));
    }

    /** Returns an index from which on all elements are 0. */
    public int findLength() {
        int pageCount = countReservedPages();
        while (pageCount > 0 && isZeroPage(pageCount - 1)) {
            pageCount--;
        }
        return (int) Math.min(Integer.MAX_VALUE, (long) pageCount << PAGE_SHIFT);
    }

    private int countReservedPages() {
        return (int) (directory.getReservedBytes() / (2 * Long.BYTES));
    }

    /** Packs the first {@code length} ints of {@code source} into this array, which must be empty, on all processors. */
    public void loadInts(PagedArray source, int length) {
        reserveLength(length);
        int pageCount = Math.ceilDiv(length, PAGE_LENGTH);
        int pagesPerTask = 1024;
        ParallelTasks.runTasks(Math.ceilDiv(pageCount, pagesPerTask), task -> {
            PageEncoder encoder = new PageEncoder();
            int[] values = new int[PAGE_LENGTH];
            for (int page = task * pagesPerTask; page < Math.min(pageCount, (task + 1) * pagesPerTask); page++) {
                source.copyInts((long) page << PAGE_SHIFT, PAGE_LENGTH, values);
                storePage(page, values, encoder.chooseEncoding(values));
            }
        });
    }

    /** Returns the number of expanded pages, without the latest few, which may well be written again. */
    int countPackablePages() {
        return Math.max(0, expandedPages.size() - firstExpandedIndex - 2 - countReservedPages() / 64);
    }

    int[] takeExpandedPages(int count) {
        int[] pages = expandedPages
                .subList(firstExpandedIndex, firstExpandedIndex + count)
                .toIntArray();
        firstExpandedIndex += count;
        if (firstExpandedIndex > expandedPages.size() / 2) {
            expandedPages.removeElements(0, firstExpandedIndex);
            expandedPages.trim(2 * expandedPages.size());
            firstExpandedIndex = 0;
        }
        return pages;
    }

    /** Packs expanded pages that no other thread uses. */
    void packPages(int[] pages) {
        PageEncoder encoder = new PageEncoder();
        int[] values = new int[PAGE_LENGTH];
        for (int page : pages) {
            long descriptor = getDescriptor(page);
            decodePage(page, 0, PAGE_LENGTH, values, 0);
            PageEncoder.Encoding encoding = encoder.chooseEncoding(values);
            if (encoding == null) {
                directory.setLong(2L * page, descriptor & ~AWAITS_PACKING);
            } else {
                storePage(page, values, encoding);
                heap.freeBlock(getBlock(descriptor), PLAIN);
            }
        }
    }

    private void storePage(int page, int[] values, PageEncoder.@Nullable Encoding encoding) {
        if (encoding == null) {
            directory.setLong(2L * page, writePlainPage(values));
            return;
        }
        int block = encoding.getWidth() == 0 ? 0 : heap.allocateBlock(encoding.getUnitCount());
        if (block != 0) {
            ByteBuffer chunk =
                    heap.bytes.editChunk(PackedHeap.toOffset(block), encoding.getUnitCount() * PackedHeap.UNIT_BYTES);
            PageEncoder.writePage(values, encoding, chunk, PagedArray.toChunkOffset(chunk, PackedHeap.toOffset(block)));
        }
        directory.setLong(
                2L * page,
                ((long) block << 32) | ((long) encoding.exceptionCount() << EXCEPTION_SHIFT) | encoding.getWidth());
        directory.setLong(2L * page + 1, ((long) encoding.slope() << 32) | Integer.toUnsignedLong(encoding.base()));
    }

    /** Finds the pages of a restored array that await their packing. */
    void findExpandedPages() {
        IntStream.range(0, countReservedPages())
                .filter(page -> (getDescriptor(page) & AWAITS_PACKING) != 0)
                .forEach(expandedPages::add);
        heap.recordExpansion(this, 0, 0);
    }

    /** Returns all blocks to the heap. The array must not be used again. */
    void freePages() {
        heap.removeArray(this);
        for (int page = 0; page < countReservedPages(); page++) {
            heap.freeBlock(getBlock(getDescriptor(page)), getUnitCount(getDescriptor(page)));
        }
    }
}
