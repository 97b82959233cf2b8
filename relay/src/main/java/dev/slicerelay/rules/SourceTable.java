package dev.slicerelay.rules;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A relation in the source's catalog. Column lists hold attribute numbers.
 *
 * @param refusal why the relation cannot be captured, with the fix; null if it can
 * @param isViewOrPartition whether its rows can be replicated only under another table's name
 * @param inherited whether it has inheritance children, which are not partitions
 * @param parentIds the tables from which it directly inherits
 * @param references the foreign keys of the table and of its partitions
 */
record SourceTable(
        long id,
        String namespace,
        String name,
        @Nullable String refusal,
        boolean isViewOrPartition,
        boolean inherited,
        List<Long> parentIds,
        List<SourceColumn> columns,
        List<Index> indexes,
        List<Reference> references) {
    String getDisplayName() {
        return namespace.equals("public") ? name : getQualifiedName();
    }

    String getQualifiedName() {
        return namespace + "." + name;
    }

    Optional<SourceColumn> findColumn(int columnId) {
        return columns.stream().filter(column -> column.id() == columnId).findFirst();
    }

    Optional<SourceColumn> findColumn(Name columnName) {
        return columnName.findMatch(columns, SourceColumn::name);
    }

    SourceColumn getColumn(int columnId) {
        return findColumn(columnId).orElseThrow();
    }

    List<String> getColumnNames() {
        return columns.stream().map(SourceColumn::name).toList();
    }

    List<String> getColumnNames(List<Integer> columnIds) {
        return columnIds.stream().map(columnId -> getColumn(columnId).name()).toList();
    }

    /** Returns the primary key or, without one, the NOT NULL unique keys from oldest to newest. */
    List<List<Integer>> getCandidateKeys() {
        boolean hasPrimaryKey = indexes.stream().anyMatch(Index::primary);
        return indexes.stream()
                .filter(index -> hasPrimaryKey ? index.primary() : index.unique())
                .map(Index::columnIds)
                .filter(columnIds -> columnIds.stream()
                        .allMatch(columnId -> getColumn(columnId).replicated().notNull()))
                .toList();
    }

    record Index(List<Integer> columnIds, boolean primary, boolean unique) {}

    record Reference(
            String name, long childId, List<Integer> childColumnIds, long parentId, List<Integer> parentColumnIds) {}
}
