package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table as the office database defines it, whether replicated or not.
 *
 * @param definition SQLite's CREATE TABLE statement; empty in PostgreSQL
 * @param managed whether the office process created the table, as opposed to the user
 * @param inheritable whether a table that is no partition can inherit from this one
 * @param nameOrder compares identifiers as the database does
 */
public record LocalTable(
        TableName name,
        String definition,
        boolean managed,
        boolean hasTriggers,
        boolean hasRules,
        boolean inheritable,
        List<LocalColumn> columns,
        List<LocalIndex> indexes,
        Comparator<String> nameOrder) {

    /** The start of the name of a digits column, which continues with the name of its amount column. */
    public static final String DIGITS_PREFIX = SqlText.OWN_PREFIX + "digits_";

    /**
     * A column as the office database defines it.
     *
     * @param castType {@code type} without the length or precision, to which a cast would silently truncate
     * @param constantDefault the SQL expression of the value that an insert gives it, or null if that value may vary
     * @param equalityOperator qualified if the type is not built in, because its schema may be outside the search path
     * @param identitySequence the sequence of a column that is GENERATED ALWAYS AS IDENTITY
     * @param hasInexactCollation whether its collation may equate distinct texts. In SQLite, it is known only for the primary key.
     */
    public record LocalColumn(
            String name,
            String type,
            String castType,
            boolean notNull,
            boolean generated,
            @Nullable String constantDefault,
            String equalityOperator,
            @Nullable String identitySequence,
            boolean hasInexactCollation) {}

    /** An expression appears in {@code columns} as an empty name. */
    public record LocalIndex(String name, List<String> columns, boolean unique, boolean primary, boolean partial) {
        /** Returns whether the office process has created this index, and it enforces nothing. */
        public boolean isRebuildable() {
            return !unique && name.startsWith(SqlText.OWN_PREFIX);
        }

        public String formatCreateStatement(TableName table) {
            return "CREATE " + (unique ? "UNIQUE " : "") + "INDEX " + SqlText.quoteName(name) + " ON " + table.toSql()
                    + " (" + SqlText.quoteNames(columns) + ")";
        }

        public String formatDropStatement(TableName table) {
            return "DROP INDEX " + new TableName(table.namespace(), name).toSql();
        }
    }

    public LocalTable copyTable() {
        return new LocalTable(
                name,
                definition,
                managed,
                hasTriggers,
                hasRules,
                inheritable,
                columns,
                new ArrayList<>(indexes),
                nameOrder);
    }

    public Optional<LocalColumn> findColumn(String columnName) {
        return columns.stream()
                .filter(column -> nameOrder.compare(column.name(), columnName) == 0)
                .findFirst();
    }

    public LocalColumn getColumn(String columnName) {
        return findColumn(columnName)
                .orElseThrow(() -> new OfficeDatabaseException(
                        "table " + name + " in the office database has no column " + columnName + "; add that column"));
    }

    /** Returns the column that has the exact text of each value that {@code column} stores rounded. */
    public Optional<LocalColumn> findDigitsColumn(Column column) {
        return column.kind() == ValueKind.AMOUNT ? findColumn(DIGITS_PREFIX + column.name()) : Optional.empty();
    }

    /** Returns the columns without the digits columns. */
    public List<LocalColumn> listOrdinaryColumns() {
        return columns.stream()
                .filter(column -> !column.name().startsWith(DIGITS_PREFIX))
                .toList();
    }

    /** Returns the stored ordinary columns that {@code replicated} does not have. */
    public List<String> listLocalColumns(Table replicated) {
        List<String> replicatedNames =
                replicated.columns().stream().map(Column::name).toList();
        return listOrdinaryColumns().stream()
                .filter(column -> !column.generated()
                        && !column.name().startsWith(SqlText.OWN_PREFIX)
                        && findIndex(replicatedNames, column.name()) < 0)
                .map(LocalColumn::name)
                .toList();
    }

    /** Returns the table for a query, an update or a delete, without the rows of the tables that inherit from it. */
    public String formatRowSource() {
        return (inheritable ? "ONLY " : "") + name.toSql();
    }

    public List<String> getPrimaryKey() {
        return indexes.stream()
                .filter(LocalIndex::primary)
                .map(LocalIndex::columns)
                .findFirst()
                .orElse(List.of());
    }

    public boolean hasUniqueIndex(List<String> columnNames) {
        return indexes.stream()
                .anyMatch(index -> index.unique() && !index.partial() && isSameSet(index.columns(), columnNames));
    }

    /** Returns whether an index starts with {@code columnNames}, in any order. */
    public boolean hasIndexPrefix(List<String> columnNames) {
        return indexes.stream()
                .anyMatch(index -> !index.partial()
                        && index.columns().size() >= columnNames.size()
                        && isSameSet(index.columns().subList(0, columnNames.size()), columnNames));
    }

    public boolean isSameSet(List<String> first, List<String> second) {
        return first.size() == second.size() && second.stream().allMatch(column -> findIndex(first, column) >= 0);
    }

    /** Returns the index of {@code columnName} in {@code columnNames}, or -1. */
    public int findIndex(List<String> columnNames, String columnName) {
        return IntStream.range(0, columnNames.size())
                .filter(index -> nameOrder.compare(columnNames.get(index), columnName) == 0)
                .findFirst()
                .orElse(-1);
    }
}
