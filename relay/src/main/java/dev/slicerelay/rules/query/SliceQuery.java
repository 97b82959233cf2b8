package dev.slicerelay.rules.query;

import static dev.slicerelay.io.Statements.quoteIdentifier;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.ComponentFinder;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceCurrency;
import dev.slicerelay.rules.syntax.PredicateTokens;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One office's slice, evaluated in SQL at the source, independently of any relay's store.
 *
 * <p>Each table's slice is a temporary table of physical row ids, which are stable within one snapshot and need no
 * knowledge of key types. Rules and then references are applied as steps from one table to another, in topological
 * order. Inside a cycle the steps repeat until none adds a row, and each reads only the rows added since its last run.
 * A deep cycle is completed by {@link RecursiveSteps}. The cost therefore follows the size of the slice, given indexes on the foreign keys that {@code child_of} rules use.
 */
public final class SliceQuery implements AutoCloseable {
    private static final AtomicLong INSTANCE_COUNT = new AtomicLong();

    private static final int MAX_ROUND_COUNT = 16;

    /** Holds the office id until the end of the transaction, so that any statement can test it without a parameter. */
    private static final String OFFICE_SETTING = "slicerelay.slice_office_id";

    private final Connection connection;
    private final Definition definition;
    private final Schema schema;
    private final SourceRelations relations;
    private final RecursiveSteps recursiveSteps;
    private final int moneyFractionDigits;
    private final Savepoint savepoint;
    private final String prefix = "pg_temp.slicerelay_slice_" + INSTANCE_COUNT.incrementAndGet() + "_";

    private final long[] rowCounts;
    private final long[] analyzedRowCounts;

    private SliceQuery(Connection connection, Definition definition) throws SQLException {
        this.connection = connection;
        this.definition = definition;
        schema = definition.schema();
        relations = new SourceRelations(connection, schema);
        recursiveSteps = new RecursiveSteps(connection, relations, prefix);
        moneyFractionDigits = SourceCurrency.readFractionDigits(connection);

        savepoint = connection.setSavepoint();
        rowCounts = new long[schema.tables().size()];
        analyzedRowCounts = new long[rowCounts.length];
    }

    /**
     * Evaluates the slice of the office whose key, cast to text, is {@code officeId}. An unknown office has no rows. The
     * connection must be in a REPEATABLE READ transaction that is not read-only.
     *
     * @param nowMicros the clock that time windows read, in microseconds since 1970
     */
    public static SliceQuery evaluate(Connection connection, Definition definition, String officeId, long nowMicros)
            throws SQLException {
        SliceQuery query = new SliceQuery(connection, definition);
        query.createRowIdTables();
        query.applyRules(officeId, "timestamptz '" + Instant.EPOCH.plus(nowMicros, ChronoUnit.MICROS) + "'");
        query.applyReferences();
        return query;
    }

    /** Returns the start of the transaction of {@code connection}, in microseconds since 1970. */
    public static long readClock(Connection connection) throws SQLException {
        return Sql.queryLong(connection, "SELECT (extract(epoch FROM now()) * 1e6)::bigint");
    }

    /** Returns FROM and WHERE clauses for the slice's rows in {@code table}, as {@code member}, valid until {@link #close}. */
    public String getFromClause(int table) {
        return formatMembers(table, relations.formatTable(table)) + " WHERE true";
    }

    /** Returns the expression for {@code column} of {@code member}. */
    public String formatValue(Column column) {
        return SourceCurrency.formatValue("member", column, moneyFractionDigits);
    }

    public long getRowCount(int table) {
        return rowCounts[table];
    }

    /** Rolls the transaction back to its state before {@link #evaluate}, which drops the temporary tables. */
    @Override
    public void close() throws SQLException {
        connection.rollback(savepoint);
        connection.releaseSavepoint(savepoint);
    }

    /** Counts the rows of {@code table} that are also in {@code other}, where the same table is {@code otherTable}. */
    public long countCommonRows(int table, SliceQuery other, int otherTable) throws SQLException {
        String query = "SELECT count(*) FROM " + prefix + table + " JOIN " + other.prefix + otherTable
                + " USING (relation, row_id)";
        return Sql.queryLong(connection, query);
    }

    public static String quoteTable(Table table) {
        return quoteIdentifier(table.namespace()) + "." + quoteIdentifier(table.name());
    }

