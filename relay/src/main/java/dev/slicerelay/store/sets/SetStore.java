package dev.slicerelay.store.sets;

import dev.slicerelay.store.memory.BlockAllocator;
import dev.slicerelay.store.memory.BlockHeap;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.RetirementQueue;
import dev.slicerelay.store.memory.Scalar;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reference-counted immutable office sets. A set of one office is encoded in its id. A larger set is a block that holds a
 * reference count, a descriptor, and a bitmap, a sorted list of 16-bit slots, or a sorted list of the ids of its <em>parts</em>.
 *
 * <p>A set with a stored part is a <em>union</em>, and holds a reference to that part. A product then costs four bytes for each
 * list that has it, however many offices have those lists. The <em>weight</em> of a set is the number of blocks that decoding it
 * reads, and is bounded.
 *
 * <p>The methods of {@link OfficeSets} are thread-safe. Workers may also create sets and replace references concurrently.
 */
public final class SetStore implements OfficeSets {
    public static final int MAX_SLOTS = 1_000_000;

    /** The smaller ids are {@link #EMPTY}, {@link #ALL} and the results of {@link #getSingleton}. */
    public static final int FIRST_STORED_SET = BlockHeap.RESERVED_ID_COUNT;

    /** With fewer slots, a bitmap is hardly larger than a union, and faster to test. */
    public static final int MIN_UNION_SLOTS = 4096;

    static final int MAX_WEIGHT = 2048;

    // A descriptor has the form in its low bits, then the number of words or elements, and then the weight.
    static final int BITMAP = 0;
    static final int SLOT_LIST = 1;
    static final int PART_LIST = 2;
    private static final int FORM_MASK = 3;
    private static final int LENGTH_SHIFT = 2;
    private static final int WEIGHT_SHIFT = 18;

    private static final int FIRST_SINGLETON = 2;
    private static final int HEADER_BYTES = 8;
    private static final int FREED_REFERENCE_COUNT = -1;
    private static final int MIN_SHARED_REFERENCE_COUNT = 4;
    private static final int MIN_RECLAIMED_SET_COUNT = 4096;
    private static final int RECLAIMED_FRACTION_DIVISOR = 16;
    private static final long MAX_SPARE_BYTES = 64L << 20;

    private final BlockHeap heap;
    private final RetirementQueue retired;
    private final Scalar wordCount;
    private final BlockAllocator reclaimer;
    private final Prefetcher prefetcher = new Prefetcher();
    private final IntArrayList drainedSets = new IntArrayList();
    private final IntArrayList releasedParts = new IntArrayList();
    private long reclaimCount;

    /** Null until a union is searched. */
    private volatile @Nullable LeafFilters leafFilters;

    /** Null until sets are united. */
    private volatile @Nullable SharedBitmaps sharedBitmaps;

    /** Estimates the length of {@link #retired}. */
    private long retiredCount;

    /** The value of {@link #retiredCount} after the last {@link #reclaimSets}. */
    private long deferredCount;

    public SetStore(PagedMemory memory) {
        heap = new BlockHeap(memory);
        reclaimer = heap.createAllocator();
        retired = new RetirementQueue(memory);
        wordCount = memory.createScalar();
    }

    public static int getSingleton(int slot) {
        return FIRST_SINGLETON + slot;
    }

    static int getSlot(int singleton) {
        return singleton - FIRST_SINGLETON;
    }

    static int createDescriptor(int form, int length, int weight) {
        return (weight << WEIGHT_SHIFT) | (length << LENGTH_SHIFT) | form;
    }

    private static int getLength(int descriptor) {
        return (descriptor & ((1 << WEIGHT_SHIFT) - 1)) >>> LENGTH_SHIFT;
    }

    /** Returns the number of words that follow the header. */
    static int getContentLength(int descriptor) {
        return switch (descriptor & FORM_MASK) {
            case BITMAP -> getLength(descriptor);
            case SLOT_LIST -> Math.ceilDiv(getLength(descriptor), Long.SIZE / Character.SIZE);
            default -> Math.ceilDiv(getLength(descriptor), Long.SIZE / Integer.SIZE);
        };
    }

    private static int getByteCount(int descriptor) {
        return HEADER_BYTES + getContentLength(descriptor) * Long.BYTES;
    }

    /** Declares the exclusive upper bound of the slots in any set but {@link #ALL}. It never decreases. */
    public void setSlotLimit(int slotLimit) {
        wordCount.set(Math.max(getWordCount(), Math.ceilDiv(slotLimit, Long.SIZE)));
    }

