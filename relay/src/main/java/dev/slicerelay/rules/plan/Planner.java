package dev.slicerelay.rules.plan;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.CatalogReader;
import dev.slicerelay.rules.catalog.CatalogScope;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.compile.ReferenceSuggester;
import dev.slicerelay.rules.plan.RulesPlan.OfficePlan;
import dev.slicerelay.rules.plan.RulesPlan.RowCounts;
import dev.slicerelay.rules.plan.RulesPlan.TablePlan;
import dev.slicerelay.rules.query.SliceQuery;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.LockWatchdog;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes a {@link RulesPlan}. Offices are counted concurrently, each in one snapshot and in a transaction that is rolled back. */
public final class Planner {
    private static final int SAMPLE_SIZE = 3;

    private final Source source;
    private final Definition proposed;
    private final @Nullable Definition installed;
    private final List<Table> proposedTables;
    private final List<Table> installedTables;
    private final List<Table> removedTables;
    private final List<ForeignKey> keysByDistance;

    private Planner(Source source, Definition proposed, @Nullable Definition installed) {
        this.source = source;
        this.proposed = proposed;
        this.installed = installed;
        proposedTables = proposed.getOfficeSchema().tables();
        installedTables =
                installed == null ? List.of() : installed.getOfficeSchema().tables();
        keysByDistance = ReferenceReach.listByDistance(proposed);
        removedTables = installedTables.stream()
                .filter(table -> findTableIndex(proposedTables, table).isEmpty())
                .toList();
    }

    /** Plans the change from {@code installed} to {@code proposed}, which {@code file} gives, for {@code officeIds} or, if empty, for a sample. */
    public static RulesPlan createPlan(
            Source source, RulesFile file, Definition proposed, @Nullable Definition installed, List<String> officeIds)
            throws SQLException {
        try (Connection connection = source.openConnection()) {
            return new Planner(source, proposed, installed).planOffices(connection, file, officeIds);
        } catch (CompletionException e) {
            throw (SQLException) requireNonNull(e.getCause());
        }
    }

    private RulesPlan planOffices(Connection connection, RulesFile file, List<String> requestedIds)
            throws SQLException {
        Table offices = proposed.getOfficesTable();
        String idColumn = "office."
                + Statements.quoteIdentifier(
                        offices.getColumns(offices.keyColumns()).getFirst().name());
        List<String> allIds = Sql.queryRows(
                connection,
                "SELECT " + idColumn + "::text FROM " + SliceQuery.quoteTable(offices) + " office ORDER BY " + idColumn,
                row -> row.getString(1));

        List<OfficePlan> officePlans = (requestedIds.isEmpty()
                        ? sampleOffices(allIds)
                        : resolveOffices(requestedIds, allIds))
                .stream()
                        .gather(Gatherers.mapConcurrent(SAMPLE_SIZE, this::planOffice))
                        .toList();
        Catalog catalog = CatalogReader.readWholeCatalogIfSmall(connection, CatalogScope.fromSchema(proposed.schema()));
        return new RulesPlan(
                offices.getDisplayName(),
                allIds.size(),
                IntStream.range(0, proposedTables.size())
                        .filter(index -> !ReceiptTable.isReceiptTable(proposedTables.get(index)))
                        .mapToObj(index -> planTable(catalog, index))
                        .toList(),
                removedTables.stream().map(Table::getDisplayName).toList(),
                LongAmounts.findColumns(source, proposedTables),
                officePlans,
                ReferenceReach.listCosts(proposed),
                new ReferenceSuggester(catalog)
                        .suggestReferences(
                                file.getReferences(), (table, column) -> sampleValues(connection, table, column)));
    }

    private static List<String> sampleValues(Connection connection, SourceTable table, SourceColumn column)
            throws SQLException {
        String query = String.format(
                Locale.ROOT,
                Sql.getResource(Planner.class, "sample-values.sql"),
                Statements.quoteIdentifier(column.name()),
                table.getSqlName());
        return Sql.queryRows(connection, query, row -> row.getString(1), table.getSqlName());
    }

    private List<String> resolveOffices(List<String> requestedIds, List<String> allIds) {
        CaseFolding folding = proposed.getOfficeIdColumn().caseFolding();
        UnaryOperator<String> normalize = folding == null ? UnaryOperator.identity() : folding.createFunction();
        return requestedIds.stream()
                .map(requested -> allIds.stream()
                        .filter(id -> normalize.apply(id).equals(normalize.apply(requested)))
                        .findFirst()
                        .orElseThrow(
                                () -> new ConfigurationException("office " + requested + " does not exist in table "
                                        + proposed.getOfficesTable().getDisplayName())))
                .toList();
    }

    /** Returns evenly spaced ids, the first and the last included. */
    private static List<String> sampleOffices(List<String> ids) {
        return ids.size() <= SAMPLE_SIZE
                ? ids
                : IntStream.range(0, SAMPLE_SIZE)
                        .mapToObj(index -> ids.get(index * (ids.size() - 1) / (SAMPLE_SIZE - 1)))
                        .toList();
    }

