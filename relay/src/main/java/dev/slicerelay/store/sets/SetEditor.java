package dev.slicerelay.store.sets;

/** Applies {@link SlotEdits} to stored sets other than {@link OfficeSets#ALL}, on the thread of one {@link Worker}. */
public final class SetEditor {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final SetStore sets;
    private final SetInterner interner;
    private long[] words = {};

    /** The slot limit of {@code sets} must include every slot that an edit adds. */
    public SetEditor(SetStore sets, Worker worker) {
        this.sets = sets;
        interner = worker.union().getInterner();
    }

    /** Computes the members of {@code set} after {@code edit}, and returns their hash, or 0 if they are fewer than two. */
    public int applyEdit(int set, SlotEdits edits, int edit) {
        words = sets.clearBitmap(words);
        if (!edits.getForm().replaces()) {
            sets.addWords(set, words);
        }
        edits.applyEdit(edit, words);
        long hash = 0;
        int memberCount = 0;
        for (long word : words) {
            hash = Long.rotateLeft(hash, 29) + word * HASH_MULTIPLIER;
            memberCount += Long.bitCount(word);
        }
        return memberCount > 1 ? Long.hashCode(hash * HASH_MULTIPLIER) : 0;
    }

    /** Returns a set with the members of the last edit: {@code oldSet} or {@code candidate} if it has them. The caller must retain a new one. */
    public int internResult(int oldSet, int candidate) {
        return interner.internBitmap(words, oldSet, candidate);
    }
}
