package dev.slicerelay.store.sets;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Numbered changes of office sets. An edit is a bitmap of the slots to remove, followed by one of those to add, both by {@link SlotRanks rank}. So it
 * takes one bit for each office that moves, and no object. Several threads may read it once it is complete.
 */
public final class SlotEdits {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Form form;
    private final int length;
    private long[] words = {};
    private int count;

    /** By hash, the number of an interned edit plus 1. */
    private int[] hashTable = new int[8];

    private int lastInterned = -1;

    /** What all edits have in common. With {@code replaces}, all previous members leave a set. */
    public record Form(boolean replaces, SlotRanks removed, SlotRanks added) {
        public static Form forReplacements(BitSet slots) {
            return new Form(true, SlotRanks.NONE, new SlotRanks(slots));
        }

        public static Form forAdditions(BitSet slots) {
            return new Form(false, SlotRanks.NONE, new SlotRanks(slots));
        }

        /** Returns the number of words of an edit. */
        public int getLength() {
            return removed.getWordCount() + added.getWordCount();
        }
    }

    public SlotEdits(Form form) {
        this.form = form;
        length = form.getLength();
    }

    /** Returns edits of which the first removes {@code slots}. */
    public static SlotEdits forRemoval(BitSet slots) {
        SlotEdits edits = new SlotEdits(new Form(false, new SlotRanks(slots), SlotRanks.NONE));
        edits.reserveEdits(1);
        edits.form.removed.compressSlots(slots.toLongArray(), edits.words, 0);
        return edits;
    }

    public Form getForm() {
        return form;
    }

    public int size() {
        return count;
    }

    /** Returns the array that has each edit at its number times {@link Form#getLength}, until the next one is added. */
    public long[] getWords() {
        return words;
    }

    /** Appends empty edits, which the caller fills in. It excludes any use of {@link #internEdit}. */
    public void reserveEdits(int addedCount) {
        count += addedCount;
        words = LongArrays.grow(words, count * length);
    }

    /** Returns the number of the edit at {@code offset} of {@code source}, which is added unless an equal one exists. */
    public int internEdit(long[] source, int offset) {
        if (lastInterned < 0 || !hasWords(lastInterned, source, offset)) {
            int entry = findEntry(source, offset);
            lastInterned = hashTable[entry] > 0 ? hashTable[entry] - 1 : addEdit(source, offset, entry);
        }
        return lastInterned;
    }

    private int addEdit(long[] source, int offset, int entry) {
        reserveEdits(1);
        System.arraycopy(source, offset, words, (count - 1) * length, length);
        hashTable[entry] = count;
        if (2 * count > hashTable.length) {
            hashTable = new int[8 * hashTable.length];
            for (int edit = 0; edit < count; edit++) {
                hashTable[findEntry(words, edit * length)] = edit + 1;
            }
        }
        return count - 1;
    }

    private int findEntry(long[] source, int offset) {
        long hash = 0;
        for (int index = offset; index < offset + length; index++) {
            hash = (Long.rotateLeft(hash, 29) ^ source[index]) * HASH_MULTIPLIER;
        }
        int entry = (int) (hash >>> (Long.numberOfLeadingZeros(hashTable.length) + 1));
        while (hashTable[entry] > 0 && !hasWords(hashTable[entry] - 1, source, offset)) {
            entry = (entry + 1) & (hashTable.length - 1);
        }
        return entry;
    }

    private boolean hasWords(int edit, long[] source, int offset) {
        return Arrays.equals(words, edit * length, (edit + 1) * length, source, offset, offset + length);
    }

    public boolean addsSlots(int edit) {
        for (int index = edit * length + form.removed.getWordCount(); index < (edit + 1) * length; index++) {
            if (words[index] != 0) {
                return true;
            }
        }
        return false;
    }

    /** Removes and adds the slots of {@code edit}. {@code slotWords} has room for every slot that the form can add. */
    void applyEdit(int edit, long[] slotWords) {
        form.removed.removeSlots(words, edit * length, slotWords);
        form.added.addSlots(words, edit * length + form.removed.getWordCount(), slotWords);
    }
}
