package dev.slicerelay.writes;

import static dev.slicerelay.writes.Rejection.quoteText;

import dev.slicerelay.capture.horizon.WriteNames;
import dev.slicerelay.rules.DeliveredTable;
import dev.slicerelay.rules.WriteRules;
import dev.slicerelay.rules.WriteRules.CallableFunction;
import dev.slicerelay.rules.WriteRules.ColumnId;
import dev.slicerelay.rules.WriteRules.WritableColumn;
import dev.slicerelay.rules.WriteRules.WritableTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Resolves the names in the writes that were made under one schema. A name denotes what it did in that schema, or else what it does
 * now. An office's schema does not show a table that only goes up, so there a name also denotes what it last did. Not thread-safe.
 */
final class NameScope {
    /** An office can spell one name in many ways. */
    private static final int MAX_CACHED_NAME_COUNT = 10_000;

    private final WriteRules rules;

    /** The tables of each version of the names, in the order of preference. */
    private final List<DeliveredTable> tables = new ArrayList<>();

    private final Map<String, WritableTable> tablesByName = new HashMap<>();
    private final Map<List<?>, WritableColumn> columnsByName = new HashMap<>();
    private final Map<ColumnId, String> namesByColumn = new HashMap<>();

    NameScope(WriteRules rules, List<WriteNames> history, long namesId) {
        this.rules = rules;
        history.stream()
                .filter(names -> names.id() == namesId)
                .limit(1)
                .flatMap(names -> names.tables().stream())
                .forEach(tables::add);
        tables.addAll(rules.names());
        history.stream()
                .flatMap(names -> names.tables().stream())
                .filter(this::onlyGoesUp)
                .forEach(tables::add);
    }

    private boolean onlyGoesUp(DeliveredTable table) {
        return rules.findTable(table.id())
                .filter(writable -> !writable.isReplicated())
                .isPresent();
    }

    WritableTable resolveTable(String name) {
        if (tablesByName.size() + columnsByName.size() > MAX_CACHED_NAME_COUNT) {
            tablesByName.clear();
            columnsByName.clear();
        }
        return tablesByName.computeIfAbsent(
                name,
                _ -> findMatch(name, tables, NameScope::listTableNames)
                        .flatMap(table -> rules.findTable(table.id()))
                        .orElseThrow(() -> new RejectedException(
                                Cause.NOT_PERMITTED, "the rules permit no write to table " + quoteText(name))));
    }

    private static List<String> listTableNames(DeliveredTable table) {
        return List.of(table.name(), "public." + table.name());
    }

    /** Returns nothing if {@code name} denoted a column that has been dropped or excluded since. */
    Optional<WritableColumn> findColumn(WritableTable table, String name) {
        WritableColumn cached = columnsByName.get(List.of(table.id(), name));
        if (cached != null) {
            return Optional.of(cached);
        }
        Optional<WritableColumn> column =
                table.findColumn(findMatch(name, listColumnNames(table.id()), entry -> List.of(entry.getValue()))
                        .orElseThrow(() -> new RejectedException(
                                Cause.NOT_PERMITTED, "table " + table.name() + " has no column " + quoteText(name)))
                        .getKey());
        column.ifPresent(found -> columnsByName.put(List.of(table.id(), name), found));
        return column;
    }

    WritableColumn resolveColumn(WritableTable table, String name) {
        return findColumn(table, name).orElseThrow(() -> createDroppedError(table, name));
    }

    static RejectedException createDroppedError(WritableTable table, String name) {
        return new RejectedException(
                Cause.DROPPED_COLUMN, "table " + table.name() + " no longer has the column " + quoteText(name));
    }

    /** Returns the name by which a write in this scope knows {@code column}. */
    String getName(WritableTable table, WritableColumn column) {
        return namesByColumn.computeIfAbsent(
                new ColumnId(table.id(), column.id()),
                _ -> listNames(table.id(), column.id()).getFirst());
    }

    /** Returns the names of a column, in the order of preference. */
    List<String> listNames(long tableId, int columnId) {
        return listColumnNames(tableId).stream()
                .filter(entry -> entry.getKey() == columnId)
                .map(Map.Entry::getValue)
                .toList();
    }

    private List<Map.Entry<Integer, String>> listColumnNames(long tableId) {
        return tables.stream()
                .filter(table -> table.id() == tableId)
                .flatMap(table -> table.columns().entrySet().stream())
                .toList();
    }

    CallableFunction resolveFunction(String name) {
        return findMatch(name, rules.functions(), CallableFunction::names)
                .orElseThrow(() -> new RejectedException(
                        Cause.NOT_PERMITTED, "the rules permit no call of function " + quoteText(name)));
    }

    /** Returns the first candidate that has {@code name}, or else the first that has it in another case. */
    static <T> Optional<T> findMatch(String name, Collection<T> candidates, Function<T, List<String>> listNames) {
        return candidates.stream()
                .filter(candidate -> listNames.apply(candidate).contains(name))
                .findFirst()
                .or(() -> candidates.stream()
                        .filter(candidate -> listNames.apply(candidate).stream().anyMatch(name::equalsIgnoreCase))
                        .findFirst());
    }
}