    /** Allocates room for the sets that the first large batch replaces, which would otherwise wait for page faults. */
    public void reserveSpareMemory() {
        heap.reserveSpareBytes(MAX_SPARE_BYTES);
    }

    BlockHeap getHeap() {
        return heap;
    }

    int getWordCount() {
        return (int) wordCount.get();
    }

    public boolean keepsUnions() {
        return getWordCount() >= MIN_UNION_SLOTS / Long.SIZE;
    }

    /** Returns an empty bitmap of {@link #getWordCount} words, which is {@code words} if that has the length. */
    long[] clearBitmap(long[] words) {
        if (words.length != getWordCount()) {
            return new long[getWordCount()];
        }
        Arrays.fill(words, 0);
        return words;
    }

    private int getDescriptor(int set) {
        return heap.getInt(set - FIRST_STORED_SET, 1);
    }

    public boolean isUnion(int set) {
        return getWeight(set) > 1;
    }

    /** Returns whether two sets are stored, and have the same form, length and weight. */
    boolean hasEqualShape(int set, int otherSet) {
        return Math.min(set, otherSet) >= FIRST_STORED_SET && getDescriptor(set) == getDescriptor(otherSet);
    }

    boolean isBitmap(int storedSet) {
        return (getDescriptor(storedSet) & FORM_MASK) == BITMAP;
    }

    /** Returns 0 for a set that is not stored, and for a negative id. */
    int getWeight(int set) {
        return set >= FIRST_STORED_SET ? getDescriptor(set) >>> WEIGHT_SHIFT : 0;
    }

    /** Returns the weight of a union of the first {@code count} of {@code parts}. Negative elements count as empty sets. */
    int computeWeight(int[] parts, int count) {
        int weight = 1;
        for (int index = 0; index < count; index++) {
            weight += getWeight(parts[index]);
        }
        return weight;
    }

    LeafFilters getLeafFilters() {
        LeafFilters filters = leafFilters;
        return filters != null ? filters : createLeafFilters();
    }

    private synchronized LeafFilters createLeafFilters() {
        if (leafFilters == null) {
            leafFilters = new LeafFilters(this);
        }
        return leafFilters;
    }

    /** Returns null if the store keeps unions. The result is valid until {@link #reclaimSets}. */
    @Nullable
    SharedBitmaps findSharedBitmaps() {
        SharedBitmaps bitmaps = sharedBitmaps;
        return bitmaps != null && !bitmaps.needsReplacement() ? bitmaps : replaceSharedBitmaps();
    }

    private @Nullable SharedBitmaps replaceSharedBitmaps() {
        if (keepsUnions()) {
            return null;
        }
        // Of the arrays that concurrent workers create, the last one stays.
        SharedBitmaps bitmaps = new SharedBitmaps(this);
        sharedBitmaps = bitmaps;
        return bitmaps;
    }

    int getMaxPartCount() {
        return 2 * getWordCount();
    }

    /** Writes the parts of a stored set to the start of {@code parts} and returns their number, which is 0 unless it is a union. */
    int copyParts(int set, int[] parts) {
        int block = set - FIRST_STORED_SET;
        ByteBuffer chunk = heap.getChunk(block);
        int offset = BlockHeap.getOffset(chunk, block) + HEADER_BYTES;
        int descriptor = chunk.getInt(offset - Integer.BYTES);
        int count = descriptor >>> WEIGHT_SHIFT > 1 ? getLength(descriptor) : 0;
        for (int index = 0; index < count; index++) {
            parts[index] = chunk.getInt(offset + index * Integer.BYTES);
        }
        return count;
    }

    void appendParts(int union, IntArrayList parts) {
        int block = union - FIRST_STORED_SET;
        ByteBuffer chunk = heap.getChunk(block);
        int offset = BlockHeap.getOffset(chunk, block) + HEADER_BYTES;
        int count = getLength(chunk.getInt(offset - Integer.BYTES));
        int start = parts.size();
        parts.size(start + count);
        int[] elements = parts.elements();
        for (int index = 0; index < count; index++) {
            elements[start + index] = chunk.getInt(offset + index * Integer.BYTES);
        }
    }

    @Override
    public boolean containsOffice(int set, int slot) {
        return containsOffice(set, slot, null);
    }

