package dev.slicerelay.closure;

import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.OfficeSets;
import dev.slicerelay.store.PagedArray;
import dev.slicerelay.store.Region;
import dev.slicerelay.store.Scalar;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * For one rule, the offices that each row's own values allow: none if it fails the filter, the named office for an
 * {@code office_column} rule, and otherwise all. It is stored so that propagation reads no images.
 */
final class RuleMask extends GraphNode {
    final TableGraph table;
    Rule rule;

    private final OfficeDirectory offices;

    /** A set, or the negative marker of an office without a slot. */
    private final PagedArray values;

    private final Scalar hasMarkers;
    private final boolean isConstant;
    private Table layout;
    private ToIntFunction<Row> evaluator;

    RuleMask(Region region, TableGraph table, Rule rule, Table layout, OfficeDirectory offices) {
        super(region);
        this.table = table;
        this.offices = offices;
        values = region.getMemory().createArray();
        hasMarkers = region.getMemory().createScalar();
        isConstant = isConstant(rule);
        bindRule(rule, layout);
        if (!isConstant) {
            table.masks.add(this);
        }
    }

    /** Returns whether the mask of {@code rule} allows all offices for every row, and so stores nothing. */
    static boolean isConstant(Rule rule) {
        return rule.filter() == null && !(rule.selector() instanceof Rule.OfficeColumn);
    }

    @Override
    int getRowLimit() {
        return table.getRowLimit();
    }

    @Override
    void disconnectInputs() {
        table.masks.remove(this);
    }

    /** Switches to another definition's version of the rule, which gives each row the same value. */
    void bindRule(Rule nextRule, Table nextLayout) {
        rule = nextRule;
        layout = nextLayout;
        evaluator = createEvaluator();
    }

    int getSet(int row) {
        return isConstant ? OfficeSets.ALL : Math.max(OfficeSets.EMPTY, values.getInt(row));
    }

    /** Returns a function for one thread, whose results {@link #setValue} stores. */
    ToIntFunction<Row> createEvaluator() {
        Rule.Filter filter = rule.filter();
        Predicate<Row> predicate = filter == null ? _ -> true : filter.predicate();
        if (!(rule.selector() instanceof Rule.OfficeColumn selector)) {
            return row -> predicate.test(row) ? OfficeSets.ALL : OfficeSets.EMPTY;
        }
        ReferenceKey encoder = offices.createEncoder(layout, selector.column());
        return row -> {
            byte[] key = encoder.encodeChild(row);
            return key != null && predicate.test(row) ? offices.findSet(key) : OfficeSets.EMPTY;
        };
    }

    /** Allows concurrent {@link #setValue} calls for distinct rows below {@code rowLimit}. */
    void reserveRows(int rowLimit) {
        values.reserveBytes((long) rowLimit * Integer.BYTES);
    }

    /** Stores a result of an evaluator and returns whether it differs from the stored one. */
    boolean setValue(int row, int value) {
        if (value == values.getInt(row)) {
            return false;
        }
        if (value < 0) {
            hasMarkers.set(1);
        }
        values.setInt(row, value);
        return true;
    }

    /** Evaluates the row's {@code columns}, which are null if it was deleted, and returns whether the mask changed. */
    boolean updateRow(int row, @Nullable Row columns) {
        return setValue(row, columns == null ? OfficeSets.EMPTY : evaluator.applyAsInt(columns));
    }

    /** Visits the rows that may name an office created in this batch. It scans only if some row names no office. */
    void findResolvedRows(int rowLimit, IntConsumer consumer) {
        if (hasMarkers.get() == 0) {
            return;
        }
        hasMarkers.set(0);
        for (int row = 0; row < rowLimit; row++) {
            int value = values.getInt(row);
            if (value < 0 && offices.getResolvedMarkers().contains(value)) {
                consumer.accept(row);
            }
            if (values.getInt(row) < 0) {
                hasMarkers.set(1);
            }
        }
    }
}
