package dev.slicerelay.rules;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.rules.Bindings.BoundTable;
import dev.slicerelay.rules.SourceTable.Reference;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Resolves the names of a rules file and records their {@link Bindings}.
 *
 * <p>When following bindings, a name denotes the object that it was bound to for as long as that object exists, and
 * otherwise whatever has the name now. When rebinding, only current names count. In both modes an exclusion fails
 * closed: where a rename could have moved an excluded column out of the list, compilation fails.
 */
final class NameResolver {
    private static final String RERUN_INIT = "update the rules file and run \"slicerelay init\"";

    /** Ends the binding key of a table that has taken the name of a bound one. */
    private static final String REPLACEMENT_SUFFIX = " (replacement)";

    private final Catalog catalog;
    private final Bindings previous;
    private final boolean followsBindings;
    private final Bindings current;

    NameResolver(Catalog catalog, Bindings previous, boolean followsBindings) {
        this.catalog = catalog;
        this.previous = previous.translateIds(catalog);
        this.followsBindings = followsBindings && !previous.tables().isEmpty();
        current = Bindings.createEmpty(catalog.id());
    }

    Bindings getBindings() {
        return current;
    }

    boolean followsBindings() {
        return followsBindings;
    }

    /** Returns the suffix of an error message that says how to replace installed rules. */
    String getRerunHint() {
        return followsBindings ? "; " + RERUN_INIT : "";
    }

    SourceTable resolveTable(Name name) {
        Optional<SourceTable> bound = findBinding(name.text()).map(binding -> catalog.getTable(binding.id()));
        SourceTable table = bound.filter(_ -> followsBindings)
                .or(() -> catalog.findTable(name))
                .orElseThrow(() -> createUnknownNameError(
                        name,
                        "table \"" + name.text() + "\" does not exist",
                        bound.map(SourceTable::getDisplayName),
                        catalog.tables().values().stream().map(SourceTable::getDisplayName)));
        current.tables().putIfAbsent(name.text(), BoundTable.createEmpty(table));
        return table;
    }

    SourceColumn resolveColumn(Name tableName, Name name) {
        SourceTable table = resolveTable(tableName);
        Optional<SourceColumn> bound = findBinding(tableName, table)
                .map(binding -> binding.columns().get(name.text()))
                .flatMap(table::findColumn);
        SourceColumn column = bound.filter(_ -> followsBindings)
                .or(() -> table.findColumn(name))
                .orElseThrow(() -> createUnknownNameError(
                        name,
                        "table " + table.getDisplayName() + " has no column \"" + name.text() + "\"",
                        bound.map(SourceColumn::name),
                        table.getColumnNames().stream()));
        getCurrentBinding(tableName).columns().put(name.text(), column.id());
        return column;
    }

    /** Returns the foreign key between two tables. A rule without {@code via} keeps its key when a second is added. */
    Reference resolveForeignKey(Name childName, Name parentName, List<Name> via, int line) {
        SourceTable child = resolveTable(childName);
        SourceTable parent = resolveTable(parentName);
        String description = " from table " + child.getDisplayName() + " to table " + parent.getDisplayName();
        List<Reference> candidates = child.references().stream()
                .filter(key -> key.parentId() == parent.id())
                .toList();
        if (candidates.isEmpty()) {
            boolean isReversed = parent.references().stream().anyMatch(key -> key.parentId() == child.id());
            throw new RulesException(
                    line,
                    "there is no foreign key" + description
                            + (isReversed
                                    ? "; one exists in the opposite direction, so exchange child_of and parent_of"
                                    : "; add one (NOT VALID is sufficient), or " + RERUN_INIT));
        }
        List<Integer> columnIds = via.isEmpty()
                ? findBinding(childName, child)
                        .filter(_ -> followsBindings)
                        .map(binding -> binding.foreignKeys().get(parentName.text()))
                        .orElse(List.of())
                : via.stream().map(name -> resolveColumn(childName, name).id()).toList();
        List<Reference> matches = columnIds.isEmpty() ? candidates : filterByColumns(candidates, columnIds);
        if (matches.size() != 1) {
            String choices = candidates.stream()
                    .map(key -> "via: " + child.getColumnNames(key.childColumnIds()))
                    .collect(Collectors.joining(" or "));
            throw new RulesException(
                    line,
                    "the rule matches " + matches.size() + " foreign keys" + description + "; select one with "
                            + choices + getRerunHint());
        }
        if (via.isEmpty()) {
            getCurrentBinding(childName)
                    .foreignKeys()
                    .put(parentName.text(), matches.getFirst().childColumnIds());
        }
        return matches.getFirst();
    }

