package dev.slicerelay.rules;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.condition.TimeBound;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One compiled rule, which selects rows of {@code table}.
 *
 * @param line the rule's line in the rules file
 */
public record Rule(int table, Selector selector, @Nullable Filter filter, int line) {
    /** Decides for which offices a row is selected. */
    public sealed interface Selector {}

    /** Selects a row for every office. */
    public record AllOffices() implements Selector {}

    /** Selects a row for the office whose id equals {@code column}. */
    public record OfficeColumn(int column) implements Selector {}

    /** Selects the children of selected rows through {@code foreignKey}, an index into the schema's foreign keys. */
    public record ChildOf(int foreignKey) implements Selector {}

    /** Selects the parents of selected rows through {@code foreignKey}, an index into the schema's foreign keys. */
    public record ParentOf(int foreignKey) implements Selector {}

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

    public List<TimeBound> listTimeBounds() {
        return filter == null ? List.of() : filter.timeBounds();
    }

    /** Returns the filter's signature, which is empty without a filter. */
    public String getFilterSignature() {
        return filter == null ? "" : filter.signature();
    }
}
