package dev.slicerelay.rules.compile;

import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.compile.Bindings.BoundExclusion;
import dev.slicerelay.rules.compile.Identities.TableColumn;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.Refusals;
import dev.slicerelay.rules.syntax.RulesException;
import dev.slicerelay.rules.syntax.RulesFile.Exclusion;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Resolves the entries under {@code tables}. An exclusion fails closed: it covers every column that has had its name
 * since init and every column that is generated from one. Where a replacement or a rename could have moved a column out
 * of the list, compilation fails.
 */
final class ExclusionResolver {
    /** The binding key of the columns that include_columns omits. No column has this name. */
    private static final String OMITTED_COLUMNS_KEY = "";

    private final NameResolver resolver;
    private final Identities identities;
    private final Bindings previousBindings;
    private final ExcludedColumns excluded = new ExcludedColumns();
    private final List<FormerExclusion> formerExclusions = new ArrayList<>();
    private final List<IncludedColumn> formerlyOmittedColumns = new ArrayList<>();
    private final TableExclusions tableExclusions;
    private final ColumnApprovals approvals;

    /** A column that the include_columns of {@code tableName} lists. */
    private record IncludedColumn(Name tableName, TableColumn target) {}

    /** A column that {@code name} covered before this init. */
    private record FormerExclusion(Name tableName, Name name, TableColumn target, BoundExclusion binding) {}

    ExclusionResolver(
            NameResolver resolver, Identities identities, Bindings previousBindings, ColumnApprovals approvals) {
        this.approvals = approvals;
        this.previousBindings = previousBindings;
        this.resolver = resolver;
        this.identities = identities;
        tableExclusions = new TableExclusions(resolver, identities, previousBindings, excluded);
    }

    ExcludedColumns resolveExclusions(List<Exclusion> exclusions, Refusals refusals) {
        exclusions.forEach(exclusion -> refusals.runStep(() -> resolveExclusion(exclusion, refusals)));
        tableExclusions.releaseListedTables();
        return excluded;
    }

    private void resolveExclusion(Exclusion exclusion, Refusals refusals) {
        Name tableName = exclusion.table();
        switch (exclusion.kind()) {
            case EXCLUDE ->
                tableExclusions.excludeTable(
                        tableName, resolver.resolveUnlessDropped(tableName).map(_ -> requireBaseTable(exclusion)));
            case EXCLUDE_COLUMNS -> {
                SourceTable table = requireBaseTable(exclusion);
                if (!exclusion.columns().isEmpty()) {
                    approvals.addTable(table, tableName.line());
                }
                exclusion.columns().forEach(name -> refusals.runStep(() -> excludeColumn(tableName, table, name)));
            }
            case INCLUDE_COLUMNS -> excludeOtherColumns(exclusion, requireBaseTable(exclusion), refusals);
        }
        resolver.resolveUnlessDropped(tableName).ifPresent(table -> tableExclusions.recordPartitions(tableName, table));
    }

    /** Refuses a file under which offices would receive a table or a column that the same entry covered until it was renamed. */
    void requireRenamedColumnsExcluded(Predicate<SourceTable> isReplicated) {
        tableExclusions.requireRenamedTablesExcluded(isReplicated);
        for (FormerExclusion former : formerExclusions) {
            SourceTable table = former.target.table();
            SourceColumn column = former.target.column();
            if (excluded.containsColumn(table, column.id())) {
                continue;
            }
            if (table.id() == resolver.resolveTable(former.tableName).id()) {
                throw new RulesException(
                        former.name.line(),
                        "the excluded column \"" + former.name.text() + "\" of table " + table.getDisplayName()
                                + " was copied or renamed to \"" + column.name()
                                + "\"; add that name to exclude_columns");
            }
            if (isReplicated.test(table)) {
                throw new RulesException(
                        former.tableName.line(),
                        "table \"" + former.tableName.text() + "\" has excluded columns and was renamed to "
                                + table.getDisplayName()
                                + ", or had that partition, so they must be listed under that name; "
                                + NameResolver.RERUN_INIT);
            }
            former.binding.addAttribute(identities, former.target);
        }
    }

