package dev.slicerelay.model;

import java.util.List;

/**
 * A replicated table. Column lists hold indexes into {@code columns}.
 *
 * @param id identifies the table through renames, and when another table takes its name
 * @param keyColumns the primary key, the NOT NULL unique key that replaces it, or a {@link SyntheticKey}
 * @param uniqueKeys the other unique keys
 * @param indexes the plain, non-unique indexes
 */
public record Table(
        long id,
        String namespace,
        String name,
        List<Column> columns,
        List<Integer> keyColumns,
        List<List<Integer>> uniqueKeys,
        List<List<Integer>> indexes) {
    public Table {
        columns = List.copyOf(columns);
        keyColumns = List.copyOf(keyColumns);
        uniqueKeys = List.copyOf(uniqueKeys);
        indexes = List.copyOf(indexes);
    }

    /** Returns the name in the rules file's syntax: qualified only outside {@code public}. */
    public String getDisplayName() {
        return namespace.equals("public") ? name : namespace + "." + name;
    }

    /** Returns whether {@code other} has the same column ids and types, so that a row has the same image in both. */
    public boolean hasSameLayout(Table other) {
        return Column.getLayout(columns).equals(Column.getLayout(other.columns));
    }

    public boolean hasSyntheticKey() {
        return columns.getLast().id() == SyntheticKey.COLUMN.id()
                && columns.getLast().name().equals(SyntheticKey.COLUMN.name());
    }

    /** Returns the columns that the source has, which have the same indexes as in {@link #columns}. */
    public List<Column> getSourceColumns() {
        return hasSyntheticKey() ? columns.subList(0, columns.size() - 1) : columns;
    }

    public List<Column> getColumns(List<Integer> columnIndexes) {
        return columnIndexes.stream().map(columns::get).toList();
    }
}
