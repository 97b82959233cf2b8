package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A foreign key of the source whose columns referenced a table's previous key, and reference its new one. That includes one which
 * was dropped with the previous key's columns, because it may return in a later delivery. Indexes are those of the new schema.
 *
 * @param childColumns in the order of the key
 * @param keepsEncoding whether both ends encode their values alike, before and after the change
 * @param needsEvidence whether only the delivered rows can show the move, because neither a foreign key nor a name does
 */
record MovedReference(
        int childTable, List<Integer> childColumns, int parentTable, boolean keepsEncoding, boolean needsEvidence) {
    static List<MovedReference> listReferences(Schema stored, Schema schema) {
        SchemaDiff diff = SchemaDiff.between(stored, schema);
        List<MovedReference> references = new ArrayList<>();
        List<ForeignKey> keys = new ArrayList<>(schema.foreignKeys());
        stored.foreignKeys()
                .forEach(key -> findImpliedKey(stored, schema, diff, key).ifPresent(keys::add));
        for (ForeignKey key : keys) {
            List<Integer> columns = sortChildColumns(schema, key);
            for (ForeignKey previous : stored.foreignKeys()) {
                if (!columns.isEmpty()
                        && diff.getNextIndex(previous.childTable()) == key.childTable()
                        && diff.getNextIndex(previous.parentTable()) == key.parentTable()
                        && !diff.getTable(key.parentTable()).keepsKey()
                        && columns.stream()
                                .map(diff.getTable(key.childTable())::getPreviousColumn)
                                .toList()
                                .equals(sortChildColumns(stored, previous))) {
                    boolean keepsEncoding = Stream.concat(listEncodings(stored, previous), listEncodings(schema, key))
                                    .distinct()
                                    .count()
                            == 1;
                    boolean needsEvidence = !schema.foreignKeys().contains(key)
                            && !keepsKeyNames(stored, schema, diff, key.parentTable());
                    references.add(new MovedReference(
                            key.childTable(), columns, key.parentTable(), keepsEncoding, needsEvidence));
                }
            }
        }
        return references.stream().distinct().toList();
    }

    /** Returns the successor of {@code previous} if the columns that it referenced are gone, and its own have no other foreign key. */
    private static Optional<ForeignKey> findImpliedKey(
            Schema stored, Schema schema, SchemaDiff diff, ForeignKey previous) {
        int childIndex = diff.getNextIndex(previous.childTable());
        int parentIndex = diff.getNextIndex(previous.parentTable());
        if (childIndex == SchemaDiff.ABSENT || parentIndex == SchemaDiff.ABSENT || previous.where() != null) {
            return Optional.empty();
        }
        List<Integer> columns = sortChildColumns(stored, previous).stream()
                .flatMap(previousColumn -> BoundTable.listIndexes(
                                schema.getTable(childIndex).columns())
                        .stream()
                        .filter(column -> diff.getTable(childIndex).getPreviousColumn(column) == previousColumn))
                .toList();
        Table parent = schema.getTable(parentIndex);
        Table previousParent = stored.getTable(previous.parentTable());
        List<Integer> columnIds = parent.columns().stream().map(Column::id).toList();
        boolean dropsKey = diff.getTable(parentIndex).hasConclusiveIds()
                && previousParent.getColumns(previousParent.keyColumns()).stream()
                        .anyMatch(column -> !columnIds.contains(column.id()));
        // Only their names pair the columns of two composite keys.
        boolean keepsOrder = columns.size() == 1 || keepsKeyNames(stored, schema, diff, parentIndex);
        return dropsKey
                        && keepsOrder
                        && !parent.hasSyntheticKey()
                        && columns.size() == parent.keyColumns().size()
                        && schema.foreignKeys().stream()
                                .noneMatch(key -> key.childTable() == childIndex
                                        && key.childColumns().containsAll(columns))
                ? Optional.of(new ForeignKey(previous.name(), childIndex, columns, parentIndex, parent.keyColumns()))
                : Optional.empty();
    }

    private static boolean keepsKeyNames(Schema stored, Schema schema, SchemaDiff diff, int tableIndex) {
        Table table = schema.getTable(tableIndex);
        Table previous = stored.getTable(diff.getPreviousIndex(tableIndex));
        return SqlText.getColumnNames(table, table.keyColumns())
                .equals(SqlText.getColumnNames(previous, previous.keyColumns()));
    }

    /** Returns no column unless {@code key} references the parent's key. */
    private static List<Integer> sortChildColumns(Schema schema, ForeignKey key) {
        List<Integer> parentKey = schema.getTable(key.parentTable()).keyColumns();
        return Set.copyOf(parentKey).equals(Set.copyOf(key.parentColumns()))
                ? parentKey.stream()
                        .map(key.parentColumns()::indexOf)
                        .map(key.childColumns()::get)
                        .toList()
                : List.of();
    }

    private static Stream<List<String>> listEncodings(Schema schema, ForeignKey key) {
        Table parent = schema.getTable(key.parentTable());
        List<Column> childColumns = schema.getTable(key.childTable()).getColumns(sortChildColumns(schema, key));
        return Stream.of(childColumns, parent.getColumns(parent.keyColumns()))
                .map(columns -> columns.stream()
                        .map(column -> column.kind() + ":" + column.scale())
                        .toList());
    }
}
