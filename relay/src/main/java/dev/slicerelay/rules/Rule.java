package dev.slicerelay.rules;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.condition.TimeBound;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One compiled rule, which selects rows of {@code table}.
 *
 * @param line the rule's line in the rules file
 */
public record Rule(int table, Selector selector, @Nullable Filter filter, int line) {
    /** Decides for which offices a row is selected. */
    public sealed interface Selector {}

    /** A selector that has no others inside it. */
    public sealed interface BasicSelector extends Selector {}

    /** A selector that follows {@code foreignKey}, an index into the schema's foreign keys. */
    public sealed interface LinkSelector extends BasicSelector {
        int foreignKey();
    }

    /** Selects a row for the offices for which each of at least two {@code selectors} does. See {@link #intersectSelectors}. */
    public record AllOf(List<BasicSelector> selectors) implements Selector {}

    /** Selects a row for every office. */
    public record AllOffices() implements BasicSelector {}

    /** Selects a row for the office whose id equals {@code column}. */
    public record OfficeColumn(int column) implements BasicSelector {}

    /** Selects the children of selected rows through {@code foreignKey}, an index into the schema's foreign keys. */
    public record ChildOf(int foreignKey) implements LinkSelector {}

    /** Selects the parents of selected rows through {@code foreignKey}, an index into the schema's foreign keys. */
    public record ParentOf(int foreignKey) implements LinkSelector {}

    /**
     * A {@code where} predicate.
     *
     * @param sql the predicate with the current, quoted and unqualified column names
     * @param signature equal only for two predicates of a table that select the same rows. It does not depend on names.
     * @param predicates gives, for the clock in microseconds since 1970, a thread-safe test that is true exactly when
     *     PostgreSQL evaluates {@code sql} to true
     * @param timeBounds its comparisons with the clock
     */
    public record Filter(
            String sql, String signature, LongFunction<Predicate<Row>> predicates, List<TimeBound> timeBounds) {
        /** Creates a filter that does not read the clock. */
        public Filter(String sql, String signature, Predicate<Row> predicate) {
            this(sql, signature, _ -> predicate, List.of());
        }

        public Predicate<Row> createPredicate(long nowMicros) {
            return predicates.apply(nowMicros);
        }
    }

    /** Returns the intersection of {@code selectors} in a normal form, which depends neither on their order nor on repetitions. */
    public static Selector intersectSelectors(List<BasicSelector> selectors) {
        List<BasicSelector> restricting = selectors.stream()
                .filter(selector -> !(selector instanceof AllOffices))
                .distinct()
                .sorted(Comparator.comparing(Object::toString))
                .toList();
        return switch (restricting.size()) {
            case 0 -> new AllOffices();
            case 1 -> restricting.getFirst();
            default -> new AllOf(restricting);
        };
    }

    /** Returns the selectors that must all select a row. */
    public List<BasicSelector> listSelectors() {
        return switch (selector) {
            case AllOf(List<BasicSelector> selectors) -> selectors;
            case BasicSelector basic -> List.of(basic);
        };
    }

    /** Returns those of {@link #listSelectors} that follow a foreign key. */
    public List<LinkSelector> listLinks() {
        return listSelectors().stream()
                .filter(LinkSelector.class::isInstance)
                .map(LinkSelector.class::cast)
                .toList();
    }

    /** Returns the columns that must hold the office id. */
    public List<Integer> listOfficeColumns() {
        return listSelectors().stream()
                .flatMap(basic -> basic instanceof OfficeColumn(int column) ? Stream.of(column) : Stream.empty())
                .toList();
    }

    /** Returns whether the rule selects a row only if the row's parent through {@code foreignKey} is selected. */
    public boolean requiresParent(int foreignKey) {
        return listSelectors().contains(new ChildOf(foreignKey));
    }

    public List<TimeBound> listTimeBounds() {
        return filter == null ? List.of() : filter.timeBounds();
    }

    /** Returns the filter's signature, which is empty without a filter. */
    public String getFilterSignature() {
        return filter == null ? "" : filter.signature();
    }
}
