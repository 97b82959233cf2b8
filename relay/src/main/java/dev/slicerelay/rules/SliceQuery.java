package dev.slicerelay.rules;

import static dev.slicerelay.io.Statements.quoteIdentifier;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * One office's slice, evaluated in SQL at the source, independently of any relay's store.
 *
 * <p>Each table's slice is a temporary table of physical row ids, which are stable within one snapshot and need no
 * knowledge of key types. Rules and then references are applied as steps from one table to another, in topological
 * order. Inside a cycle the steps repeat until none adds a row, and each reads only the rows added since its last run.
 * The cost therefore follows the size of the slice, given indexes on the foreign keys that {@code child_of} rules use.
 */
public final class SliceQuery implements AutoCloseable {
    private static final AtomicLong INSTANCE_COUNT = new AtomicLong();

    private final Connection connection;
    private final Definition definition;
    private final Schema schema;
    private final Catalog catalog;
    private final int moneyFractionDigits;
    private final Savepoint savepoint;
    private final String prefix = "pg_temp.slicerelay_slice_" + INSTANCE_COUNT.incrementAndGet() + "_";
    private final List<List<Column>> virtualColumns = new ArrayList<>();
    private final long[] rowCounts;
    private final long[] analyzedRowCounts;

    private SliceQuery(Connection connection, Definition definition) throws SQLException {
        this.connection = connection;
        this.definition = definition;
        schema = definition.schema();
        catalog = CatalogReader.readCatalog(connection);
        moneyFractionDigits = SourceCurrency.readFractionDigits(connection);
        for (Table table : schema.tables()) {
            virtualColumns.add(VirtualColumns.readColumns(connection, table));
        }
        savepoint = connection.setSavepoint();
        rowCounts = new long[schema.tables().size()];
        analyzedRowCounts = new long[rowCounts.length];
    }

    /**
     * Evaluates the slice of the office whose key, cast to text, is {@code officeId}. An unknown office has no rows. The
     * connection must be in a REPEATABLE READ transaction that is not read-only.
     */
    public static SliceQuery evaluate(Connection connection, Definition definition, String officeId)
            throws SQLException {
        SliceQuery query = new SliceQuery(connection, definition);
        query.createRowIdTables();
        query.applyRules(officeId);
        query.applyReferences();
        return query;
    }

