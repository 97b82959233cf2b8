package dev.slicerelay.keys;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The definitions of a table before and after a change of its key.
 *
 * @param continuedIds the ids of the columns that both definitions have, without those that another column has replaced
 * @param rewrittenIds the ids of the columns of either key whose values a rewrite may have computed, without any change record
 */
public record MigrationColumns(Table previous, Table table, Set<Integer> continuedIds, Set<Integer> rewrittenIds) {
    public KeyFormat getPreviousFormat() {
        return KeyFormat.forTable(previous);
    }

    public KeyFormat getFormat() {
        return KeyFormat.forTable(table);
    }

    /** Returns whether the key has the same columns, so that only their types have changed. */
    public boolean keepsKeyColumns() {
        List<Integer> ids = listIds(getFormat().columns());
        return continuedIds.containsAll(ids)
                && ids.equals(listIds(getPreviousFormat().columns()));
    }

    /** Returns the columns whose values only a write can change: those that have kept their types. An enum's labels may be renamed. */
    public List<Column> listContentColumns() {
        List<Integer> keyIds = new ArrayList<>(rewrittenIds);
        // A key that both sides have pairs all rows but those whose key is updated, so these need the other columns.
        if (!previous.hasSyntheticKey() && !table.hasSyntheticKey() && !keepsKeyColumns()) {
            keyIds.addAll(hadKey() ? listIds(getFormat().columns()) : List.of());
            keyIds.addAll(keepsPreviousKey() ? listIds(getPreviousFormat().columns()) : List.of());
        }
        return previous.getSourceColumns().stream()
                .filter(column -> !column.hasEnumType() && keepsType(column) && !keyIds.contains(column.id()))
                .toList();
    }

    /** {@code format} is that of either key. */
    boolean mayHaveRewrittenKey(KeyFormat format) {
        return listIds(format.columns()).stream().anyMatch(rewrittenIds::contains);
    }

    private boolean keepsType(Column column) {
        List<Integer> previousIndexes = findIndexes(previous, List.of(column));
        List<Integer> indexes = findIndexes(table, List.of(column));
        return !previousIndexes.isEmpty()
                && !indexes.isEmpty()
                && Column.getLayout(previous.getColumns(previousIndexes))
                        .equals(Column.getLayout(table.getColumns(indexes)));
    }

    /** Returns whether the rows after the migration have the previous key, with the values that it had. */
    boolean keepsPreviousKey() {
        return getPreviousFormat().columns().stream().allMatch(this::keepsType);
    }

    /** Returns whether the rows before the migration had the new key, with the values that it has. */
    boolean hadKey() {
        return getFormat().columns().stream().allMatch(this::keepsType);
    }

    /** Returns whether rows with equal content are identical before or after the migration, so that any pairing of them is right. */
    boolean areDuplicatesInterchangeable() {
        return Stream.of(previous, table)
                .anyMatch(side -> side.hasSyntheticKey()
                        && side.getSourceColumns().size()
                                == listContentColumns().size());
    }

    /** Returns the indexes of {@code columns} in {@code side}, or none unless the migration continues each. */
    List<Integer> findIndexes(Table side, List<Column> columns) {
        return continuedIds.containsAll(listIds(columns))
                ? listIds(columns).stream()
                        .map(listIds(side.columns())::indexOf)
                        .toList()
                : List.of();
    }

    private static List<Integer> listIds(List<Column> columns) {
        return columns.stream().map(Column::id).toList();
    }

    /** Hashes the {@link #listContentColumns}, which {@code row} has at {@code indexes}. */
    public static long hashContent(Row row, List<Integer> indexes) {
        long hash = 0;
        for (int index : indexes) {
            if (row.isNull(index)) {
                hash = Hashing.addLong(hash + 1, 0);
            } else if (row.getKind(index) == ValueKind.NUMERIC) {
                // An image has no trailing zeros while the column is in a key.
                hash = Hashing.addLong(
                        hash,
                        row.getString(index)
                                .replaceFirst("(\\.\\d*[1-9])0+$|\\.0+$", "$1")
                                .hashCode());
            } else {
                hash = row.addToHash(hash, index);
            }
        }
        return hash;
    }
}
