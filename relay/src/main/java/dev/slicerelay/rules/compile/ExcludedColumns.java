package dev.slicerelay.rules.compile;

import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.syntax.RulesException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The tables and columns that must never reach an office, each with the line of the rules file that excludes it. */
final class ExcludedColumns {
    private final Map<ColumnId, Origin> origins = new HashMap<>();
    private final Map<Long, Integer> tableLines = new HashMap<>();
    private final Set<ColumnId> requiredColumns = new HashSet<>();
    private final Set<ColumnId> withheldColumns = new HashSet<>();

    /** Excludes a column. {@code fix} tells an operator how to include it. */
    void addColumn(SourceTable table, int columnId, int line, String fix) {
        origins.putIfAbsent(new ColumnId(table.id(), columnId), new Origin(line, fix));
    }

    /** Excludes a column until init approves it. */
    void withholdColumn(SourceTable table, int columnId, int line) {
        addColumn(table, columnId, line, "it is new in a table with exclusions, so run \"slicerelay init\" to send it");
        withheldColumns.add(new ColumnId(table.id(), columnId));
    }

    boolean isAnyWithheld(long tableId, List<Integer> columnIds) {
        return columnIds.stream().anyMatch(columnId -> withheldColumns.contains(new ColumnId(tableId, columnId)));
    }

    void addTable(SourceTable table, int line) {
        tableLines.put(table.id(), line);
    }

    boolean containsColumn(SourceTable table, int columnId) {
        return origins.containsKey(new ColumnId(table.id(), columnId));
    }

    Set<Long> getTableIds() {
        return Set.copyOf(tableLines.keySet());
    }

    boolean containsTable(long tableId) {
        return tableLines.containsKey(tableId);
    }

    /** Fails if {@code table}, which the rule on {@code ruleLine} needs, is excluded. */
    void requireTableIncluded(SourceTable table, int ruleLine) {
        Integer line = tableLines.get(table.id());
        if (line != null) {
            throw new RulesException(
                    line,
                    "table " + table.getDisplayName() + " cannot be excluded, because the rule on line " + ruleLine
                            + " needs it");
        }
    }

    /** Returns the first candidate key with no excluded column, or else the first one. It is empty if there is none. */
    List<Integer> chooseKey(SourceTable table) {
        List<List<Integer>> candidates = table.getCandidateKeys();
        return Stream.concat(
                        candidates.stream().filter(columnIds -> areIncluded(table, columnIds)), candidates.stream())
                .findFirst()
                .orElse(List.of());
    }

    boolean areIncluded(SourceTable table, List<Integer> columnIds) {
        return columnIds.stream().noneMatch(columnId -> containsColumn(table, columnId));
    }

    Stream<SourceColumn> getIncludedColumns(SourceTable table) {
        return table.columns().stream().filter(column -> !containsColumn(table, column.id()));
    }

    /** Fails if any of {@code columnIds}, which {@code dependent} needs, is excluded. */
    void requireIncluded(SourceTable table, List<Integer> columnIds, String dependent) {
        for (int columnId : columnIds) {
            requiredColumns.add(new ColumnId(table.id(), columnId));
            Origin origin = origins.get(new ColumnId(table.id(), columnId));
            if (origin != null) {
                throw new RulesException(
                        origin.line,
                        "column " + table.getColumn(columnId).name() + " of table " + table.getDisplayName()
                                + " cannot be excluded, because " + dependent
                                + " needs it; " + origin.fix);
            }
        }
    }

    /** Returns whether {@link #requireIncluded} has been called for the column, or one of {@code table}'s references uses it. */
    boolean isRequired(SourceTable table, int columnId) {
        return requiredColumns.contains(new ColumnId(table.id(), columnId))
                || table.references().stream()
                        .anyMatch(key -> key.childColumnIds().contains(columnId));
    }

    /** Fails if {@code table} inherits an excluded column and does not exclude it too. */
    void requireInheritedExcluded(Catalog catalog, SourceTable table) {
        Deque<Long> ancestorIds = new ArrayDeque<>(table.parentIds());
        while (!ancestorIds.isEmpty()) {
            SourceTable ancestor = catalog.getTable(ancestorIds.remove());
            ancestorIds.addAll(ancestor.parentIds());
            for (SourceColumn column : ancestor.columns()) {
                Origin origin = origins.get(new ColumnId(ancestor.id(), column.id()));
                if (origin != null
                        && table.columns().stream()
                                .anyMatch(
                                        own -> own.name().equals(column.name()) && !containsColumn(table, own.id()))) {
                    throw new RulesException(
                            origin.line,
                            "table " + table.getDisplayName() + " inherits the excluded column " + column.name()
                                    + " from table " + ancestor.getDisplayName()
                                    + "; list it under the exclude_columns of both, and run \"slicerelay init\"");
                }
            }
        }
    }

    private record Origin(int line, String fix) {}

    private record ColumnId(long tableId, int columnId) {}
}
