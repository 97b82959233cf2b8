package dev.slicerelay.store.sets;

import static dev.slicerelay.store.sets.OfficeSets.ALL;
import static dev.slicerelay.store.sets.OfficeSets.EMPTY;

import java.util.Arrays;

/**
 * Computes an intersection of unions, for one thread, and stores no intermediate set. A result that equals one of the sets keeps that
 * set's id, so the rows that a further operand does not restrict share their memory.
 */
public final class SetIntersection {
    private static final int NO_SET = -1;

    private final SetStore sets;
    private final SetUnion operand;

    /** The intersection so far, or {@link #NO_SET} if only {@link #words} has it. */
    private int set = ALL;

    private long[] words = {};

    SetIntersection(SetStore sets, SetUnion operand) {
        this.sets = sets;
        this.operand = operand;
    }

    /** Returns the union in which the caller collects the next operand. */
    public SetUnion getOperand() {
        return operand;
    }

    /** Intersects with the collected operand, starts an empty one, and returns false if the intersection is now empty. */
    public boolean applyOperand() {
        int operandSet = operand.findOnlySet(NO_SET);
        if (set == ALL && operandSet != NO_SET) {
            set = operandSet;
        } else if (operandSet == EMPTY) {
            set = EMPTY;
        } else if (isSingleton(set) && operandSet != NO_SET) {
            set = sets.containsOffice(operandSet, SetStore.getSlot(set)) ? set : EMPTY;
        } else if (isSingleton(operandSet) && set != NO_SET) {
            set = sets.containsOffice(set, SetStore.getSlot(operandSet)) ? operandSet : EMPTY;
        } else if (operandSet != ALL && (operandSet == NO_SET || operandSet != set)) {
            intersectWords(operandSet);
        }
        operand.discardInputs();
        return set != EMPTY;
    }

    private static boolean isSingleton(int set) {
        return set > ALL && set < SetStore.FIRST_STORED_SET;
    }

    private void intersectWords(int operandSet) {
        if (set != NO_SET) {
            words = sets.clearBitmap(words);
            if (set == ALL) {
                Arrays.fill(words, -1L);
            } else {
                sets.addWords(set, words);
            }
        }
        long[] operandWords = operand.decodeInputs();
        long onlyInSet = set == ALL ? 1 : 0;
        long onlyInOperand = 0;
        long common = 0;
        for (int index = 0; index < words.length; index++) {
            onlyInSet |= words[index] & ~operandWords[index];
            onlyInOperand |= operandWords[index] & ~words[index];
            words[index] &= operandWords[index];
            common |= words[index];
        }
        if (common == 0) {
            set = EMPTY;
        } else if (onlyInSet != 0) {
            set = onlyInOperand == 0 ? operandSet : NO_SET;
        }
    }

    /** Adds the intersection to {@code union}, and starts a new one. */
    public void addResult(SetUnion union) {
        if (set == NO_SET) {
            long[] target = union.editWords();
            for (int index = 0; index < words.length; index++) {
                target[index] |= words[index];
            }
        } else {
            union.addSet(set);
        }
        set = ALL;
    }
}
