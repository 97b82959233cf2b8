package dev.slicerelay.rules.query;

import static dev.slicerelay.io.Statements.quoteIdentifier;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.CatalogReader;
import dev.slicerelay.rules.catalog.CatalogScope;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceType;
import dev.slicerelay.rules.catalog.VirtualColumns;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** SQL for the source's tables and for the joins between them, as relays see them. */
public final class SourceRelations {
    private final Connection connection;
    private final Schema schema;
    private final List<SourceTable> sourceTables = new ArrayList<>();
    private final List<List<Column>> virtualColumns = new ArrayList<>();

    SourceRelations(Connection connection, Schema schema) throws SQLException {
        this.connection = connection;
        this.schema = schema;
        Catalog catalog = CatalogReader.readCatalog(connection, CatalogScope.fromSchema(schema));
        for (Table table : schema.tables()) {
            sourceTables.add(catalog.findTable(table).orElseThrow(() -> createChangeError(table)));
            virtualColumns.add(VirtualColumns.readColumns(connection, table));
        }
    }

    /** Users' event triggers may depend on the database's search path, so {@code script} must qualify its names. */
    void executeDdl(String script) throws SQLException {
        Sql.executeScript(
                connection,
                "SET LOCAL search_path TO DEFAULT; " + script + "; SET LOCAL search_path = pg_catalog, pg_temp");
    }

    String formatTable(int table) {
        return (sourceTables.get(table).inherited() ? "ONLY " : "")
                + sourceTables.get(table).getSqlName();
    }

    /** Returns a subquery with the physical id and {@code columns} of each row that satisfies {@code filter}. */
    String formatRows(int table, List<Integer> columns, String filter) throws SQLException {
        String outputs = schema.getTable(table).getColumns(columns).stream()
                .map(column -> ", " + quoteIdentifier(column.name()))
                .distinct()
                .collect(Collectors.joining());
        return "(SELECT tableoid, ctid" + outputs + " FROM " + formatReadableTable(table, outputs + filter)
                + " source WHERE " + filter + ")";
    }

    /** Returns the table, with NULL where a virtual column that {@code expressions} name fails. */
    private String formatReadableTable(int table, String expressions) throws SQLException {
        Predicate<Column> isNamed = column -> expressions.contains(quoteIdentifier(column.name()));
        List<Column> columns =
                virtualColumns.get(table).stream().filter(isNamed).toList();
        if (columns.isEmpty()) {
            return formatTable(table);
        }
        // The schema slicerelay does not exist before init.
        VirtualColumns temporary = new VirtualColumns("pg_temp");
        executeDdl(temporary.formatFunction());
        String fromClause = formatTable(table) + " member";
        Map<Column, String> failureTests = temporary.readFailureTests(connection, columns, fromClause);
        return schema.getTable(table).columns().stream()
                .filter(isNamed)
                .map(column -> VirtualColumns.formatValue(quoteIdentifier(column.name()), failureTests.get(column))
                        + " AS " + quoteIdentifier(column.name()))
                .collect(Collectors.joining(", ", "(SELECT tableoid, ctid, ", " FROM " + fromClause + ")"));
    }

    String formatJoin(ForeignKey key, String childAlias, String parentAlias) {
        return IntStream.range(0, key.childColumns().size())
                .mapToObj(index -> formatEquality(
                        childAlias,
                        getColumn(key.childTable(), key.childColumns().get(index)),
                        parentAlias,
                        getColumn(key.parentTable(), key.parentColumns().get(index))))
                .collect(Collectors.joining(" AND "));
    }

    /** Returns whether an index finds the children of a row through {@link #formatJoin}. */
    boolean hasChildIndex(ForeignKey key) {
        Set<Integer> columnIds = key.childColumns().stream()
                .map(column -> getColumn(key.childTable(), column).id())
                .collect(Collectors.toSet());
        return sourceTables.get(key.childTable()).indexes().stream()
                .anyMatch(index -> index.columnIds().stream()
                        .limit(columnIds.size())
                        .toList()
                        .containsAll(columnIds));
    }

    /** Returns whether {@link #formatJoin} has no conversion that could prevent the use of an index. */
    boolean hasEqualTypes(ForeignKey key) {
        return IntStream.range(0, key.childColumns().size()).allMatch(index -> {
            SourceColumn child = getColumn(key.childTable(), key.childColumns().get(index));
            SourceColumn parent =
                    getColumn(key.parentTable(), key.parentColumns().get(index));
            return (child.type().getKind() == ValueKind.INTEGER && parent.type().getKind() == ValueKind.INTEGER)
                    || (child.type().equals(parent.type()) && child.collation().equals(parent.collation()));
        });
    }

    /** Returns a foreign key's equality, which unlike a plain {@code =} uses the parent's type and tolerates two collations. */
    public static String formatEquality(
            String childAlias, SourceColumn child, String parentAlias, SourceColumn parent) {
        return formatComparison(
                childAlias + "." + quoteIdentifier(child.name()),
                child,
                parentAlias + "." + quoteIdentifier(parent.name()),
                parent);
    }

    /** As {@link #formatEquality}, for two expressions with the types of {@code child} and {@code parent}. */
    static String formatComparison(String childValue, SourceColumn child, String parentValue, SourceColumn parent) {
        if (child.type().isString() && !parent.type().isComparableText()) {
            // A receipt has the text of any office id.
            return parentValue + "::text = " + childValue;
        }
        return parentValue + " " + formatEqualityOperator(parent.type()) + " " + childValue
                + (parent.type().isComparableText() ? "::" + parent.type().name() : "")
                + (child.collation().equals(parent.collation()) ? "" : " COLLATE \"default\"");
    }

    public static String formatEqualityOperator(SourceType type) {
        // The search path hides the operator of citext, which is in the schema of that type.
        return type.caseFolding() == null ? "=" : "OPERATOR(" + type.name().replaceFirst("citext$", "=") + ")";
    }

    SourceColumn getColumn(int tableIndex, int column) {
        Table table = schema.getTable(tableIndex);
        return sourceTables
                .get(tableIndex)
                .findColumn(table.columns().get(column).name())
                .orElseThrow(() -> createChangeError(table));
    }

    private static IllegalStateException createChangeError(Table table) {
        return new IllegalStateException(
                "table " + table.getDisplayName() + " changed after the rules were compiled; retry");
    }
}