    /** Returns FROM and WHERE clauses for the slice's rows in {@code table}, as {@code member}, valid until {@link #close}. */
    public String getFromClause(int table) {
        return formatMembers(table) + " WHERE true";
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
    long countCommonRows(int table, SliceQuery other, int otherTable) throws SQLException {
        String query = "SELECT count(*) FROM " + prefix + table + " JOIN " + other.prefix + otherTable
                + " USING (relation, row_id)";
        return Sql.queryLong(connection, query);
    }

    static String quoteTable(Table table) {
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
        executeDdl(script.toString());
    }

    /** Users' event triggers may depend on the database's search path, so {@code script} must qualify its names. */
    private void executeDdl(String script) throws SQLException {
        Sql.executeScript(
                connection,
                "SET LOCAL search_path TO DEFAULT; " + script + "; SET LOCAL search_path = pg_catalog, pg_temp");
    }

    private void applyRules(String officeId) throws SQLException {
        Table offices = definition.getOfficesTable();
        SourceColumn idColumn =
                getSourceColumn(definition.officesTable(), offices.keyColumns().getFirst());
        String officeQuery = "SELECT FROM " + quoteTable(offices) + " office WHERE office."
                + quoteIdentifier(idColumn.name()) + "::text = ?";
        List<Step> steps = new ArrayList<>();
        for (Rule rule : definition.rules()) {
            String filter = rule.filter() == null ? "true" : rule.filter().sql();
            switch (rule.selector()) {
                case Rule.AllOffices() -> insertRows(rule.table(), filter, officeQuery, officeId);
                case Rule.OfficeColumn(int column) ->
                    insertRows(
                            rule.table(),
                            filter,
                            officeQuery + " AND "
                                    + formatEquality(
                                            "target", getSourceColumn(rule.table(), column), "office", idColumn),
                            officeId);
                case Rule.ChildOf(int key) ->
                    steps.add(new Step(schema.foreignKeys().get(key), true, filter));
                case Rule.ParentOf(int key) ->
                    steps.add(new Step(schema.foreignKeys().get(key), false, filter));
            }
        }
        applySteps(steps, new HashMap<>());
    }

    /** Rows that were selected as children through a foreign key are not followed back along it. */
    private void applyReferences() throws SQLException {
        Map<Step, Long> consumedRowCounts = new LinkedHashMap<>();
        for (int index = 0; index < schema.foreignKeys().size(); index++) {
            ForeignKey key = schema.foreignKeys().get(index);
            boolean selectsEveryRow = definition.rules().stream()
                    .filter(rule -> rule.table() == key.childTable())
                    .map(Rule::selector)
                    .allMatch(new Rule.ChildOf(index)::equals);
            consumedRowCounts.put(new Step(key, false, "true"), selectsEveryRow ? rowCounts[key.childTable()] : 0);
        }
        applySteps(List.copyOf(consumedRowCounts.keySet()), consumedRowCounts);
    }

    /** Computes the least fixed point of {@code steps}, each of which skips its first {@code consumedRowCounts} rows. */
    private void applySteps(List<Step> steps, Map<Step, Long> consumedRowCounts) throws SQLException {
        List<List<Integer>> components = ComponentFinder.findComponents(
                steps.stream().map(Step::getTargetTable).toList(),
                table -> steps.stream()
                        .filter(step -> step.getTargetTable() == table)
                        .map(Step::getSourceTable)
                        .toList());
        for (List<Integer> component : components) {
            List<Step> incoming = steps.stream()
                    .filter(step -> component.contains(step.getTargetTable()))
                    .toList();
            if (incoming.stream().anyMatch(step -> component.contains(step.getSourceTable()))) {
                createIndexes(component);
            }
            boolean progressed = true;
            while (progressed) {
                progressed = false;
                for (Step step : incoming) {
                    long offset = consumedRowCounts.getOrDefault(step, 0L);
                    if (offset < rowCounts[step.getSourceTable()]) {
                        consumedRowCounts.put(step, rowCounts[step.getSourceTable()]);
                        insertRows(step.getTargetTable(), step.filter, formatStepQuery(step, offset));
                        progressed = true;
                    }
                }
            }
        }
    }

    /** Keeps an iteration of a deep recursion from scanning all rows found so far. */
    private void createIndexes(List<Integer> tables) throws SQLException {
        for (int table : tables) {
            executeDdl("CREATE INDEX ON " + prefix + table + " (batch_offset); CREATE INDEX ON " + prefix + table
                    + " (row_id)");
        }
    }

    /** Adds the rows that satisfy {@code filter} and for which the correlated {@code subquery} returns a row. */
    private void insertRows(int table, String filter, String subquery, Object... parameters) throws SQLException {
        String statement = String.format(
                Locale.ROOT,
                Sql.getResource(SliceQuery.class, "insert-slice-rows.sql"),
                prefix + table,
                rowCounts[table],
                readTarget(table, filter + subquery),
                filter,
                subquery);
        rowCounts[table] += Sql.executeUpdate(connection, statement, parameters);
        if (rowCounts[table] > 2 * analyzedRowCounts[table]) {
            Sql.executeScript(connection, "ANALYZE " + prefix + table);
            analyzedRowCounts[table] = rowCounts[table];
        }
    }

    /** Returns the source table, with NULL where a virtual column that {@code conditions} name fails, as relays read it. */
    private String readTarget(int tableIndex, String conditions) throws SQLException {
        List<Column> columns = virtualColumns.get(tableIndex).stream()
                .filter(column -> conditions.contains(quoteIdentifier(column.name())))
                .toList();
        if (columns.isEmpty()) {
            return formatSourceTable(tableIndex);
        }
        // The schema slicerelay does not exist before init.
        VirtualColumns temporary = new VirtualColumns("pg_temp");
        executeDdl(temporary.formatFunction());
        String fromClause = formatSourceTable(tableIndex) + " member";
        Map<Column, String> failureTests = temporary.readFailureTests(connection, columns, fromClause);
        return schema.getTable(tableIndex).columns().stream()
                .map(column -> VirtualColumns.formatValue(quoteIdentifier(column.name()), failureTests.get(column))
                        + " AS " + quoteIdentifier(column.name()))
                .collect(Collectors.joining(", ", "(SELECT tableoid, ctid, ", " FROM " + fromClause + ")"));
    }

    private String formatStepQuery(Step step, long offset) {
        ForeignKey key = step.key;
        StringBuilder query = new StringBuilder(
                "SELECT FROM " + formatMembers(step.getSourceTable()) + " WHERE ids.batch_offset >= " + offset);
        for (int index = 0; index < key.childColumns().size(); index++) {
            query.append(" AND ")
                    .append(formatEquality(
                            step.toChildren ? "target" : "member",
                                    getSourceColumn(
                                            key.childTable(), key.childColumns().get(index)),
                            step.toChildren ? "member" : "target",
                                    getSourceColumn(
                                            key.parentTable(),
                                            key.parentColumns().get(index))));
        }
        return query.toString();
    }

    private String formatSourceTable(int tableIndex) {
        Table table = schema.getTable(tableIndex);
        return (catalog.findTable(table).filter(SourceTable::inherited).isPresent() ? "ONLY " : "") + quoteTable(table);
    }

    private String formatMembers(int table) {
        return prefix + table + " ids JOIN " + formatSourceTable(table)
                + " member ON member.ctid = ids.row_id AND member.tableoid = ids.relation";
    }

    /** Returns a foreign key's equality, which unlike a plain {@code =} uses the parent's type and tolerates two collations. */
    private static String formatEquality(
            String childAlias, SourceColumn child, String parentAlias, SourceColumn parent) {
        String cast = parent.type().isString() ? "::" + parent.type().name() : "";
        return parentAlias + "." + quoteIdentifier(parent.name()) + " = " + childAlias + "."
                + quoteIdentifier(child.name())
                + cast
                + (child.collation().equals(parent.collation()) ? "" : " COLLATE \"default\"");
    }

    private SourceColumn getSourceColumn(int tableIndex, int column) {
        Table table = schema.getTable(tableIndex);
        return catalog.findTable(table)
                .flatMap(source -> source.findColumn(table.columns().get(column).name()))
                .orElseThrow(() -> new IllegalStateException(
                        "table " + table.getDisplayName() + " changed after the rules were compiled; retry"));
    }

    /** Propagates membership along a foreign key, in one direction, to the rows that satisfy {@code filter}. */
    private record Step(ForeignKey key, boolean toChildren, String filter) {
        int getSourceTable() {
            return toChildren ? key.parentTable() : key.childTable();
        }

        int getTargetTable() {
            return toChildren ? key.childTable() : key.parentTable();
        }
    }
}