    private SourceTable requireBaseTable(Exclusion exclusion) {
        SourceTable table = resolver.resolveTable(exclusion.table());
        if (table.isViewOrPartition()) {
            throw new RulesException(
                    exclusion.table().line(),
                    "table " + table.getDisplayName() + " is a view or a partition, so its "
                            + exclusion.kind().getKey()
                            + " would have no effect; name the base table or the partitioned table"
                            + resolver.getRerunHint());
        }
        return table;
    }

    private void excludeOtherColumns(Exclusion exclusion, SourceTable table, Refusals refusals) {
        Set<SourceColumn> included = exclusion.columns().stream()
                .flatMap(name -> refusals
                        .tryStep(() -> resolver.resolveUnlessDropped(exclusion.table(), name))
                        .flatMap(column -> column)
                        .stream())
                .collect(Collectors.toSet());
        approvals.addAllowlistedTable(table);
        Name tableName = exclusion.table();
        BoundExclusion binding = BoundExclusion.createEmpty();
        List<TableColumn> targets = new ArrayList<>();
        table.columns().stream()
                .filter(column -> !included.contains(column))
                .forEach(column -> targets.add(new TableColumn(table, column)));
        for (TableColumn target : listTargets(tableName, findPreviousExclusion(tableName, OMITTED_COLUMNS_KEY))) {
            boolean isOfReplacedTable = target.table().id() != table.id();
            if (isOfReplacedTable && resolver.followsBindings()) {
                targets.add(target);
            } else if (isOfReplacedTable) {
                formerExclusions.add(new FormerExclusion(tableName, tableName, target, binding));
            } else if (resolver.followsBindings()
                    && included.contains(target.column())
                    && previousBindings.approvedTableIds().contains(table.id())) {
                formerlyOmittedColumns.add(new IncludedColumn(tableName, target));
            }
        }
        for (TableColumn target : targets) {
            excluded.addColumn(target.table(), target.column().id(), tableName.line(), "add it to include_columns");
            binding.addAttribute(identities, target);
        }
        resolver.getCurrentBinding(tableName).exclusions().put(OMITTED_COLUMNS_KEY, binding);
        Set<Integer> omittedIds = resolver.getCurrentBinding(tableName).omittedColumnIds();
        if (resolver.followsBindings()) {
            resolver.findBinding(tableName, table)
                    .ifPresent(previous -> omittedIds.addAll(previous.omittedColumnIds()));
        } else {
            targets.forEach(target -> omittedIds.add(target.column().id()));
        }
    }

    /** Returns whether init omitted the attribute of {@code target}, which may have had another column id since. */
    private boolean isOmittedSinceInit(Name tableName, TableColumn target) {
        Set<Integer> omittedIds = resolver.getCurrentBinding(tableName).omittedColumnIds();
        int number = identities.getAttribute(target.table(), target.column()).number();
        return previousBindings
                .findIdentity(target.table().id())
                .flatMap(identity -> identity.findAttribute(number))
                .filter(earlier -> omittedIds.contains(earlier.id()))
                .isPresent();
    }

    /**
     * Fails if a column that include_columns omitted has taken an included name. One that was added after init may replace a column that a
     * rule or a key needs, which {@code excluded} knows once the rules are compiled.
     */
    void requireOmittedColumnsExcluded(Refusals refusals) {
        for (IncludedColumn included : formerlyOmittedColumns) {
            SourceTable table = included.target.table();
            SourceColumn column = included.target.column();
            if (isOmittedSinceInit(included.tableName, included.target) || !excluded.isRequired(table, column.id())) {
                refusals.addError(
                        new RulesException(
                                included.tableName.line(),
                                "an excluded column of table " + table.getDisplayName() + " was renamed to \""
                                        + column.name()
                                        + "\", which include_columns lists; give it another name, or run \"slicerelay init\" to send it"));
            }
        }
    }

    private Optional<BoundExclusion> findPreviousExclusion(Name tableName, String key) {
        return resolver.listPreviousBindings(tableName).stream()
                .flatMap(binding -> Stream.ofNullable(binding.exclusions().get(key)))
                .findFirst();
    }