    /** {@code partFilter} tests the stored parts of a union for the same slot. */
    boolean containsOffice(int set, int slot, @Nullable SlotFilter partFilter) {
        if (set < FIRST_STORED_SET) {
            return slot >= 0 && (set == ALL || set == getSingleton(slot));
        }
        int block = set - FIRST_STORED_SET;
        ByteBuffer chunk = heap.getChunk(block);
        int offset = BlockHeap.getOffset(chunk, block) + HEADER_BYTES;
        int descriptor = chunk.getInt(offset - Integer.BYTES);
        int length = getLength(descriptor);
        if ((descriptor & FORM_MASK) == BITMAP) {
            int word = slot >>> 6;
            return word < length && (chunk.getLong(offset + word * Long.BYTES) & (1L << slot)) != 0;
        }
        return (descriptor & FORM_MASK) == SLOT_LIST
                ? searchSlotList(chunk, offset, length, slot)
                : searchPartList(chunk, offset, length, slot, partFilter);
    }

    private static boolean searchSlotList(ByteBuffer chunk, int offset, int length, int slot) {
        int low = 0;
        for (int count = length; count > 1; count -= count / 2) {
            low += chunk.getChar(offset + (low + count / 2) * Character.BYTES) <= slot ? count / 2 : 0;
        }
        return chunk.getChar(offset + low * Character.BYTES) == slot;
    }

    private boolean searchPartList(
            ByteBuffer chunk, int offset, int length, int slot, @Nullable SlotFilter partFilter) {
        int singletonCount = length;
        for (; singletonCount > 0; singletonCount--) {
            int part = chunk.getInt(offset + (singletonCount - 1) * Integer.BYTES);
            if (part < FIRST_STORED_SET) {
                break;
            }
            if (partFilter == null ? containsOffice(part, slot) : partFilter.testPart(part)) {
                return true;
            }
        }
        int low = 0;
        for (int count = singletonCount; count > 1; count -= count / 2) {
            low += getSlot(chunk.getInt(offset + (low + count / 2) * Integer.BYTES)) <= slot ? count / 2 : 0;
        }
        return singletonCount > 0 && getSlot(chunk.getInt(offset + low * Integer.BYTES)) == slot;
    }

    @Override
    public void prefetchSlot(int[] sets, int count, int slot) {
        int wordIndex = (HEADER_BYTES + (Math.max(0, slot) >>> 6) * Long.BYTES) / Integer.BYTES;
        int sum = 0;
        for (int index = 0; index < count; index++) {
            int block = Math.max(0, sets[index] - FIRST_STORED_SET);
            sum += heap.getInt(block, 1) + heap.getInt(block, wordIndex);
        }
        // The compiler would remove loads whose values are unused.
        sets[count] = sum;
    }

    @Override
    public IntPredicate createFilter(int slot) {
        return new SlotFilter(this, slot);
    }

    @Override
    public SetDelta createDelta() {
        return new SetDelta(this);
    }

    @Override
    public SetProjection createProjection(SlotMapping mapping) {
        return new SetProjection(this, mapping);
    }

    @Override
    public void copyWords(int set, long[] words) {
        Arrays.fill(words, set == ALL ? -1L : 0);
        addWords(set, words);
    }

    @Override
    public void prefetchSets(Prefetcher sets) {
        heap.prefetchBlocks(sets, FIRST_STORED_SET, getPrefetchedLineCount());
    }

    /** Ends a chain of set ids at the header and the first members of those sets. */
    public void prefetchHeaders(Prefetcher sets) {
        heap.prefetchBlocks(sets, FIRST_STORED_SET, 1);
    }

    /** Appends the slots that only {@code oldSet} or only {@code newSet} has, if those stored sets are bitmaps of one length. */
    boolean tryCompareBitmaps(int oldSet, int newSet, SlotWords lostSlots, SlotWords gainedSlots) {
        ByteBuffer oldChunk = heap.getChunk(oldSet - FIRST_STORED_SET);
        ByteBuffer newChunk = heap.getChunk(newSet - FIRST_STORED_SET);
        int oldOffset = BlockHeap.getOffset(oldChunk, oldSet - FIRST_STORED_SET) + HEADER_BYTES;
        int newOffset = BlockHeap.getOffset(newChunk, newSet - FIRST_STORED_SET) + HEADER_BYTES;
        int descriptor = oldChunk.getInt(oldOffset - Integer.BYTES);
        if ((descriptor & FORM_MASK) != BITMAP || descriptor != newChunk.getInt(newOffset - Integer.BYTES)) {
            return false;
        }
        for (int index = 0; index < getLength(descriptor); index++) {
            long oldWord = oldChunk.getLong(oldOffset + index * Long.BYTES);
            long newWord = newChunk.getLong(newOffset + index * Long.BYTES);
            lostSlots.appendWord(index, oldWord & ~newWord);
            gainedSlots.appendWord(index, newWord & ~oldWord);
        }
        return true;
    }

