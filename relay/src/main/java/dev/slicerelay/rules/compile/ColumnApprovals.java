package dev.slicerelay.rules.compile;

import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.compile.Bindings.ColumnApproval;
import dev.slicerelay.rules.compile.Identities.TableColumn;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.Refusals;
import dev.slicerelay.rules.syntax.RulesException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Limits a table with {@code exclude_columns} to the columns that the last init approved, because a later column may be filled from an
 * excluded one. A column that takes the name of an approved one is approved too: that equals an UPDATE of the approved column.
 */
final class ColumnApprovals {
    private final Identities identities;
    private final Catalog catalog;
    private final Bindings previous;
    private final Bindings current;
    private final boolean followsBindings;

    /** The line of each table's {@code exclude_columns}, by table id. */
    private final Map<Long, Integer> exclusionLines = new HashMap<>();

    private final Set<Long> allowlistedTableIds = new HashSet<>();
    private final List<MissingColumn> missingColumns = new ArrayList<>();
    private final List<TableColumn> withheldColumns = new ArrayList<>();

    /** A name under {@code exclude_columns} that no column of {@code table} has. The installed rules have it too if {@code isBound}. */
    private record MissingColumn(SourceTable table, Name name, boolean isBound) {}

    ColumnApprovals(Identities identities, Bindings previous, Bindings current, boolean followsBindings) {
        this.identities = identities;
        catalog = identities.getCatalog();
        this.previous = previous;
        this.current = current;
        this.followsBindings = followsBindings;
    }

    /** Records that the {@code exclude_columns} on {@code line} applies to {@code table}. */
    void addTable(SourceTable table, int line) {
        exclusionLines.putIfAbsent(table.id(), line);
    }

    /** Records that {@code table} has {@code include_columns}, which already omits every later column. */
    void addAllowlistedTable(SourceTable table) {
        allowlistedTableIds.add(table.id());
    }

    void addMissingColumn(SourceTable table, Name name, boolean isBound) {
        missingColumns.add(new MissingColumn(table, name, isBound));
    }

    /** Excludes the columns that await init, and records the approvals in the current bindings. */
    void withholdNewColumns(ExcludedColumns excluded) {
        Map<Long, ColumnApproval> approvals = current.columnApprovals();
        if (approvals == null) {
            return;
        }
        if (followsBindings && previous.columnApprovals() != null) {
            // A dropped table may be created again.
            approvals.putAll(previous.columnApprovals());
        }
        for (SourceTable table : catalog.tables().values()) {
            findExclusionLine(table)
                    .filter(_ -> !allowlistedTableIds.contains(table.id()))
                    .ifPresent(line -> approvals.put(table.id(), approveColumns(table, line, excluded)));
        }
    }

    private ColumnApproval approveColumns(SourceTable table, int line, ExcludedColumns excluded) {
        Optional<ColumnApproval> installed = findPreviousApproval(table).filter(_ -> followsBindings);
        ColumnApproval approval = ColumnApproval.createEmpty();
        installed.ifPresent(earlier -> {
            approval.columnNames().addAll(earlier.columnNames());
            earlier.futureNames().stream()
                    .filter(name -> table.findColumn(new Name(name, line)).isEmpty())
                    .forEach(approval.futureNames()::add);
        });
        for (SourceColumn column : excluded.getIncludedColumns(table).toList()) {
            if (installed
                    .map(earlier -> earlier.covers(column) || wasApproved(earlier, table, column))
                    .orElse(true)) {
                approval.columnIds().add(column.id());
                approval.columnNames().add(column.name());
            } else {
                excluded.withholdColumn(table, column.id(), line);
                withheldColumns.add(new TableColumn(table, column));
            }
        }
        missingColumns.stream()
                .filter(missing -> missing.table.id() == table.id())
                .forEach(missing -> approval.futureNames().add(missing.name.text()));
        return approval;
    }

    /** A renamed column gets a new id if another has taken over its name and id. */
    private boolean wasApproved(ColumnApproval approval, SourceTable table, SourceColumn column) {
        return identities.findReplacedTable(table.id()).isEmpty()
                && previous.findIdentity(table.id())
                        .flatMap(identity -> identity.findAttribute(
                                identities.getAttribute(table, column).number()))
                        .filter(earlier -> approval.columnIds().contains(earlier.id()))
                        .isPresent();
    }

    /** An inheritance child receives the new columns of its ancestors. */
    private Optional<Integer> findExclusionLine(SourceTable table) {
        return Stream.concat(
                        Stream.ofNullable(exclusionLines.get(table.id())),
                        table.parentIds().stream().flatMap(id -> findExclusionLine(catalog.getTable(id)).stream()))
                .findFirst();
    }

    private Optional<ColumnApproval> findPreviousApproval(SourceTable table) {
        return Optional.ofNullable(previous.columnApprovals()).map(approvals -> approvals.get(table.id()));
    }

    /**
     * Refuses each missing name that could be a mistake for a column that offices would receive. A name thus excludes a future column only
     * if offices gain no column of its table, it is no misspelling of one that they have, and it has not denoted a dropped one.
     */
    void requireMissingColumnsUnambiguous(ExcludedColumns excluded, NameResolver resolver, Refusals refusals) {
        for (MissingColumn missing : missingColumns) {
            boolean isInstalled = findPreviousApproval(missing.table)
                    .filter(approval -> approval.futureNames().contains(missing.name.text()))
                    .isPresent();
            if (isInstalled) {
                continue;
            }
            RulesException error = resolver.createUnknownColumnError(missing.table, missing.name, Optional.empty());
            List<SourceColumn> included =
                    excluded.getIncludedColumns(missing.table).toList();
            if (followsBindings
                    || missing.isBound
                    || included.stream().anyMatch(column -> missing.name.resembles(column.name()))) {
                refusals.addError(error);
            } else if (!included.stream().allMatch(column -> previous.isDelivered(missing.table.id(), column.id()))) {
                refusals.addError(
                        error.withSuffix(
                                "; to exclude a future column, add its name in a later init that sends no new column of this table"));
            }
        }
    }

    /** Returns the withheld columns of the tables that satisfy {@code isReplicated}, as {@code table.column}. */
    List<String> listColumnsAwaitingInit(Predicate<SourceTable> isReplicated) {
        return withheldColumns.stream()
                .filter(withheld -> isReplicated.test(withheld.table()))
                .map(withheld -> withheld.table().getDisplayName() + "."
                        + withheld.column().name())
                .sorted()
                .toList();
    }
}
