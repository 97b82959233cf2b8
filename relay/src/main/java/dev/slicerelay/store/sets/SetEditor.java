package dev.slicerelay.store.sets;

import dev.slicerelay.model.Hashing;
import java.util.function.IntUnaryOperator;

/** Applies {@link SlotEdit}s to stored sets other than {@link OfficeSets#ALL}, on the writer thread. */
public final class SetEditor {
    private final SetStore sets;
    private final SetInterner interner;
    private long[] words = {};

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
        long[] removed = edit.removed().toLongArray();
        for (int index = 0; index < Math.min(removed.length, words.length); index++) {
            words[index] &= ~removed[index];
        }
        long[] added = edit.added().toLongArray();
        for (int index = 0; index < added.length; index++) {
            words[index] |= added[index];
        }
        long hash = 0;
        int memberCount = 0;
        for (long word : words) {
            hash = Hashing.addLong(hash, word);
            memberCount += Long.bitCount(word);
        }
        return interner.internBitmap(words, set, memberCount > 1 ? candidates.applyAsInt(Long.hashCode(hash)) : set);
    }
}
