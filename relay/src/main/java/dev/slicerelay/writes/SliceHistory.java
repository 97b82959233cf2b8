package dev.slicerelay.writes;

import dev.slicerelay.model.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a relay knows of the rows that offices have held. Thread-safe. */
public interface SliceHistory {
    /** For a caller that has no ledger. */
    SliceHistory EMPTY = (_, _) -> Answer.UNKNOWN;

    enum Answer {
        YES,
        NO,
        UNKNOWN,
        /** The answer needs a search, or the relay is behind or changing its definition. */
        LATER
    }

    /**
     * Asks whether a row was in an office's slice, or was selected for it.
     *
     * @param position is in the source's history
     * @param key the text of each column by its id. Unless those are the table's key, the answer is unknown.
     */
    record Question(
            String officeId, Position position, long tableId, Map<Integer, String> key, boolean needsSelection) {
        static Map<Integer, String> createKey(List<Integer> columnIds, List<String> values) {
            Map<Integer, String> key = new HashMap<>();
            for (int index = 0; index < columnIds.size(); index++) {
                key.put(columnIds.get(index), values.get(index));
            }
            return key;
        }
    }

    /** Without {@code maySearch}, this takes microseconds. */
    Answer findAnswer(Question question, boolean maySearch);

    /** Answers {@code question} for the relay's own position, in microseconds. */
    default Answer findAnswerAtHead(Question question) {
        return Answer.UNKNOWN;
    }

    /** Returns whether, as far as the relay has read, one row has had the key of {@code question} ever since its position. */
    default boolean isSameRow(Question question) {
        return true;
    }

    /** Returns the {@link System#nanoTime} up to which the relay has all of the source's commits. */
    default long getConfirmedNanos() {
        return System.nanoTime();
    }

    /** Returns the relay's own position, or {@link Position#NONE}. */
    default Position getHead() {
        return Position.NONE;
    }
}
