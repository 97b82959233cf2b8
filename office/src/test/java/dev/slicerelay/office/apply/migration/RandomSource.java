package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A model of the source, whose rows, schema and rules change at random. Each table references the previous one, and the first itself. */
final class RandomSource {
    static final List<String> TABLE_NAMES = List.of("region", "supplier", "product", "price");
    static final int ID_COUNT = 5;
    private static final List<String> AMOUNT_TYPES =
            List.of("integer", "numeric(10,2)", "numeric(20,2)", "double precision", "text", "bigint");

    private final RandomGenerator random;
    private final List<Definition> definitions = new ArrayList<>();
    private final Map<RowId, Version> rows = new TreeMap<>();
    private int lastVersion;

    /** Identifies a row by the index of its table in {@link #TABLE_NAMES}. */
    record RowId(int table, int id) implements Comparable<RowId> {
        @Override
        public int compareTo(RowId other) {
            return table == other.table ? Integer.compare(id, other.id) : Integer.compare(table, other.table);
        }
    }

    /** A committed state of a row. Its amount equals {@code number}, and a {@code parentId} of 0 is NULL. */
    record Version(RowId key, int number, int parentId) {
        RowId getParent() {
            return new RowId(getParentTable(key.table()), parentId);
        }
    }

    /** A table's name and columns, and whether the rules reach it and follow its foreign key. */
    record Definition(
            String name, String amountName, String amountType, boolean hasRemark, boolean replicated, boolean hasKey) {}

    RandomSource(RandomGenerator random) {
        this.random = random;
        TABLE_NAMES.forEach(
                name -> definitions.add(new Definition(name, "amount", "integer", true, true, random.nextBoolean())));
    }

    static int getParentTable(int table) {
        return Math.max(0, table - 1);
    }

    Definition getDefinition(int table) {
        return definitions.get(table);
    }

    boolean isKeyFollowed(int table) {
        return getDefinition(table).hasKey()
                && getDefinition(table).replicated()
                && getDefinition(getParentTable(table)).replicated();
    }

    Map<RowId, Version> getSlice() {
        Map<RowId, Version> slice = new TreeMap<>(rows);
        slice.keySet().removeIf(key -> !getDefinition(key.table()).replicated());
        return slice;
    }

    RowId drawKey() {
        return new RowId(random.nextInt(TABLE_NAMES.size()), random.nextInt(1, ID_COUNT + 1));
    }

    /** Writes and removes rows. If {@code keepsOrphans}, rows may lack their parent, as under a NOT VALID key. */
    void changeRows(int changeCount, boolean keepsOrphans) {
        for (int change = 0; change < changeCount; change++) {
            RowId key = drawKey();
            if (random.nextInt(6) == 0) {
                rows.remove(key);
            } else {
                rows.put(key, new Version(key, ++lastVersion, random.nextInt(ID_COUNT + 1)));
            }
        }
        boolean mayHaveOrphans = !keepsOrphans;
        while (mayHaveOrphans) {
            mayHaveOrphans = rows.values().removeIf(row -> isOrphan(row, rows));
        }
    }

    boolean isOrphan(Version row, Map<RowId, Version> parents) {
        return isKeyFollowed(row.key().table()) && row.parentId() != 0 && !parents.containsKey(row.getParent());
    }

    void changeDefinition() {
        int table = random.nextInt(TABLE_NAMES.size());
        Definition previous = getDefinition(table);
        int choice = random.nextInt(10);
        definitions.set(
                table,
                new Definition(
                        choice == 0 ? TABLE_NAMES.get(table) + random.nextInt(9) : previous.name(),
                        choice == 1 ? "amount" + random.nextInt(9) : previous.amountName(),
                        choice == 2 || choice == 3
                                ? AMOUNT_TYPES.get(random.nextInt(AMOUNT_TYPES.size()))
                                : previous.amountType(),
                        previous.hasRemark() != (choice == 4),
                        choice != 5 || table == 0,
                        previous.hasKey() != (choice > 5)));
        // Like ALTER ... USING, these changes give each row values that the office cannot compute.
        String type = getDefinition(table).amountType();
        if (choice == 4
                || (!type.equals(previous.amountType())
                        && List.of("text", "numeric(20,2)").contains(type))) {
            rows.replaceAll((key, row) -> key.table() == table ? new Version(key, ++lastVersion, row.parentId()) : row);
        }
    }

    Schema createSchema() {
        return TestSchemas.parseSchema(IntStream.range(0, TABLE_NAMES.size())
                .filter(table -> getDefinition(table).replicated())
                .mapToObj(this::formatTable)
                .toArray(String[]::new));
    }

    /** Returns {@code row} in the notation of {@link TestOffice}. */
    String formatRow(Version row) {
        Definition definition = getDefinition(row.key().table());
        return formatKey(row.key()) + "|" + row.number() + "|"
                + (row.parentId() == 0 ? "null" : String.valueOf(row.parentId()))
                + "|" + row.number() + (definition.amountType().startsWith("numeric") ? ".00" : "")
                + (definition.hasRemark() ? "|remark" : "");
    }

    String formatKey(RowId key) {
        return getDefinition(key.table()).name() + "|" + key.id();
    }

    private String formatTable(int table) {
        Definition definition = getDefinition(table);
        return definition.name() + "#" + (table + 1) + ": id integer; version integer unique; parent_id integer"
                + (isKeyFollowed(table)
                        ? " > " + getDefinition(getParentTable(table)).name() + ".id"
                        : "")
                + "; " + definition.amountName() + " " + definition.amountType()
                + (definition.hasRemark() ? "; remark text" : "");
    }
}
