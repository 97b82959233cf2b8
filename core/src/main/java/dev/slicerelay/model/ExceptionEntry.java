package dev.slicerelay.model;

import java.util.List;

/**
 * A row in which an office deliberately differs from its slice.
 *
 * @param table the table's display name
 * @param key the key values in PostgreSQL's text form
 * @param blocker for a held or retained row, the row that causes it as {@code table(value, ...)}; otherwise empty
 */
public record ExceptionEntry(
        String table, List<String> key, State state, String reason, String blocker, Effect effect) {
    /** An office truncates each longer text and key value to this length, and appends an ellipsis. */
    public static final int MAX_TEXT_LENGTH = 3_000;

    /** Why the row differs. */
    public enum State {
        PARKED,
        HELD,
        RETAINED
    }

    /** How the office's table differs from the slice. */
    public enum Effect {
        MISSING,
        OUTDATED,
        EXTRA
    }

    /** Names a row as {@link #blocker} does. */
    public static String formatLabel(String table, List<String> key) {
        return table + "(" + String.join(", ", key) + ")";
    }

    /** Returns whether a reported entry cannot identify {@code key}, which may be a whole or a truncated one. */
    public static boolean exceedsTextLength(List<String> key) {
        return key.stream().anyMatch(value -> value.length() > MAX_TEXT_LENGTH);
    }

    /** Returns how many more rows than its slice the office holds because of this entry. */
    public int countAddedRows() {
        return switch (effect) {
            case MISSING -> -1;
            case OUTDATED -> 0;
            case EXTRA -> 1;
        };
    }

    public String formatLabel() {
        return formatLabel(table, key);
    }
}