    private OfficePlan planOffice(String officeId) {
        try (Connection connection = source.openConnection()) {
            connection.setNetworkTimeout(Runnable::run, 0);
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            connection.setAutoCommit(false);
            return LockWatchdog.runWatched(source, connection, LockWatchdog.DEFAULT_WAIT_LIMIT, _ -> {
                OfficePlan plan = new OfficePlan(officeId, countRows(connection, officeId));
                connection.rollback();
                return plan;
            });
        } catch (SQLException e) {
            throw new CompletionException(e);
        }
    }

    private List<RowCounts> countRows(Connection connection, String officeId) throws SQLException {
        long nowMicros = SliceQuery.readClock(connection);
        try (SliceQuery after = SliceQuery.evaluate(connection, proposed, officeId, nowMicros);
                SliceQuery before =
                        installed == null ? null : SliceQuery.evaluate(connection, installed, officeId, nowMicros)) {
            List<RowCounts> counts = new ArrayList<>();
            for (Table table : Stream.concat(proposedTables.stream(), removedTables.stream())
                    .filter(other -> !ReceiptTable.isReceiptTable(other))
                    .toList()) {
                OptionalInt newIndex = findTableIndex(proposedTables, table);
                OptionalInt oldIndex = findTableIndex(installedTables, table);
                long newCount = newIndex.isPresent() ? after.getRowCount(newIndex.getAsInt()) : 0;
                long oldCount = 0;
                long commonCount = 0;
                if (before != null && oldIndex.isPresent()) {
                    oldCount = before.getRowCount(oldIndex.getAsInt());
                    commonCount = newIndex.isPresent()
                            ? after.countCommonRows(newIndex.getAsInt(), before, oldIndex.getAsInt())
                            : 0;
                }
                counts.add(new RowCounts(
                        table.getDisplayName(), newCount, newCount - commonCount, oldCount - commonCount));
            }
            return counts;
        }
    }

    private TablePlan planTable(Catalog catalog, int index) {
        Table table = proposedTables.get(index);
        Stream<String> rules = proposed.rules().stream()
                .filter(rule -> rule.table() == index)
                .flatMap(rule -> Stream.concat(Stream.of(describeRule(rule)), describeMissingInput(rule).stream()));
        Stream<String> references = keysByDistance.stream()
                .filter(key -> key.parentTable() == index)
                .map(key -> TablePlan.REFERENCE_PREFIX + describeForeignKey(key.childTable(), key));
        List<String> excludedColumns =
                new ArrayList<>(catalog.findTable(table).orElseThrow().getColumnNames());
        table.columns().forEach(column -> excludedColumns.remove(column.name()));
        return new TablePlan(
                table.getDisplayName(),
                Stream.of(
                                rules,
                                Stream.of("(no key: replicated as whole rows)").filter(_ -> table.hasSyntheticKey()),
                                references)
                        .flatMap(reasons -> reasons)
                        .toList(),
                excludedColumns);
    }

    private String describeRule(Rule rule) {
        String selectors = rule.listSelectors().stream()
                .map(selector -> describeSelector(rule.table(), selector))
                .collect(Collectors.joining(" and "));
        return "line " + rule.line() + ": " + (rule.selector() instanceof Rule.AllOf ? "all_of " : "") + selectors
                + (rule.filter() == null ? "" : " where " + rule.filter().sql());
    }

    private String describeSelector(int table, Rule.BasicSelector selector) {
        return switch (selector) {
            case Rule.AllOffices() -> "all_offices";
            case Rule.OfficeColumn(int column) ->
                "office_column "
                        + proposedTables.get(table).columns().get(column).name();
            case Rule.LinkSelector link ->
                (link instanceof Rule.ChildOf ? "child_of " : "parent_of ")
                        + describeForeignKey(
                                proposed.getSourceTable(link),
                                proposed.schema().foreignKeys().get(link.foreignKey()));
        };
    }

    /** Returns a note if {@code rule} depends on a table whose rows are only referenced. */
    private Optional<String> describeMissingInput(Rule rule) {
        return rule.listLinks().stream()
                .map(proposed::getSourceTable)
                .filter(table -> proposed.rules().stream().noneMatch(other -> other.table() == table))
                .findFirst()
                .map(table -> "(selects nothing, because "
                        + proposedTables.get(table).getDisplayName() + " has no rule; add one, such as parent_of)");
    }

    private String describeForeignKey(int otherTable, ForeignKey key) {
        return proposedTables.get(otherTable).getDisplayName() + " via "
                + proposedTables.get(key.childTable()).getColumns(key.childColumns()).stream()
                        .map(Column::name)
                        .toList()
                + (key.where() == null ? "" : " when " + key.where().sql());
    }

    private static OptionalInt findTableIndex(List<Table> tables, Table table) {
        return IntStream.range(0, tables.size())
                .filter(index -> tables.get(index).id() == table.id())
                .findFirst();
    }
}
