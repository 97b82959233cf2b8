package dev.slicerelay.closure;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.condition.BoundCondition;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Evaluates the slices from scratch, straight from their definition. It shares no logic with the closure. */
public final class ReferenceEvaluator {
    private final Definition definition;
    private final long nowMicros;
    private final Map<RowKey, Row> rows = new LinkedHashMap<>();

    /** For each foreign key, the parent of each child. */
    private final List<Map<RowKey, RowKey>> parents = new ArrayList<>();

    private final Map<RowKey, ForeignKey> danglingReferences = new LinkedHashMap<>();

    /**
     * Both ends of each foreign key, and each office column and the office id, must have the same type.
     * Only a reference to a case-insensitive key may have capitals.
     */
    public ReferenceEvaluator(Definition definition, Map<RowKey, byte[]> images) {
        this(definition, images, 0);
    }

    public ReferenceEvaluator(Definition definition, Map<RowKey, byte[]> images, long nowMicros) {
        this.definition = definition;
        this.nowMicros = nowMicros;
        images.forEach((key, image) -> rows.put(
                key, new RowReader(definition.schema().getTable(key.table()).columns()).wrap(image)));
        for (ForeignKey foreignKey : definition.schema().foreignKeys()) {
            Map<List<String>, RowKey> owners = new HashMap<>();
            Map<RowKey, RowKey> parentsByChild = new LinkedHashMap<>();
            visitValues(foreignKey.parentTable(), foreignKey.parentColumns(), owners::put);
            visitValues(foreignKey.childTable(), foreignKey.childColumns(), (values, child) -> {
                if (!holdsReference(foreignKey, child)) {
                    return;
                }
                RowKey parent = owners.get(values.stream()
                        .map(value -> value.toLowerCase(Locale.ROOT))
                        .toList());
                if (parent == null) {
                    danglingReferences.put(child, foreignKey);
                } else {
                    parentsByChild.put(child, parent);
                }
            });
            parents.add(parentsByChild);
        }
    }

    private boolean holdsReference(ForeignKey key, RowKey child) {
        return key.where() == null
                || new BoundCondition(
                                key.where().condition(),
                                definition.schema().getTable(key.childTable()).columns())
                        .createPredicate(0)
                        .test(rows.get(child));
    }

    /** Returns the rows that reference a missing parent, each with one such foreign key. */
    public Map<RowKey, ForeignKey> getDanglingReferences() {
        return danglingReferences;
    }

    /** Returns the slice of each existing office, by office id. */
    public Map<String, Set<RowKey>> computeSlices() {
        Map<String, Set<RowKey>> slices = new TreeMap<>();
        listOfficeIds().forEach(officeId -> slices.put(officeId, computeSlice(officeId)));
        return slices;
    }

    public List<String> listOfficeIds() {
        List<String> officeIds = new ArrayList<>();
        visitValues(
                definition.officesTable(),
                definition.schema().getTable(definition.officesTable()).keyColumns(),
                (values, _) -> officeIds.add(values.getFirst()));
        return officeIds;
    }

    /** Returns the slice of an existing office. */
    public Set<RowKey> computeSlice(String officeId) {
        Set<RowKey> slice = new LinkedHashSet<>();
        repeatUntilStable(slice, () -> definition.rules().forEach(rule -> applyRule(rule, officeId, slice)));
        repeatUntilStable(
                slice,
                () -> parents.forEach(parentsByChild -> parentsByChild.forEach((child, parent) -> {
                    if (slice.contains(child)) {
                        slice.add(parent);
                    }
                })));
        return slice;
    }

    private static void repeatUntilStable(Set<RowKey> slice, Runnable step) {
        int previousSize = -1;
        while (slice.size() != previousSize) {
            previousSize = slice.size();
            step.run();
        }
    }

    private void applyRule(Rule rule, String officeId, Set<RowKey> selected) {
        Rule.Filter filter = rule.filter();
        Set<RowKey> rowKeys = findMatches(rule, rule.listSelectors().getFirst(), officeId, selected);
        rule.listSelectors().stream()
                .skip(1)
                .forEach(other -> rowKeys.retainAll(findMatches(rule, other, officeId, selected)));
        rowKeys.stream()
                .filter(key ->
                        filter == null || filter.createPredicate(nowMicros).test(rows.get(key)))
                .forEach(selected::add);
    }

    private Set<RowKey> findMatches(Rule rule, Rule.BasicSelector basic, String officeId, Set<RowKey> selected) {
        Set<RowKey> rowKeys = new LinkedHashSet<>();
        BiConsumer<RowKey, Boolean> selector = (key, matches) -> {
            if (matches) {
                rowKeys.add(key);
            }
        };
        switch (basic) {
            case Rule.AllOffices _ -> visitValues(rule.table(), List.of(), (_, key) -> selector.accept(key, true));
            case Rule.OfficeColumn office ->
                visitValues(
                        rule.table(),
                        List.of(office.column()),
                        (values, key) -> selector.accept(key, values.contains(officeId)));
            case Rule.ChildOf via ->
                parents.get(via.foreignKey())
                        .forEach((child, parent) -> selector.accept(child, selected.contains(parent)));
            case Rule.ParentOf via ->
                parents.get(via.foreignKey())
                        .forEach((child, parent) -> selector.accept(parent, selected.contains(child)));
        }
        return rowKeys;
    }

    /** Visits the rows of {@code table} that have no NULL in {@code columns}. */
    private void visitValues(int table, List<Integer> columns, BiConsumer<List<String>, RowKey> consumer) {
        rows.forEach((key, row) -> {
            if (key.table() == table) {
                formatValues(row, columns).ifPresent(values -> consumer.accept(values, key));
            }
        });
    }

    static Optional<List<String>> formatValues(Row row, List<Integer> columns) {
        List<String> values = new ArrayList<>();
        for (int column : columns) {
            if (row.isNull(column)) {
                return Optional.empty();
            }
            values.add(row.isLong(column) ? Long.toString(row.getLong(column)) : row.getString(column));
        }
        return Optional.of(values);
    }
}