    /** Returns the number of cache lines of a bitmap, up to that from which the processor prefetches by itself. */
    private int getPrefetchedLineCount() {
        return Math.clamp(1L + getWordCount() / 8, 2, 4);
    }

    /** Sets the bits of the members of {@code set} in {@code words}. {@link #ALL} and negative ids set none. */
    void addWords(int set, long[] words) {
        if (set < FIRST_STORED_SET) {
            if (set >= FIRST_SINGLETON) {
                addSlot(getSlot(set), words);
            }
            return;
        }
        int block = set - FIRST_STORED_SET;
        ByteBuffer chunk = heap.getChunk(block);
        int offset = BlockHeap.getOffset(chunk, block) + HEADER_BYTES;
        int descriptor = chunk.getInt(offset - Integer.BYTES);
        int length = getLength(descriptor);
        if ((descriptor & FORM_MASK) == BITMAP) {
            for (int index = 0; index < Math.min(length, words.length); index++) {
                words[index] |= chunk.getLong(offset + index * Long.BYTES);
            }
        } else if ((descriptor & FORM_MASK) == SLOT_LIST) {
            for (int index = 0; index < length; index++) {
                addSlot(chunk.getChar(offset + index * Character.BYTES), words);
            }
        } else {
            for (int index = 0; index < length; index++) {
                addWords(chunk.getInt(offset + index * Integer.BYTES), words);
            }
        }
    }

    private static void addSlot(int slot, long[] words) {
        if (slot >>> 6 < words.length) {
            words[slot >>> 6] |= 1L << slot;
        }
    }

    /** Returns whether a stored set has this encoding. */
    boolean hasContent(int set, int descriptor, long[] content) {
        int block = set - FIRST_STORED_SET;
        ByteBuffer chunk = heap.getChunk(block);
        int offset = BlockHeap.getOffset(chunk, block) + HEADER_BYTES;
        if (chunk.getInt(offset - Integer.BYTES) != descriptor) {
            return false;
        }
        long difference = 0;
        for (int index = getContentLength(descriptor) - 1; index >= 0 && difference == 0; index--) {
            difference = chunk.getLong(offset + index * Long.BYTES) ^ content[index];
        }
        return difference == 0;
    }

    /** Returns whether two stored sets have the same encoding. */
    boolean hasEqualContent(int set, int otherSet) {
        int descriptor = getDescriptor(set);
        if (descriptor != getDescriptor(otherSet)) {
            return false;
        }
        ByteBuffer chunk = heap.getChunk(set - FIRST_STORED_SET);
        ByteBuffer otherChunk = heap.getChunk(otherSet - FIRST_STORED_SET);
        int offset = BlockHeap.getOffset(chunk, set - FIRST_STORED_SET) + HEADER_BYTES;
        int otherOffset = BlockHeap.getOffset(otherChunk, otherSet - FIRST_STORED_SET) + HEADER_BYTES;
        long difference = 0;
        for (int index = 0; index < getContentLength(descriptor) && difference == 0; index++) {
            difference =
                    chunk.getLong(offset + index * Long.BYTES) ^ otherChunk.getLong(otherOffset + index * Long.BYTES);
        }
        return difference == 0;
    }

    /** Stores a set with this encoding, which the caller must {@link #retainSet retain}. */
    int createSet(int descriptor, long[] content, BlockAllocator allocator) {
        int block = allocator.allocateBlock(getByteCount(descriptor));
        ByteBuffer chunk = heap.editChunk(block, getByteCount(descriptor));
        int offset = BlockHeap.getOffset(chunk, block);
        chunk.putInt(offset, 0);
        chunk.putInt(offset + Integer.BYTES, descriptor);
        int contentLength = getContentLength(descriptor);
        for (int index = 0; index < contentLength; index++) {
            chunk.putLong(offset + HEADER_BYTES + index * Long.BYTES, content[index]);
        }
        for (int index = descriptor >>> WEIGHT_SHIFT > 1 ? getLength(descriptor) - 1 : -1; index >= 0; index--) {
            int part = chunk.getInt(offset + HEADER_BYTES + index * Integer.BYTES);
            if (part >= FIRST_STORED_SET) {
                heap.addIntAtomically(part - FIRST_STORED_SET, 1);
            }
        }
        return FIRST_STORED_SET + block;
    }

