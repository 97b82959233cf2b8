package dev.slicerelay.simulation;

import dev.slicerelay.closure.RandomDefinitions;
import dev.slicerelay.closure.ReferenceEvaluator;
import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The committed content of an office database.
 *
 * @param storedRows the rows in its replicated tables
 * @param rows {@code storedRows}, as they would be if every parked, held and retained change were applied
 * @param retiredRows the retained rows of tables that are no longer replicated
 */
record OfficeState(
        Position position,
        Schema schema,
        Map<RowId, byte[]> storedRows,
        Map<RowId, byte[]> rows,
        Map<RowId, ExceptionEntry.State> exceptions,
        Set<RowId> retiredRows) {
    static final OfficeState EMPTY =
            new OfficeState(Position.NONE, new Schema(0, List.of(), List.of()), Map.of(), Map.of(), Map.of(), Set.of());

    /** Returns the stored rows that violate a foreign key constraint. */
    Set<RowId> findOrphans() {
        return findDanglingRows(storedRows, ForeignKey::enforced);
    }

    /** Returns the stored rows with a declared reference to a parked or held insert that is not in {@code ignoredIds}. */
    Set<RowId> findChildrenOfPendingRows(Set<RowId> ignoredIds) {
        Map<RowId, byte[]> allRows = new HashMap<>(rows);
        allRows.keySet().removeAll(ignoredIds);
        allRows.putAll(storedRows);
        Set<RowId> children = new HashSet<>();
        for (ForeignKey key : schema.foreignKeys()) {
            if (!key.enforced()) {
                Set<RowId> danglingRows = findDanglingRows(storedRows, key::equals);
                danglingRows.removeAll(findDanglingRows(allRows, key::equals));
                children.addAll(danglingRows);
            }
        }
        return children;
    }

    private Set<RowId> findDanglingRows(Map<RowId, byte[]> images, Predicate<ForeignKey> isChecked) {
        List<Long> tableIds = schema.tables().stream().map(Table::id).toList();
        Map<RowKey, byte[]> imagesByKey = new HashMap<>();
        images.forEach(
                (id, image) -> imagesByKey.put(RowKey.fromImage(schema, tableIds.indexOf(id.tableId()), image), image));
        Schema checked = new Schema(
                0,
                schema.tables(),
                schema.foreignKeys().stream().filter(isChecked).toList());
        return new ReferenceEvaluator(new Definition(0, checked, 0, true, List.of()), imagesByKey)
                .getDanglingReferences().keySet().stream()
                        .map(key -> RowId.fromKey(schema.getTable(key.table()), key.getKey()))
                        .collect(Collectors.toCollection(HashSet::new));
    }

    /** Returns the number of the source's write that row {@code id} of {@code images} comes from. */
    Optional<Object> findVersion(Map<RowId, byte[]> images, RowId id) {
        return Optional.ofNullable(images.get(id)).map(image -> {
            Table table = Images.findTable(schema, id.tableId()).orElseThrow();
            return Images.readValue(new RowReader(table.columns()).wrap(image), findVersionColumn(table));
        });
    }

    @Override
    public String toString() {
        return position + " "
                + Stream.concat(storedRows.keySet().stream(), exceptions.keySet().stream())
                        .distinct()
                        .map(id -> id + "=" + formatRow(id, storedRows)
                                + (exceptions.containsKey(id)
                                        ? " " + exceptions.get(id) + " " + formatRow(id, rows)
                                        : ""))
                        .collect(Collectors.joining("; "))
                + " retired " + retiredRows;
    }

    private String formatRow(RowId id, Map<RowId, byte[]> images) {
        byte[] image = images.get(id);
        if (image == null) {
            return "absent";
        }
        Row row = new RowReader(
                        Images.findTable(schema, id.tableId()).orElseThrow().columns())
                .wrap(image);
        return IntStream.range(0, row.getColumnCount())
                .mapToObj(column -> String.valueOf(Images.readValue(row, column)))
                .toList()
                .toString();
    }

    static int findVersionColumn(Table table) {
        return Images.findColumn(table, RandomDefinitions.VERSION_COLUMN + 1);
    }
}
