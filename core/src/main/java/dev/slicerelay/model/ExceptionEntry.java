package dev.slicerelay.model;

import java.util.List;

/**
 * A row in which an office deliberately differs from its slice.
 *
 * @param table the table's display name
 * @param key the key values in PostgreSQL's text form
 * @param blocker for a held or retained row, the row that causes it as {@code table(value, ...)}; otherwise empty
 */
public record ExceptionEntry(String table, List<String> key, State state, String reason, String blocker) {
    /** Why the row differs. */
    public enum State {
        PARKED,
        HELD,
        RETAINED
    }
}
