package dev.slicerelay.rules.predicate;

import dev.slicerelay.model.ValueKind;
import dev.slicerelay.model.condition.ValueOrder;
import dev.slicerelay.model.condition.ValueOrder.Kind;
import dev.slicerelay.rules.catalog.SourceType;
import dev.slicerelay.rules.syntax.PredicateException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Chooses the {@link ValueOrder} that PostgreSQL uses for two operands. */
final class OperandOrders {
    private static final Set<ValueKind> LOCAL_DATE_KINDS = EnumSet.of(ValueKind.DATE, ValueKind.TIMESTAMP);

    private OperandOrders() {}

    /** If {@code equalityOnly}, the order need only tell equal values from unequal ones. */
    static ValueOrder chooseOrder(Operand left, Operand right, boolean equalityOnly) {
        ValueKind kind = left.column().kind();
        if (kind == ValueKind.INTEGER && right.column().kind() == kind) {
            return new ValueOrder(Kind.LONG);
        }
        if (left.type().isExactNumber() && right.type().isExactNumber()) {
            return new ValueOrder(Kind.EXACT_NUMBER);
        }
        if (left.type().isNumber() && right.type().isNumber()) {
            return new ValueOrder(Kind.DOUBLE);
        }
        if (left.type().isString() && right.type().isString()) {
            // Against character(n), varchar is cast to character(n), whereas text and name keep their trailing spaces.
            boolean trimsBoth = List.of(left.type().name(), right.type().name())
                    .containsAll(List.of("bpchar", "character varying"));
            return new ValueOrder(trimsBoth ? Kind.UNPADDED_BYTES : Kind.BYTES);
        }
        if (left.type().equals(right.type())) {
            return chooseSingleTypeOrder(left, equalityOnly);
        }
        if (LOCAL_DATE_KINDS.contains(kind)
                && LOCAL_DATE_KINDS.contains(right.column().kind())) {
            return new ValueOrder(Kind.LOCAL_TIMESTAMP);
        }
        throw new PredicateException("cannot compare " + left.getDescription() + " with " + right.getDescription()
                + "; use operands of the same type");
    }

    private static ValueOrder chooseSingleTypeOrder(Operand left, boolean equalityOnly) {
        SourceType type = left.type();
        if (type.getKind().isLong()) {
            return new ValueOrder(Kind.LONG);
        }
        if (type.name().equals("money")) {
            return new ValueOrder(Kind.MONEY);
        }
        if (type.getKind() == ValueKind.BYTES
                || type.name().equals("uuid")
                || (equalityOnly && type.hasImageEquality())) {
            return new ValueOrder(Kind.BYTES);
        }
        if (!type.enumLabels().isEmpty()) {
            return new ValueOrder(Kind.ENUM, type.enumLabels());
        }
        if (type.name().equals("interval")) {
            return new ValueOrder(Kind.INTERVAL);
        }
        throw new PredicateException(
                "this comparison of " + left.getDescription()
                        + " cannot be evaluated outside PostgreSQL; store its result in a generated column and test that column");
    }
}