    private void createRowIdTables() throws SQLException {
        // Each statement runs once, so JIT compilation would cost more than it saves.
        Sql.executeScript(connection, "SET LOCAL jit = off; SET LOCAL work_mem = '64MB'");
        StringBuilder script = new StringBuilder();
        for (int table = 0; table < rowCounts.length; table++) {
            script.append("CREATE TABLE " + prefix + table
                    + " (batch_offset bigint, relation pg_catalog.oid, row_id pg_catalog.tid);");
        }
        relations.executeDdl(script.toString());
    }

    private void applyRules(String officeId, String now) throws SQLException {
        Sql.queryOneRow(
                connection, "SELECT set_config('" + OFFICE_SETTING + "', ?, true)", row -> row.getString(1), officeId);
        List<SliceStep> steps = new ArrayList<>();
        for (Rule rule : definition.rules()) {
            String filter = rule.filter() == null
                    ? "true"
                    : "(" + PredicateTokens.replaceClock(rule.filter().sql(), now) + ")";
            List<Rule.LinkSelector> links = rule.listLinks();
            if (links.isEmpty()) {
                insertRows(
                        rule.table(),
                        relations.formatRows(rule.table(), rule.listOfficeColumns(), filter),
                        formatOfficeQuery(rule));
            }
            for (Rule.LinkSelector link : links) {
                steps.add(new SliceStep(
                        schema.foreignKeys().get(link.foreignKey()),
                        link instanceof Rule.ChildOf,
                        // A row holds a declared reference only if it passes the reference's predicate.
                        filter + formatReferenceFilters(rule, link),
                        listConditions(rule, link),
                        link.equals(links.getFirst())));
            }
        }
        applySteps(steps, new HashMap<>());
    }

    /** Returns a query that has a row if the office exists, and each office column of {@code rule} in {@code target} names it. */
    private String formatOfficeQuery(Rule rule) {
        Table offices = definition.getOfficesTable();
        SourceColumn idColumn = relations.getColumn(
                definition.officesTable(), offices.keyColumns().getFirst());
        String idText = "office." + quoteIdentifier(idColumn.name()) + "::text";
        String officeId = "current_setting('" + OFFICE_SETTING + "')";
        return "SELECT FROM " + quoteTable(offices) + " office WHERE "
                + (idColumn.type().caseFolding() == null
                        ? idText + " = " + officeId
                        : "lower(" + idText + " COLLATE \"default\") = lower(" + officeId + ")")
                + rule.listOfficeColumns().stream()
                        .map(column -> " AND "
                                + SourceRelations.formatEquality(
                                        "target", relations.getColumn(rule.table(), column), "office", idColumn))
                        .collect(Collectors.joining());
    }

    private String formatReferenceFilters(Rule rule, Rule.LinkSelector followed) {
        return rule.listLinks().stream()
                .filter(link -> link instanceof Rule.ChildOf && !link.equals(followed))
                .flatMap(link -> Stream.ofNullable(
                        schema.foreignKeys().get(link.foreignKey()).where()))
                .map(where -> " AND (" + where.sql() + ")")
                .collect(Collectors.joining());
    }

    /** Returns the tests of the selectors of {@code rule} other than {@code followed}. */
    private List<SliceStep.Condition> listConditions(Rule rule, Rule.LinkSelector followed) throws SQLException {
        List<SliceStep.Condition> conditions = new ArrayList<>();
        if (!rule.listOfficeColumns().isEmpty()) {
            conditions.add(new SliceStep.Condition(
                    "EXISTS (" + formatOfficeQuery(rule) + ")", rule.listOfficeColumns(), List.of()));
        }
        for (Rule.LinkSelector link : rule.listLinks()) {
            if (!link.equals(followed)) {
                SliceStep step =
                        new SliceStep(schema.foreignKeys().get(link.foreignKey()), link instanceof Rule.ChildOf);
                conditions.add(new SliceStep.Condition(
                        "EXISTS (" + formatSourceQuery(step, 0) + ")",
                        step.getTargetColumns(),
                        List.of(step.getSourceTable())));
            }
        }
        return conditions;
    }

    /** Returns a query for the rows, from {@code offset} on, from which {@code step} leads to the row {@code target}. */
    private String formatSourceQuery(SliceStep step, long offset) throws SQLException {
        return "SELECT FROM " + formatMembers(step.getSourceTable(), step.formatSourceRows(relations))
                + " WHERE ids.batch_offset >= " + offset + " AND " + step.formatJoin(relations);
    }

