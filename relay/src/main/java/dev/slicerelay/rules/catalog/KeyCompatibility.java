package dev.slicerelay.rules.catalog;

import dev.slicerelay.model.ValueKind;
import java.util.List;
import java.util.Optional;

/** Decides whether {@link ReferenceKey} and an office database match two columns exactly as PostgreSQL does. */
public final class KeyCompatibility {
    /** SQLite converts a number below 10^-4 to text with an exponent, which no exact numeric text equals. */
    private static final int MAX_SCALE_WITHOUT_EXPONENT = 4;

    private KeyCompatibility() {}

    /** Returns why {@code child} cannot reference {@code parent}, with the fix. */
    public static Optional<String> findRefusal(SourceColumn child, SourceColumn parent) {
        for (SourceColumn column : List.of(parent, child)) {
            if (!column.collation().deterministic()) {
                return Optional.of("column " + column.name() + " has the nondeterministic collation "
                        + column.collation().name()
                        + ", whose equality an office cannot reproduce; give both columns a deterministic collation");
            }
            if (!column.type().hasImageEquality() && !column.type().isComparableText()) {
                return Optional.of(
                        "column " + column.name() + " has type " + column.type().name()
                                + ", in which equal values can have different text; change both columns to a type such as text, bigint or uuid");
            }
        }
        return areTypesCompatible(child, parent)
                ? Optional.empty()
                : Optional.of("an office cannot compare column " + child.name() + " of type "
                        + child.replicated().sqlType() + " with column " + parent.name() + " of type "
                        + parent.replicated().sqlType() + "; give both columns the same type");
    }

    private static boolean areTypesCompatible(SourceColumn child, SourceColumn parent) {
        if (child.replicated().kind() == ValueKind.DECIMAL
                && parent.replicated().kind() == ValueKind.NUMERIC) {
            return child.replicated().scale() >= 0 && child.replicated().scale() <= MAX_SCALE_WITHOUT_EXPONENT;
        }
        if (parent.replicated().kind() == ValueKind.DOUBLE && child.replicated().kind() == ValueKind.INTEGER) {
            // The cast from bigint rounds, whereas SQLite compares an integer with a float exactly.
            return !child.type().name().equals("bigint");
        }
        return child.type().equals(parent.type())
                || (child.type().isExactNumber() && parent.type().isExactNumber())
                || (child.type().isComparableText() && parent.type().isComparableText());
    }
}
