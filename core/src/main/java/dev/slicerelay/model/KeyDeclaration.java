package dev.slicerelay.model;

import java.util.List;

/**
 * An operator's statement of which row is which across a change of a table's key. It applies to the rows for which nothing else is proven.
 *
 * @param columns for {@link Match#COLUMNS}, indexes into the table
 */
public record KeyDeclaration(Match match, List<Integer> columns) {
    /** What the same row has before and after the change. */
    public enum Match {
        /** A key with the same text. */
        COPY,
        /** Equal values in some columns. */
        COLUMNS,
        /** Nothing, so the earlier rows have left. */
        NONE
    }

    public KeyDeclaration {
        columns = List.copyOf(columns);
    }
}
