package dev.slicerelay.office.apply.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The columns in which a stored row and a delivered one show that they are the same row, across a change of their table's key. */
final class RowIdentity {
    private final TableMapping mapping;
    private final Table previous;
    private final Map<Integer, LabelRenames> renamesByColumn;
    private final List<Integer> previousKeyColumns;
    private final List<Integer> declaredColumns;

    RowIdentity(TableMapping mapping, Map<Integer, LabelRenames> renamesByColumn, List<Integer> declaredColumns) {
        this.mapping = mapping;
        this.renamesByColumn = renamesByColumn;
        previous = requireNonNull(mapping.previous());
        this.declaredColumns = declaredColumns.stream().allMatch(this::hasValues) ? declaredColumns : List.of();
        previousKeyColumns = findPreviousKeyColumns();
    }

    /** The key of a table without one is all its columns. */
    private List<Integer> findPreviousKeyColumns() {
        Table table = mapping.table();
        List<Integer> keptColumns = BoundTable.listIndexes(table.getSourceColumns()).stream()
                .filter(this::hasValues)
                .toList();
        if (previous.hasSyntheticKey()
                && keptColumns.size() == previous.getSourceColumns().size()) {
            return keptColumns;
        }
        List<Integer> key = keptColumns.stream()
                .filter(column -> previous.getColumns(previous.keyColumns())
                        .contains(mapping.columns().get(column).previous()))
                .toList();
        if (!previous.hasSyntheticKey() && key.size() == previous.keyColumns().size()) {
            return key;
        }
        return table.hasSyntheticKey()
                        && keptColumns.size() == table.getSourceColumns().size()
                ? keptColumns
                : List.of();
    }

    /** Returns whether the office has the values of {@code column}, as opposed to a constant or those of a replaced column. */
    boolean hasValues(int column) {
        ColumnMapping candidate = mapping.columns().get(column);
        return candidate.previous() != null
                && !mapping.isReplacement(candidate)
                && !candidate.expression().equals(SchemaMapping.UNKNOWN_VALUE)
                && candidate.column().id() != SyntheticKey.COLUMN.id();
    }

    /** Returns whether stored and delivered rows both have one of the two keys, in the columns of {@link #hashKey}. */
    boolean hasCommonKey() {
        return !previousKeyColumns.isEmpty();
    }

    /** Returns whether rows with an equal {@link #hashKey} are identical before or after the change, so that any pairing is right. */
    boolean areDuplicatesInterchangeable() {
        return previous.hasSyntheticKey()
                || (mapping.table().hasSyntheticKey()
                        && previousKeyColumns.size()
                                == mapping.table().getSourceColumns().size());
    }

    @Nullable
    Long hashKey(Row row, boolean hasPreviousLabels) {
        return hashColumns(row, previousKeyColumns, hasPreviousLabels, areDuplicatesInterchangeable());
    }

    @Nullable
    Long hashDeclaredColumns(Row row, boolean hasPreviousLabels) {
        return hashColumns(row, declaredColumns, hasPreviousLabels, false);
    }

    private @Nullable Long hashColumns(Row row, List<Integer> columns, boolean hasPreviousLabels, boolean allowsNulls) {
        if (columns.isEmpty() || (!allowsNulls && columns.stream().anyMatch(row::isNull))) {
            return null;
        }
        long hash = 0;
        for (int column : columns) {
            LabelRenames renames = renamesByColumn.get(column);
            if (row.isNull(column)) {
                continue;
            }
            if (renames == null) {
                hash = row.addToHash(hash + column, column);
            } else {
                String value = row.getString(column);
                boolean isArray = requireNonNull(
                                mapping.table().columns().get(column).userType())
                        .isArray();
                byte[] text = (hasPreviousLabels ? renames.convertValue(value, isArray) : value).getBytes(UTF_8);
                hash = Hashing.addBytes(hash + column, text, 0, text.length);
            }
        }
        return hash;
    }
}
