package dev.slicerelay.ledger.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.SelectionAnalysis;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The {@code office_column} rules of one table.
 *
 * @param isComplete whether no row is selected except as {@link #listOffices} says
 * @param fingerprint equal in two definitions only if the rules select the same rows, and those have the same keys
 */
record SelectionRules(Table table, List<ColumnRule> rules, boolean isComplete, long fingerprint) {
    record ColumnRule(int column, Predicate<Row> filter) {}

    /** Returns, by index, the tables that one of {@code writableIds} references, and whose rows can be in a slice without being selected. */
    static Map<Integer, SelectionRules> findTables(Definition definition, Set<Long> writableIds) {
        Schema schema = definition.schema();
        SelectionAnalysis analysis = new SelectionAnalysis(definition);
        Map<Integer, SelectionRules> tables = new HashMap<>();
        for (ForeignKey key : schema.foreignKeys()) {
            if (writableIds.contains(schema.getTable(key.childTable()).id())
                    && !analysis.isAlwaysSelected(key.parentTable())) {
                tables.computeIfAbsent(key.parentTable(), table -> collectRules(definition, table));
            }
        }
        tables.values().removeIf(table -> table.rules.isEmpty());
        return tables;
    }

    private static SelectionRules collectRules(Definition definition, int index) {
        Table table = definition.schema().getTable(index);
        List<Rule> rules = definition.rules().stream()
                .filter(rule -> rule.table() == index)
                .toList();
        // A time window changes a selection without a new version.
        List<Rule> plainRules = rules.stream()
                .filter(rule -> rule.selector() instanceof Rule.OfficeColumn
                        && rule.listTimeBounds().isEmpty())
                .toList();
        // Another spelling of the office id would look like another office.
        boolean isComplete = plainRules.size() == rules.size()
                && definition.getOfficeIdColumn().caseFolding() == null
                && plainRules.stream()
                        .map(rule -> table.columns().get(getColumn(rule)).kind())
                        .allMatch(kind -> kind == ValueKind.INTEGER || kind == ValueKind.TEXT);
        List<?> identity = List.of(
                table.id(),
                isComplete,
                table.getColumns(table.keyColumns()).stream()
                        .map(SelectionRules::describeColumn)
                        .toList(),
                plainRules.stream()
                        .map(rule -> describeColumn(table.columns().get(getColumn(rule))) + rule.getFilterSignature())
                        .sorted()
                        .toList());
        return new SelectionRules(
                table,
                plainRules.stream()
                        .map(rule -> new ColumnRule(
                                getColumn(rule),
                                rule.filter() == null
                                        ? _ -> true
                                        : rule.filter().createPredicate(0)))
                        .toList(),
                isComplete,
                Hashing.hashBytes(identity.toString().getBytes(UTF_8)));
    }

    private static int getColumn(Rule rule) {
        return ((Rule.OfficeColumn) rule.selector()).column();
    }

    private static String describeColumn(Column column) {
        return column.id() + " " + column.kind() + " ";
    }

    Set<String> listOffices(byte[] image) {
        Row row = new RowReader(table.columns()).wrap(image);
        Set<String> officeIds = new HashSet<>();
        for (ColumnRule rule : rules) {
            if (!row.isNull(rule.column) && rule.filter.test(row)) {
                officeIds.add(PostgresText.formatValue(table.columns().get(rule.column), row, rule.column));
            }
        }
        return officeIds;
    }
}
