package dev.slicerelay.writes;

import org.jspecify.annotations.Nullable;

/** Describes an error to an office by its SQLSTATE alone, because the server's text can quote rows outside the slice. */
final class SqlStates {
    static final String LOCK_NOT_AVAILABLE = "55P03";
    static final String DEADLOCK = "40P01";
    static final String QUERY_CANCELED = "57014";

    private SqlStates() {}

    static boolean isContention(@Nullable String state) {
        return LOCK_NOT_AVAILABLE.equals(state) || DEADLOCK.equals(state);
    }

    static String describeState(String state) {
        return switch (state) {
            case "23502" -> "a column that cannot be NULL has no value";
            case "23503" -> "a foreign key is violated";
            case "23505" -> "a unique constraint is violated";
            case "23514" -> "a check constraint is violated";
            case "22001" -> "a value is too long for its column";
            case "22003" -> "a number is out of range";
            case "428C9" -> "it sets a column that the source generates";
            case QUERY_CANCELED -> "it exceeded the time limit or was canceled";
            default ->
                switch (state.substring(0, 2)) {
                    case "22" -> "a value is invalid for its type";
                    case "23" -> "a constraint is violated";
                    case "P0" -> "a trigger or a function raised an error";
                    default -> "the source raised an error";
                };
        };
    }
}