    /** Rows that were selected as children through a foreign key are not followed back along it. */
    private void applyReferences() throws SQLException {
        Map<SliceStep, Long> consumedRowCounts = new LinkedHashMap<>();
        for (int index = 0; index < schema.foreignKeys().size(); index++) {
            int keyIndex = index;
            ForeignKey key = schema.foreignKeys().get(index);
            boolean selectsEveryRow = definition.rules().stream()
                    .filter(rule -> rule.table() == key.childTable())
                    .allMatch(rule -> rule.requiresParent(keyIndex));
            consumedRowCounts.put(new SliceStep(key, false), selectsEveryRow ? rowCounts[key.childTable()] : 0);
        }
        applySteps(List.copyOf(consumedRowCounts.keySet()), consumedRowCounts);
    }

    /** Computes the least fixed point of {@code steps}, each of which skips its first {@code consumedRowCounts} rows. */
    private void applySteps(List<SliceStep> steps, Map<SliceStep, Long> consumedRowCounts) throws SQLException {
        List<List<Integer>> components = ComponentFinder.findComponents(
                steps.stream().map(SliceStep::getTargetTable).toList(),
                table -> steps.stream()
                        .filter(step -> step.getTargetTable() == table)
                        .map(SliceStep::getSourceTable)
                        .toList());
        for (List<Integer> component : components) {
            List<SliceStep> incoming = steps.stream()
                    .filter(step -> component.contains(step.getTargetTable()))
                    .filter(step -> step.isFirst() || component.contains(step.getSourceTable()))
                    .toList();
            List<SliceStep> cycle = incoming.stream()
                    .filter(step -> component.contains(step.getSourceTable()))
                    .toList();
            if (!cycle.isEmpty()) {
                createIndexes(component);
            }
            for (int roundCount = 1; applyRound(incoming, consumedRowCounts); roundCount++) {
                // A recursive query does not see its own rows in a condition.
                if (roundCount == MAX_ROUND_COUNT && cycle.stream().noneMatch(step -> step.hasConditionOn(component))) {
                    recursiveSteps.insertRows(cycle, consumedRowCounts, rowCounts);
                    for (int table : component) {
                        updateStatistics(table);
                    }
                    break;
                }
            }
        }
    }

    /** Applies each step to the rows that it has not consumed, and returns whether there were any. */
    private boolean applyRound(List<SliceStep> steps, Map<SliceStep, Long> consumedRowCounts) throws SQLException {
        boolean progressed = false;
        for (SliceStep step : steps) {
            long offset = consumedRowCounts.getOrDefault(step, 0L);
            if (offset < rowCounts[step.getSourceTable()]) {
                consumedRowCounts.put(step, rowCounts[step.getSourceTable()]);
                insertRows(step.getTargetTable(), step.formatTargetRows(relations), formatSourceQuery(step, offset));
                progressed = true;
            }
        }
        return progressed;
    }

    /** Keeps an iteration of a recursion from scanning all rows found so far. */
    private void createIndexes(List<Integer> tables) throws SQLException {
        for (int table : tables) {
            relations.executeDdl("CREATE INDEX ON " + prefix + table + " (batch_offset); CREATE INDEX ON " + prefix
                    + table + " (row_id)");
        }
    }

    /** Adds those of {@code rows} for which the correlated {@code subquery} returns a row. */
    private void insertRows(int table, String rows, String subquery) throws SQLException {
        String statement = String.format(
                Locale.ROOT,
                Sql.getResource(SliceQuery.class, "insert-slice-rows.sql"),
                prefix + table,
                rowCounts[table],
                rows,
                subquery);
        rowCounts[table] += Sql.executeUpdate(connection, statement);
        updateStatistics(table);
    }

    private void updateStatistics(int table) throws SQLException {
        if (rowCounts[table] > 2 * analyzedRowCounts[table]) {
            Sql.executeScript(connection, "ANALYZE " + prefix + table);
            analyzedRowCounts[table] = rowCounts[table];
        }
    }

    private String formatMembers(int table, String rows) {
        return prefix + table + " ids JOIN " + rows
                + " member ON member.ctid = ids.row_id AND member.tableoid = ids.relation";
    }
}
