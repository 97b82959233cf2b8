package dev.slicerelay.rules;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The rules compiled against one state of the source catalog: everything that defines the slices, except the rows.
 *
 * @param id equal for two definitions exactly when they differ at most in unique keys, indexes and the order of the rules
 * @param schema the captured tables
 * @param officesTable the table whose single key column is the office id
 * @param officesTableReplicated false if no rule or reference reaches the offices table. It is then the last table of
 *     {@code schema}, with only its key column and no foreign key.
 */
public record Definition(long id, Schema schema, int officesTable, boolean officesTableReplicated, List<Rule> rules) {
    private static final Duration CONTINUOUS_CLOCK_PERIOD = Duration.ofSeconds(15);

    public Definition {
        rules = List.copyOf(rules);
    }

    public Table getOfficesTable() {
        return schema.getTable(officesTable);
    }

    public Column getOfficeIdColumn() {
        return getOfficesTable().columns().get(getOfficesTable().keyColumns().getFirst());
    }

    /** Returns the period at whose multiples the time windows need a horizon, on an idle source too. It is zero without a window. */
    public Duration computeClockPeriod() {
        return rules.stream()
                .flatMap(rule -> rule.listTimeBounds().stream())
                .map(bound -> bound.changesDaily() ? Duration.ofDays(1) : CONTINUOUS_CLOCK_PERIOD)
                .min(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }

    /** Returns the tables that exist at offices, which have the same indexes as in {@link #schema}. */
    public Schema getOfficeSchema() {
        return officesTableReplicated
                ? schema
                : new Schema(schema.catalogId(), schema.tables().subList(0, officesTable), schema.foreignKeys());
    }

    /** Returns the distinct rules, in an order that does not depend on the rules file. */
    public List<Rule> listCanonicalRules() {
        Map<String, Rule> sorted = new TreeMap<>();
        rules.forEach(
                rule -> sorted.putIfAbsent(rule.table() + " " + rule.selector() + rule.getFilterSignature(), rule));
        return List.copyOf(sorted.values());
    }

    /**
     * Returns whether {@code other} has the same key graph, so that a store can switch to it without a rebuild. They may
     * differ in names, indexes, predicates, and columns that are in no key, foreign key or {@code office_column}.
     */
    public boolean hasSameGraph(Definition other) {
        return describeGraph().equals(other.describeGraph());
    }

    private List<Object> describeGraph() {
        List<Object> parts = new ArrayList<>(List.of(schema.catalogId(), officesTable, officesTableReplicated));
        for (int table = 0; table < schema.tables().size(); table++) {
            parts.add(describeColumns(table, schema.getTable(table).keyColumns()));
        }
        for (ForeignKey key : schema.foreignKeys()) {
            parts.add(List.of(
                    describeColumns(key.childTable(), key.childColumns()),
                    describeColumns(key.parentTable(), key.parentColumns()),
                    key.computeSignature(schema)));
        }
        for (Rule rule : listCanonicalRules()) {
            parts.add(List.of(rule.table(), describeSelector(rule)));
        }
        return parts;
    }

    private Object describeSelector(Rule rule) {
        return switch (rule.selector()) {
            case Rule.OfficeColumn(int column) -> describeColumns(rule.table(), List.of(column));
            case Rule.ChildOf selector -> selector;
            // Without a predicate, these make some references redundant, which the graph then omits.
            case Rule.AllOffices _, Rule.ParentOf _ -> List.of(rule.selector(), rule.filter() == null);
        };
    }

    private Object describeColumns(int table, List<Integer> columns) {
        return List.of(
                schema.getTable(table).id(),
                Column.getLayout(schema.getTable(table).getColumns(columns)));
    }
}
