package dev.slicerelay.model.condition;

import java.util.List;

/**
 * The order in which PostgreSQL compares two operands, after its implicit casts.
 *
 * @param enumLabels in ascending order; empty unless {@code kind} is {@link Kind#ENUM}
 */
public record ValueOrder(Kind kind, List<String> enumLabels) {
    public ValueOrder(Kind kind) {
        this(kind, List.of());
    }

    /** The type to which both operands are converted. */
    public enum Kind {
        LONG,
        EXACT_NUMBER,
        DOUBLE,
        MONEY,
        /** Unsigned bytes. A character(n) has no trailing spaces. */
        BYTES,
        /** As {@link #BYTES}, but neither operand has trailing spaces. */
        UNPADDED_BYTES,
        /** A date or a timestamp without time zone. */
        LOCAL_TIMESTAMP,
        INTERVAL,
        ENUM
    }
}
