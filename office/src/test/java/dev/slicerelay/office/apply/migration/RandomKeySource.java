package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UserType;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A model of a source whose table {@code item} moves its key between columns. An item has a fixed index, which the office never
 * receives, and each key column numbers the items in its own way. Table {@code part} has one child of each item.
 */
final class RandomKeySource {
    static final int ITEM_COUNT = 8;
    private static final int MAX_KEY_COLUMN_COUNT = 3;

    private final RandomGenerator random;
    private final boolean hasUniqueCode;
    private final boolean hasParts;
    private final List<KeyColumn> keyColumns = new ArrayList<>();
    private final List<String> labels = new ArrayList<>(List.of("low", "high"));
    /** The version of each item in the slice, by its index. A version modulo {@link #ITEM_COUNT} is that index. */
    private final Map<Integer, Integer> versions = new TreeMap<>();

    private int keyId;
    private int lastColumnId = 10;
    private int remarkId;
    private int writeCount;

    /** A column that is, was or may become the key, with its value for each item. */
    private record KeyColumn(int id, String name, String type, List<Integer> values) {}

    RandomKeySource(RandomGenerator random) {
        this.random = random;
        hasUniqueCode = random.nextBoolean();
        hasParts = random.nextBoolean();
        keyId = ++lastColumnId;
        keyColumns.add(new KeyColumn(
                keyId, "id", "integer", IntStream.range(0, ITEM_COUNT).boxed().toList()));
        IntStream.range(0, ITEM_COUNT).forEach(this::writeItem);
    }

    int getKeyId() {
        return keyId;
    }

    Set<Integer> listKeyColumnIds() {
        return keyColumns.stream().map(KeyColumn::id).collect(Collectors.toSet());
    }

    Map<Integer, Integer> getVersions() {
        return new TreeMap<>(versions);
    }

    int getKeyValue(int item) {
        return getKey().values().get(item);
    }

    String getLabel(int item) {
        return labels.get(item % labels.size());
    }

    void changeRows(int changeCount) {
        for (int change = 0; change < changeCount; change++) {
            int item = random.nextInt(ITEM_COUNT);
            if (random.nextInt(3) == 0) {
                versions.remove(item);
            } else {
                writeItem(item);
            }
        }
    }

    private void writeItem(int item) {
        versions.put(item, ++writeCount * ITEM_COUNT + item);
    }

    void changeDefinition() {
        KeyColumn column = keyColumns.get(random.nextInt(keyColumns.size()));
        switch (keyColumns.size() == 1 && random.nextBoolean() ? 0 : random.nextInt(10)) {
            case 0, 1 -> addKeyColumn();
            case 2, 3 -> keyId = column.id();
            case 4 -> keyColumns.removeIf(other -> other.equals(column) && other.id() != keyId);
            case 5 -> takeName();
            case 6 -> {
                keyId = keyColumns.getLast().id();
                keyColumns.removeIf(other -> other.id() != keyId);
                takeName();
            }
            case 7 -> remarkId = remarkId == 0 ? ++lastColumnId : 0;
            case 8 -> labels.set(random.nextInt(labels.size()), "label" + ++writeCount);
            default -> Collections.reverse(labels);
        }
    }

    /**
     * The new column is a copy of the key, or exchanges two of its values, or shifts all.
     */
    private void addKeyColumn() {
        if (keyColumns.size() == MAX_KEY_COLUMN_COUNT) {
            return;
        }
        List<Integer> values = new ArrayList<>(getKey().values());
        int choice = random.nextInt(3);
        if (choice == 1) {
            Collections.swap(values, random.nextInt(ITEM_COUNT), random.nextInt(ITEM_COUNT));
        } else if (choice == 2) {
            values.replaceAll(value -> value + 2);
        }
        int id = ++lastColumnId;

        keyColumns.add(new KeyColumn(id, "id" + id, random.nextBoolean() ? "integer" : "bigint", values));
    }

    private void takeName() {
        keyColumns.replaceAll(column -> new KeyColumn(
                column.id(), column.id() == keyId ? "id" : "id" + column.id(), column.type(), column.values()));
    }

    private KeyColumn getKey() {
        return keyColumns.stream()
                .filter(column -> column.id() == keyId)
                .findFirst()
                .orElseThrow();
    }

    Schema createSchema() {
        StringBuilder item =
                new StringBuilder("item: version integer; grade text; code text" + (hasUniqueCode ? " unique" : ""));
        for (KeyColumn column : keyColumns) {
            item.append("; " + column.name() + "#" + column.id() + " " + column.type())
                    .append(column.id() == keyId ? " key" : "");
        }
        item.append(remarkId == 0 ? "" : "; remark#" + remarkId + " text");
        Schema schema = TestSchemas.parseSchema(
                item.toString(), "part: id integer; item_id bigint" + (hasParts ? " > item." + getKey().name() : ""));
        Table table = schema.getTable(0);
        List<Column> columns = new ArrayList<>(table.columns());
        List<UserType.Label> typeLabels = IntStream.range(0, labels.size())
                .mapToObj(index -> new UserType.Label(index, labels.get(index)))
                .toList();
        columns.set(1, columns.get(1).withUserType(new UserType("public", "grade", null, "", false, typeLabels)));
        Table typed = new Table(
                table.id(),
                table.namespace(),
                table.name(),
                columns,
                table.keyColumns(),
                table.uniqueKeys(),
                table.indexes());
        return new Schema(schema.catalogId(), List.of(typed, schema.getTable(1)), schema.foreignKeys());
    }

    /** Returns the slice's rows by their keys, both in the notation of {@link TestOffice}. */
    Map<String, String> formatRows() {
        Map<String, String> rows = new TreeMap<>();
        for (int item : versions.keySet()) {
            int key = getKeyValue(item);
            StringBuilder row = new StringBuilder("item|" + requireNonNull(versions.get(item)) + "|" + getLabel(item)
                    + "|c" + (hasUniqueCode ? item : item / 2));
            keyColumns.forEach(column -> row.append('|').append(column.values().get(item)));
            rows.put("item|" + key, row + (remarkId == 0 ? "" : "|remark"));
            if (hasParts) {
                rows.put("part|" + item, "part|" + item + "|" + key);
            }
        }
        return rows;
    }
}
