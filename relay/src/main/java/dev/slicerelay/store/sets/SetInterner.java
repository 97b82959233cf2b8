package dev.slicerelay.store.sets;

import static dev.slicerelay.store.sets.SetStore.FIRST_STORED_SET;

import dev.slicerelay.store.memory.BlockAllocator;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Encodes sets and gives equal encodings one id, for one thread. The members of a set that is no union determine its encoding.
 *
 * <p>Equal sets come from equal inputs, whose rows are evaluated in the same batch or load. So a small cache of the sets that
 * this thread has stored since ids were last reused finds them, and the store needs no index of all sets.
 */
final class SetInterner {
    private static final int CACHE_BITS = 13;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final SetStore sets;
    private final BlockAllocator allocator;

    /** The low half of an entry is a set, and the high half a part of its hash. */
    private final long[] cachedSets = new long[1 << CACHE_BITS];

    /** For each entry, the store's reclaim count when it was written. */
    private final long[] cachedReclaimCounts = new long[cachedSets.length];

    private long[] content = {};
    private int contentLength;
    private int descriptor;

    SetInterner(SetStore sets) {
        this.sets = sets;
        allocator = sets.getHeap().createAllocator();
    }

    /** Returns a set with the slots in {@code words}: {@code currentSet} or {@code otherSet} if it is equal. */
    int internBitmap(long[] words, int currentSet, int otherSet) {
        int memberCount = 0;
        int usedWords = 0;
        for (int index = 0; index < words.length; index++) {
            memberCount += Long.bitCount(words[index]);
            usedWords = words[index] != 0 ? index + 1 : usedWords;
        }
        if (memberCount <= 1) {
            return memberCount == 0
                    ? OfficeSets.EMPTY
                    : SetStore.getSingleton(
                            (usedWords - 1) * Long.SIZE + Long.numberOfTrailingZeros(words[usedWords - 1]));
        }
        if (prefersList(memberCount, usedWords)) {
            encodeList(words, memberCount, usedWords);
        } else {
            startContent(SetStore.createDescriptor(SetStore.BITMAP, usedWords, 1));
            System.arraycopy(words, 0, content, 0, usedWords);
        }
        return matchesSet(currentSet) ? currentSet : matchesSet(otherSet) ? otherSet : internContent();
    }

    /** A list is slower to decode than a bitmap, so it is used only where it is much smaller. */
    static boolean prefersList(int memberCount, int usedWords) {
        return memberCount <= (getListForm(usedWords) == SetStore.SLOT_LIST ? 2 * usedWords : usedWords);
    }

    private static int getListForm(int usedWords) {
        return usedWords <= (Character.MAX_VALUE + 1) / Long.SIZE ? SetStore.SLOT_LIST : SetStore.PART_LIST;
    }

    private void encodeList(long[] words, int memberCount, int usedWords) {
        int form = getListForm(usedWords);
        startContent(SetStore.createDescriptor(form, memberCount, 1));
        int rank = 0;
        for (int index = 0; index < usedWords; index++) {
            for (long word = words[index]; word != 0; word &= word - 1) {
                putElement(form, rank++, SetStore.getSingleton(index * Long.SIZE + Long.numberOfTrailingZeros(word)));
            }
        }
    }

    /** As {@link #internBitmap}, for the union of several sorted and distinct {@code parts} with that total {@code weight}. */
    int internParts(IntArrayList parts, int weight, int currentSet) {
        int form = weight > 1 ? SetStore.PART_LIST : getListForm(SetStore.getSlot(parts.topInt()) / Long.SIZE + 1);
        startContent(SetStore.createDescriptor(form, parts.size(), weight));
        for (int rank = 0; rank < parts.size(); rank++) {
            putElement(form, rank, parts.getInt(rank));
        }
        return matchesSet(currentSet) ? currentSet : internContent();
    }

    private void startContent(int nextDescriptor) {
        descriptor = nextDescriptor;
        contentLength = SetStore.getContentLength(descriptor);
        if (content.length < contentLength) {
            content = new long[2 * contentLength];
        }
    }

    /** Writes the elements of a list in the order of their ranks. The first one in a word clears the others. */
    private void putElement(int form, int rank, int part) {
        int bit = rank * (form == SetStore.SLOT_LIST ? Character.SIZE : Integer.SIZE);
        long value = form == SetStore.SLOT_LIST ? SetStore.getSlot(part) : part;
        content[bit >>> 6] = (content[bit >>> 6] & ((1L << bit) - 1)) | (value << bit);
    }

    private boolean matchesSet(int set) {
        return set >= FIRST_STORED_SET && sets.hasContent(set, descriptor, content);
    }

    private int internContent() {
        long hash = descriptor;
        for (int index = 0; index < contentLength; index++) {
            hash = (Long.rotateLeft(hash, 29) ^ content[index]) * HASH_MULTIPLIER;
        }
        int entry = (int) (hash >>> -CACHE_BITS);
        long tag = (hash >>> 16) << 32;
        int cachedSet = (int) cachedSets[entry];
        if (cachedSets[entry] == (tag | cachedSet)
                && cachedReclaimCounts[entry] == sets.getReclaimCount()
                && matchesSet(cachedSet)) {
            return cachedSet;
        }
        int set = sets.createSet(descriptor, content, allocator);
        cachedSets[entry] = tag | set;
        cachedReclaimCounts[entry] = sets.getReclaimCount();
        return set;
    }
}
