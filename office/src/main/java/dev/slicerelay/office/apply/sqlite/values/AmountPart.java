package dev.slicerelay.office.apply.sqlite.values;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.slicerelay.model.Column;
import dev.slicerelay.office.apply.catalog.LocalTable;
import org.jspecify.annotations.Nullable;

/** What one local column stores of a replicated value. See {@code DigitsColumns}. */
public enum AmountPart {
    /** The column has no digits column. */
    WHOLE,
    NUMBER,
    DIGITS;

    /** Returns the part that {@code column} itself stores. */
    public static AmountPart forColumn(LocalTable table, Column column) {
        return table.findDigitsColumn(column).isPresent() ? NUMBER : WHOLE;
    }

    /** Returns this part of a result of {@link SqliteValueCodec#encodeValue}. */
    @Nullable
    public Object extractValue(@Nullable Object value) {
        return switch (this) {
            case WHOLE -> value;
            case NUMBER ->
                value instanceof byte[] digits && SqliteAmounts.isDecimal(digits)
                        ? (Object) SqliteAmounts.roundAmount(digits)
                        : value;
            case DIGITS ->
                value instanceof byte[] digits && SqliteAmounts.isDecimal(digits) ? new String(digits, US_ASCII) : null;
        };
    }
}
