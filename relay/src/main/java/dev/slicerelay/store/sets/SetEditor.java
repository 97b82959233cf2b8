package dev.slicerelay.store.sets;

import java.util.function.IntUnaryOperator;

/** Applies {@link SlotEdit}s to stored sets other than {@link OfficeSets#ALL}, on the writer thread. */
public final class SetEditor {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final SetStore sets;
    private final SetInterner interner;
    private long[] words = {};
    private SlotEdit lastEdit = SlotEdit.CLEAR;
    private long[] removed = {};
    private long[] added = {};

    public SetEditor(SetStore sets) {
        this.sets = sets;
        interner = new SetInterner(sets);
    }

    /**
     * Returns {@code set} after {@code edit}. The caller must retain a result other than {@code set}.
     *
     * @param candidates gives, for a hash of the result's members, a retained set that may have them
     */
    public int applyEdit(int set, SlotEdit edit, IntUnaryOperator candidates) {
        sets.setSlotLimit(edit.added().length());
        words = sets.clearBitmap(words);
        if (!edit.replaces()) {
            sets.addWords(set, words);
        }
        if (!edit.equals(lastEdit)) {
            lastEdit = edit;
            removed = edit.removed().toLongArray();
            added = edit.added().toLongArray();
        }
        for (int index = 0; index < Math.min(removed.length, words.length); index++) {
            words[index] &= ~removed[index];
        }

        for (int index = 0; index < added.length; index++) {
            words[index] |= added[index];
        }
        long hash = 0;
        int memberCount = 0;
        for (long word : words) {
            hash = Long.rotateLeft(hash, 29) + word * HASH_MULTIPLIER;
            memberCount += Long.bitCount(word);
        }
        return interner.internBitmap(
                words, set, memberCount > 1 ? candidates.applyAsInt(Long.hashCode(hash * HASH_MULTIPLIER)) : set);
    }
}
