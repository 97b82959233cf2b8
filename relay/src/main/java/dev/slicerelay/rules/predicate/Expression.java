package dev.slicerelay.rules.predicate;

import dev.slicerelay.rules.catalog.SourceColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax tree of a {@code where} predicate. */
public sealed interface Expression {
    /** A column of the rule's table. */
    record ColumnReference(SourceColumn column) implements Expression {}

    /** A value that depends on the current time alone. */
    sealed interface Clock extends Expression {}

    record CurrentTime() implements Clock {}

    record DateOf(Clock operand) implements Clock {}

    /** Adds or, if {@code sign} is -1, subtracts an interval or a number of days. */
    record Shift(Clock operand, int sign, Constant amount) implements Clock {}

    /**
     * A literal with at most one cast.
     *
     * @param literal the literal's token, with its quotes
     * @param sql the whole constant
     * @param tokenIndex the index of its first token in the predicate, or -1 if it is implied
     */
    record Constant(String literal, String sql, int tokenIndex) implements Expression {
        /** Returns whether PostgreSQL infers the type from the other operand. */
        boolean isUntyped() {
            return literal.equals(sql) && (literal.endsWith("'") || literal.equalsIgnoreCase("null"));
        }
    }

    /** An operand followed by {@code COLLATE "C"}. */
    record ByteOrdered(Expression operand) implements Expression {}

    record Comparison(String operator, Expression left, Expression right) implements Expression {}

    /** An IN list of at least two constants, which PostgreSQL converts to one common type. */
    record InList(Expression operand, List<Constant> constants) implements Expression {}

    record Like(
            Expression operand,
            Expression pattern,
            @Nullable Expression escape) implements Expression {}

    record IsNull(Expression operand) implements Expression {}

    record IsTrue(Expression operand) implements Expression {}

    record Not(Expression operand) implements Expression {}

    record And(List<Expression> operands) implements Expression {}

    record Or(List<Expression> operands) implements Expression {}
}