    /** Returns whether a stored set belongs to more than a row or two. The result may be stale while workers run. */
    boolean isShared(int set) {
        return heap.getInt(set - FIRST_STORED_SET, 0) >= MIN_SHARED_REFERENCE_COUNT;
    }

    public void retainSet(int set) {
        if (set >= FIRST_STORED_SET) {
            heap.addInt(set - FIRST_STORED_SET, 0, 1);
        }
    }

    /** Drops a reference. A set without references can be read and retained until {@link #reclaimSets}. */
    public void releaseSet(int set) {
        if (set >= FIRST_STORED_SET && heap.addInt(set - FIRST_STORED_SET, 0, -1) == 0) {
            retireSet(set);
        }
    }

    private void retireSet(int set) {
        retired.addItem(set, 0);
        retiredCount++;
    }

    /** Retains the elements of {@code newSets} in [start, end), and releases those of {@code oldSets}. */
    public void replaceReferences(int[] oldSets, int[] newSets, int start, int end) {
        IntArrayList retiredSets = new IntArrayList();
        int runEnd = start;
        while (runEnd < end) {
            int runStart = runEnd;
            int oldSet = oldSets[runStart];
            int newSet = newSets[runStart];
            while (runEnd < end && oldSets[runEnd] == oldSet && newSets[runEnd] == newSet) {
                runEnd++;
            }
            if (newSet != oldSet && newSet >= FIRST_STORED_SET) {
                heap.addIntAtomically(newSet - FIRST_STORED_SET, runEnd - runStart);
            }
            if (newSet != oldSet
                    && oldSet >= FIRST_STORED_SET
                    && heap.addIntAtomically(oldSet - FIRST_STORED_SET, runStart - runEnd) == 0) {
                retiredSets.add(oldSet);
            }
        }
        if (!retiredSets.isEmpty()) {
            synchronized (retired) {
                retiredSets.forEach(this::retireSet);
            }
        }
    }

    /**
     * Frees sets without references. No horizon needs them, because a change set has no set ids. Freeing all sets that a move has
     * replaced would delay the next batch, so each call frees a fraction of a long queue. It also frees as many older sets as
     * were retired since the last call, so that consecutive moves do not accumulate.
     */
    public void reclaimSets() {
        reclaimCount++;
        long maxCount = MIN_RECLAIMED_SET_COUNT
                + retiredCount / RECLAIMED_FRACTION_DIVISOR
                + Math.min(deferredCount, retiredCount - deferredCount);
        retiredCount = Math.max(0, retiredCount - maxCount);
        deferredCount = retiredCount;
        for (long remaining = maxCount; remaining > 0; remaining -= Prefetcher.GROUP_SIZE) {
            drainedSets.clear();
            retired.drainItems(Long.MAX_VALUE, Prefetcher.GROUP_SIZE, set -> drainedSets.add((int) set));
            if (drainedSets.isEmpty()) {
                return;
            }
            heap.prefetchBlocks(
                    prefetcher.startAt(drainedSets.elements(), 0, drainedSets.size()),
                    FIRST_STORED_SET,
                    keepsUnions() ? 3 : 1);
            releasedParts.clear();
            drainedSets.forEach(this::reclaimSet);
            releaseParts();
        }
    }

    /** A retired set may have been retained again since, and its block may be in the queue several times. */
    private void reclaimSet(int set) {
        int block = set - FIRST_STORED_SET;
        if (heap.getInt(block, 0) != 0) {
            return;
        }
        heap.setInt(block, 0, FREED_REFERENCE_COUNT);
        if (isUnion(set)) {
            appendParts(set, releasedParts);
        } else if (leafFilters != null) {
            getLeafFilters().removeFilter(set);
        }
        SharedBitmaps bitmaps = sharedBitmaps;
        if (bitmaps != null) {
            bitmaps.removeSet(set);
        }
        reclaimer.freeBlock(block, getByteCount(getDescriptor(set)));
    }

    private void releaseParts() {
        int[] parts = releasedParts.elements();
        for (int start = 0; start < releasedParts.size(); start += Prefetcher.GROUP_SIZE) {
            int end = Math.min(releasedParts.size(), start + Prefetcher.GROUP_SIZE);
            prefetchHeaders(prefetcher.startAt(parts, start, end));
            for (int index = start; index < end; index++) {
                releaseSet(parts[index]);
            }
        }
    }

    /** Returns a number that changes before any set id is reused. */
    long getReclaimCount() {
        return reclaimCount;
    }
}
