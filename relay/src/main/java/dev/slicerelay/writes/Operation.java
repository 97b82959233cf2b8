package dev.slicerelay.writes;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One element of a write, with the names that the application used.
 *
 * @param target the name of the table or the function
 * @param values the fields {@code values}, {@code set} or {@code arguments}, whichever the kind has
 */
record Operation(
        Kind kind,
        String target,
        Map<String, Value> key,
        Map<String, Value> values,
        Map<String, Value> additions,
        Map<String, Value> expectations) {
    enum Kind {
        INSERT,
        UPDATE,
        DELETE,
        CALL
    }

    sealed interface Value {}

    record Literal(JsonNode json) implements Value {}

    /** A value that the operation with {@code index} has produced, in this write or in the one with {@code writeId}. */
    record Produced(int index, String column, @Nullable String writeId) implements Value {}
}
