package dev.slicerelay.writes;

import dev.slicerelay.rules.WriteRules.ColumnId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The value of one parameter of a {@link Step}. */
sealed interface Argument {
    /** A value in PostgreSQL's text form, or NULL. */
    record Text(@Nullable String value) implements Argument {}

    /** The output with {@code outputIndex} of an earlier operation of the same write. */
    record Output(int operation, int outputIndex) implements Argument {}

    /** A value in the result of an earlier write. */
    record Earlier(String writeId, int operation, String column) implements Argument {}

    /**
     * A value from a write that was made in a lost history, which may be a key that only that history generated.
     *
     * @param origins the columns of whose values it may be one; empty if that is unknown
     */
    record PossibleKey(String value, List<ColumnId> origins) implements Argument {}
}