    /** Returns the columns that {@code exclusion} covered, with those of the partitions that have been detached since. */
    private List<TableColumn> listTargets(Name tableName, Optional<BoundExclusion> exclusion) {
        return exclusion.stream()
                .flatMap(present -> {
                    Set<String> names = present.namesByTable().values().stream()
                            .flatMap(Set::stream)
                            .collect(Collectors.toSet());
                    return Stream.concat(
                            present.listTargets(identities).stream(),
                            tableExclusions.listPreviousTables(tableName).stream()
                                    .filter(table -> !table.isViewOrPartition())
                                    .flatMap(table -> TableColumn.findColumns(table, names)));
                })
                .distinct()
                .toList();
    }

    private void excludeColumn(Name tableName, SourceTable table, Name name) {
        Optional<BoundExclusion> previous = findPreviousExclusion(tableName, name.text());
        List<TableColumn> previousTargets = listTargets(tableName, previous);
        BoundExclusion binding = BoundExclusion.createEmpty();
        Set<TableColumn> targets = new LinkedHashSet<>();
        if (resolver.followsBindings()
                && previous.isPresent()
                && resolver.findBinding(tableName, table).isPresent()) {
            requireCounterparts(table, name, previous.get());
            binding.names().addAll(previous.get().names());
            targets.addAll(previousTargets);
            table.findColumn(name).ifPresent(column -> binding.names().add(column.name()));
        } else {
            Optional<String> newName = previousTargets.stream()
                    .filter(target -> target.table().id() == table.id())
                    .map(target -> target.column().name())
                    .findFirst();
            Optional<SourceColumn> column = table.findColumn(name);
            if (column.isEmpty() && newName.isPresent()) {
                throw resolver.createUnknownColumnError(table, name, newName);
            }
            if (column.isEmpty()) {
                approvals.addMissingColumn(table, name, previous.isPresent());
            }
            binding.names().add(column.map(SourceColumn::name).orElse(name.text()));
            Stream.concat(
                            previousTargets.stream(),
                            previous.stream().flatMap(earlier -> TableColumn.findColumns(table, earlier.names())))
                    .forEach(target -> formerExclusions.add(new FormerExclusion(tableName, name, target, binding)));
        }
        binding.names()
                .forEach(text ->
                        table.findColumn(text).ifPresent(column -> targets.add(new TableColumn(table, column))));
        for (TableColumn target : List.copyOf(targets)) {
            for (SourceColumn generated : target.table().listGeneratedColumns(target.column())) {
                targets.add(new TableColumn(target.table(), generated));
                excluded.addColumn(
                        target.table(),
                        generated.id(),
                        name.line(),
                        "it is generated from the excluded column "
                                + target.column().name()
                                + ", so list the columns to send under include_columns instead");
            }
        }
        for (TableColumn target : targets) {
            excluded.addColumn(target.table(), target.column().id(), name.line(), "remove it from exclude_columns");
            approvals.addTable(target.table(), name.line());
            binding.addAttribute(identities, target);
            if (target.table().id() == table.id()) {
                binding.names().add(target.column().name());
            }
        }
        resolver.getCurrentBinding(tableName).exclusions().put(name.text(), binding);
    }

    /** Fails if {@code table} has replaced another and may hold an excluded column of it under another name. */
    private void requireCounterparts(SourceTable table, Name name, BoundExclusion exclusion) {
        identities.findReplacedTable(table.id()).ifPresent(replaced -> {
            // A dump does not show which column was renamed, so a restored table must have no new column.
            boolean hasUnknownColumn = identities.isRestored()
                    && table.columns().stream()
                            .anyMatch(column -> replaced.findColumn(column.id()).isEmpty());
            boolean lacksColumn = exclusion.attributes().stream()
                    .filter(attribute -> attribute.relationId() == replaced.relationId())
                    .anyMatch(attribute -> table.findColumn(replaced.getColumnId(attribute.number()))
                            .isEmpty());
            if (hasUnknownColumn || lacksColumn) {
                throw new RulesException(
                        name.line(),
                        "table " + table.getDisplayName() + " was replaced or restored, and its excluded column \""
                                + name.text() + "\" has no certain counterpart, so its exclude_columns may be stale;"
                                + " complete the migration, or " + NameResolver.RERUN_INIT);
            }
        });
    }
}
