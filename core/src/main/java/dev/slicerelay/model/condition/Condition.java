package dev.slicerelay.model.condition;

import dev.slicerelay.model.Column;
import java.util.List;

/**
 * A predicate on one row, in SQL's three-valued logic, with every type resolved. It is a value that names columns by id,
 * so it survives renames and can be sent to offices. {@link BoundCondition} evaluates it.
 */
public sealed interface Condition {
    record And(List<Condition> conditions) implements Condition {}

    record Or(List<Condition> conditions) implements Condition {}

    record Not(Condition condition) implements Condition {}

    /** IS TRUE or IS UNKNOWN. */
    record HasResult(Condition condition, Truth result) implements Condition {}

    record Constant(Truth result) implements Condition {}

    record IsNull(int columnId) implements Condition {}

    /** {@code operator} consists of the symbols, out of less, equal and greater, for which the result is true. */
    record Comparison(ValueOrder order, Operand left, String operator, Operand right) implements Condition {}

    /** Compares a date or timestamp with a value of the clock. {@code operator} is as in {@link Comparison}. */
    record TimeComparison(Operand left, String operator, ClockExpression right) implements Condition {}

    /** {@code texts} are non-NULL values of the type of {@code elementType}. */
    record InList(ValueOrder order, Operand operand, Column elementType, List<String> texts) implements Condition {}

    /** The escape character of {@code pattern} is the backslash. */
    record Like(int columnId, String pattern) implements Condition {}

    /** One side of a comparison. */
    sealed interface Operand {}

    record ColumnValue(int columnId) implements Operand {}

    /** A non-NULL value in PostgreSQL's text form. */
    record Literal(Column type, String text) implements Operand {}

    /** A result of a condition. */
    enum Truth {
        FALSE,
        TRUE,
        UNKNOWN;

        public static Truth of(boolean value) {
            return value ? TRUE : FALSE;
        }

        Truth negate() {
            return this == UNKNOWN ? UNKNOWN : of(this == FALSE);
        }
    }
}
