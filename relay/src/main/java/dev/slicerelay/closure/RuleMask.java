package dev.slicerelay.closure;

import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.condition.TimeBound;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.Region;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.Scalar;
import dev.slicerelay.store.sets.OfficeSets;
import java.util.List;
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
    private final PackedArray values;

    private final Scalar hasMarkers;
    final boolean isConstant;
    /** One for each of the filter's comparisons with the clock. */
    private final TimeIndex[] timeIndexes;

    private List<TimeBound> timeBounds;
    private long nowMicros;
    private Table layout;
    private ToIntFunction<Row> evaluator;

    RuleMask(Region region, TableGraph table, Rule rule, Table layout, OfficeDirectory offices, long nowMicros) {
        super(region);
        this.table = table;
        this.offices = offices;
        values = region.getMemory().createPackedArray();
        hasMarkers = region.getMemory().createScalar();
        isConstant = isConstant(rule);
        this.nowMicros = nowMicros;
        bindRule(rule, layout);
        timeIndexes = timeBounds.stream()
                .map(bound -> new TimeIndex(region.getMemory(), bound.computeThreshold(nowMicros)))
                .toArray(TimeIndex[]::new);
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
        timeBounds = rule.listTimeBounds();
        evaluator = createEvaluator();
    }

    int getSet(int row) {
        return isConstant ? OfficeSets.ALL : Math.max(OfficeSets.EMPTY, values.getInt(row));
    }

    boolean readsClock() {
        return timeIndexes.length > 0;
    }

    /** Sets the time of later evaluations, and visits the rows whose result that may change. */
    void setClock(long newMicros, IntConsumer consumer) {
        nowMicros = newMicros;
        evaluator = createEvaluator();
        for (int index = 0; index < timeIndexes.length; index++) {
            timeIndexes[index].moveThreshold(
                    timeBounds.get(index).computeThreshold(newMicros), getRowLimit(), consumer);
        }
    }

    /** Returns the rule's filter at the time of the last batch. */
    Predicate<Row> createPredicate() {
        Rule.Filter filter = rule.filter();
        return filter == null ? _ -> true : filter.createPredicate(nowMicros);
    }

    /** Returns a function for one thread, whose results {@link #setValue} stores. */
    ToIntFunction<Row> createEvaluator() {
        Predicate<Row> predicate = createPredicate();
        if (!(rule.selector() instanceof Rule.OfficeColumn selector)) {
            return row -> predicate.test(row) ? OfficeSets.ALL : OfficeSets.EMPTY;
        }
        ReferenceKey encoder = offices.createEncoder(layout, selector.column());
        return row -> {
            byte[] key = encoder.encodeChild(row);
            return key != null && predicate.test(row) ? offices.findSet(key) : OfficeSets.EMPTY;
        };
    }

    /** Allows concurrent {@link #setValue} and {@link #storeTimes} calls for distinct rows below {@code rowLimit}. */
    void reserveRows(int rowLimit) {
        values.reserveLength(rowLimit);
        for (TimeIndex index : timeIndexes) {
            index.reserveRows(rowLimit);
        }
    }

    /** Stores the times in the row's {@code columns}, which are null if it was deleted. {@link #indexTimes} must follow. */
    void storeTimes(int row, @Nullable Row columns) {
        for (int index = 0; index < timeIndexes.length; index++) {
            timeIndexes[index].storeTime(
                    row,
                    columns == null ? TimeBound.MAX_TIME : timeBounds.get(index).getRowTime(columns));
        }
    }

    void indexTimes(int fromRow, int toRow) {
        for (TimeIndex index : timeIndexes) {
            for (int row = fromRow; row < toRow; row++) {
                index.indexRow(row);
            }
        }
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
        storeTimes(row, columns);
        indexTimes(row, row + 1);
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