    /** Matches the columns in order, or else in any order. */
    private static List<Reference> filterByColumns(List<Reference> keys, List<Integer> columnIds) {
        List<Reference> ordered = keys.stream()
                .filter(key -> key.childColumnIds().equals(columnIds))
                .toList();
        return ordered.isEmpty()
                ? keys.stream()
                        .filter(key -> Set.copyOf(key.childColumnIds()).equals(Set.copyOf(columnIds)))
                        .toList()
                : ordered;
    }

    ExcludedColumns resolveExclusions(List<RulesFile.Exclusion> exclusions) {
        ExcludedColumns excluded = new ExcludedColumns();
        for (RulesFile.Exclusion exclusion : exclusions) {
            SourceTable table = resolveTable(exclusion.table());
            if (table.isViewOrPartition()) {
                throw new RulesException(
                        exclusion.table().line(),
                        "table " + table.getDisplayName()
                                + " is a view or a partition, so its exclude_columns would have no effect; list them under the base table or the"
                                + " partitioned table" + getRerunHint());
            }
            Optional<BoundTable> binding = findBinding(exclusion.table(), table).filter(_ -> followsBindings);
            if (followsBindings && binding.isEmpty() && !exclusion.columns().isEmpty()) {
                requireUnchangedColumns(exclusion.table(), table);
            }
            for (Name name : exclusion.columns()) {
                // The bound column may have been dropped, and a new column may have taken its name.
                List<Integer> boundIds = binding.map(
                                bound -> bound.excludedColumns().get(name.text()))
                        .orElseGet(() ->
                                List.of(resolveColumn(exclusion.table(), name).id()));
                List<Integer> columnIds = Stream.concat(
                                boundIds.stream().map(table::findColumn), Stream.of(table.findColumn(name)))
                        .flatMap(Optional::stream)
                        .map(SourceColumn::id)
                        .distinct()
                        .toList();
                columnIds.forEach(columnId -> excluded.addColumn(table, columnId, name.line()));
                BoundTable newBinding = getCurrentBinding(exclusion.table());
                newBinding.excludedColumns().put(name.text(), columnIds);
                columnIds.forEach(columnId -> newBinding.columns().putIfAbsent(name.text(), columnId));
                excludeFromReplacement(exclusion.table(), table, name, excluded);
            }
        }
        previous.tables()
                .keySet()
                .forEach(name -> findBinding(name)
                        .ifPresent(binding -> requireRenamedColumnsExcluded(binding, exclusions, excluded)));
        return excluded;
    }

    /** Applies an exclusion also to a table that took the name of the bound one, since a foreign key may reach it. */
    private void excludeFromReplacement(Name tableName, SourceTable bound, Name columnName, ExcludedColumns excluded) {
        catalog.findTable(tableName).filter(table -> table.id() != bound.id()).ifPresent(table -> {
            SourceColumn column =
                    table.findColumn(columnName).orElseThrow(() -> createStaleExclusionError(tableName, table));
            excluded.addColumn(table, column.id(), columnName.line());
            current.tables()
                    .computeIfAbsent(tableName.text() + REPLACEMENT_SUFFIX, _ -> BoundTable.createEmpty(table))
                    .excludedColumns()
                    .put(columnName.text(), List.of(column.id()));
        });
    }

    private void requireUnchangedColumns(Name name, SourceTable table) {
        BoundTable binding = previous.tables().get(name.text());
        if (binding != null && !binding.columnNames().equals(table.getColumnNames())) {
            throw createStaleExclusionError(name, table);
        }
    }

    private static RulesException createStaleExclusionError(Name name, SourceTable table) {
        return new RulesException(
                name.line(),
                "table " + table.getDisplayName() + " was restored or recreated with other columns than"
                        + " it had at init, so its exclude_columns may be stale; check them, then " + RERUN_INIT);
    }

    /** Refuses a file that still lists the old name of an excluded column, when another column now has that name. */
    private void requireRenamedColumnsExcluded(
            BoundTable binding, List<RulesFile.Exclusion> exclusions, ExcludedColumns excluded) {
        SourceTable table = catalog.getTable(binding.id());
        List<Name> names = exclusions.stream()
                .filter(exclusion -> resolveTable(exclusion.table()).id() == table.id())
                .flatMap(exclusion -> exclusion.columns().stream())
                .toList();
        for (Name name : names) {
            Optional<SourceColumn> renamed = binding.excludedColumns().getOrDefault(name.text(), List.of()).stream()
                    .filter(columnId -> !excluded.containsColumn(table, columnId))
                    .flatMap(columnId -> table.findColumn(columnId).stream())
                    .findFirst();
            if (renamed.isPresent()) {
                throw new RulesException(
                        name.line(),
                        "the excluded column \"" + name.text() + "\" of table " + table.getDisplayName()
                                + " was renamed to \"" + renamed.get().name() + "\"; add that name to exclude_columns");
            }
        }
    }

    /** Refuses to send a column that the same entry excluded until its table was renamed. */
    void requireRenamedTablesExcluded(
            RulesFile.Exclusion exclusion, ExcludedColumns excluded, Predicate<SourceTable> isReplicated) {
        String oldName = exclusion.table().text();
        Stream.of(oldName, oldName + REPLACEMENT_SUFFIX)
                .flatMap(key -> findBinding(key).stream())
                .forEach(binding -> {
                    SourceTable table = catalog.getTable(binding.id());
                    if (isReplicated.test(table)
                            && exclusion.columns().stream()
                                    .flatMap(name ->
                                            binding.excludedColumns().getOrDefault(name.text(), List.of()).stream())
                                    .anyMatch(columnId ->
                                            table.findColumn(columnId).isPresent()
                                                    && !excluded.containsColumn(table, columnId))) {
                        throw new RulesException(
                                exclusion.table().line(),
                                "table \"" + oldName + "\" has excluded columns and was renamed to "
                                        + table.getDisplayName() + ", so they must be listed under that name; "
                                        + RERUN_INIT);
                    }
                });
    }

    /** Returns the previous binding of a table name, if its object id is still valid. */
    private Optional<BoundTable> findBinding(String tableName) {
        return Optional.ofNullable(previous.tables().get(tableName))
                .filter(binding -> catalog.tables().containsKey(binding.id()));
    }

    private Optional<BoundTable> findBinding(Name tableName, SourceTable table) {
        return findBinding(tableName.text()).filter(binding -> binding.id() == table.id());
    }

    private BoundTable getCurrentBinding(Name tableName) {
        return requireNonNull(current.tables().get(tableName.text()));
    }

    private RulesException createUnknownNameError(
            Name name, String cause, Optional<String> newName, Stream<String> validNames) {
        String hint = newName.map(text -> "; it was renamed to \"" + text + "\"")
                .orElseGet(() -> name.suggestNearest(validNames));
        return new RulesException(
                name.line(), cause + hint + (followsBindings || newName.isPresent() ? "; " + RERUN_INIT : ""));
    }
}
