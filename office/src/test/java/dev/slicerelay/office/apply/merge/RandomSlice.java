package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** A random schema with keys and values of every kind, and rows that change at random without leaving an orphan. */
final class RandomSlice {
    private static final String NULL = "null";
    private static final int TABLE_COUNT = 4;
    private static final List<List<String>> KEY_TYPES = List.of(
            List.of("bigint"),
            List.of("bigint"),
            List.of("integer"),
            List.of("uuid"),
            List.of("text"),
            List.of("bytea"),
            List.of("numeric"),
            List.of("numeric(10,2)"),
            List.of("date", "integer"),
            List.of("integer", "text"),
            List.of("integer", "bigint"));
    private static final Map<String, List<String>> SPECIAL_VALUES = new TreeMap<>(Map.ofEntries(
            Map.entry(
                    "bigint", List.of("9223372036854775807", "-9223372036854775808", "-9223090561878065151", "0", "1")),
            Map.entry("integer", List.of("-128", "32768", "-8388609")),
            Map.entry("boolean", List.of("t", "f")),
            Map.entry("real", List.of("0.1", "NaN", "-Infinity", "-0", "3")),
            Map.entry("double precision", List.of("1e+308", "NaN", "Infinity", "-0", "5e-324")),
            Map.entry("numeric(10,2)", List.of("NaN", "0.00", "-7.00")),
            Map.entry(
                    "decimal",
                    List.of(
                            "NaN",
                            "Infinity",
                            "0.33333333333333333333",
                            "2.500",
                            "-0.000000000007",
                            "-999999999999.9",
                            "100000000000000000000",
                            "4.0")),
            Map.entry("date", List.of("infinity", "0001-01-01 BC")),
            Map.entry("time without time zone", List.of("24:00:00", "12:00:00.5")),
            Map.entry("timestamp with time zone", List.of("-infinity", "2024-02-29 12:00:00.5+00")),
            Map.entry("character(5)", List.of("     ", "7    ")),
            Map.entry("bytea", List.of("\\x")),
            Map.entry("text", List.of("", "7", "1.50", "Ünï😀", "abc", "ABC"))));

    private final RandomGenerator random;
    private final List<String> definitions = new ArrayList<>();
    private final List<ForeignKey> keys = new ArrayList<>();
    private final Map<String, String> initialValues = new TreeMap<>();
    /** For each table, the rows by their key. */
    private final List<Map<String, List<String>>> rows = new ArrayList<>();

    private Schema schema;
    private int lastUniqueNumber;

    RandomSlice(RandomGenerator random) {
        this.random = random;
        while (definitions.size() < TABLE_COUNT) {
            addTable();
        }
        schema = new Schema(1, parseTables(), keys);
    }

    private void addTable() {
        int table = definitions.size();
        definitions.add(defineTable(table));
        for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
            keys.add(addForeignKey(table, "key" + keys.size()));
        }
        rows.add(new TreeMap<>());
    }

    /** Adds a table, or a column whose initial value all rows get. */
    void extendSchema() {
        if (random.nextBoolean()) {
            addTable();
        } else {
            int table = random.nextInt(definitions.size());
            String column = "v" + table + "_" + schema.getTable(table).columns().size();
            String type = drawElement(List.of("integer", "text", "date", "numeric(10,2)"));
            String value = random.nextBoolean() ? NULL : formatValue(type, random.nextInt(1, 40));
            definitions.set(table, definitions.get(table) + "; " + column + " " + type);
            rows.get(table).values().forEach(row -> row.add(value));
            if (!value.equals(NULL)) {
                initialValues.put(column, value);
            }
        }
        schema = new Schema(1, parseTables(), keys);
    }

    private List<Table> parseTables() {
        return TestSchemas.parseSchema(definitions.toArray(String[]::new)).tables().stream()
                .map(table -> new Table(
                        table.id(),
                        table.namespace(),
                        table.name(),
                        table.columns().stream()
                                .map(column -> column.withInitialValue(initialValues.get(column.name())))
                                .toList(),
                        table.keyColumns(),
                        table.uniqueKeys(),
                        table.indexes()))
                .toList();
    }

    private String defineTable(int table) {
        List<String> columns = new ArrayList<>();
        drawElement(KEY_TYPES).forEach(type -> columns.add("k" + columns.size() + " " + type + " key"));
        for (int remaining = random.nextInt(6); remaining > 0; remaining--) {
            columns.add("v" + columns.size() + " " + drawElement(List.copyOf(SPECIAL_VALUES.keySet())));
        }
        if (random.nextBoolean()) {
            columns.add("code " + drawElement(List.of("text", "integer")) + " unique");
        }
        Collections.shuffle(columns, random);
        return "t" + table + ": " + String.join("; ", columns);
    }

    private ForeignKey addForeignKey(int child, String name) {
        List<Table> tables = parseTables();
        int parentIndex = random.nextInt(child + 1);
        Table parent = tables.get(parentIndex);
        List<Integer> referenced = new ArrayList<>(
                parent.uniqueKeys().isEmpty() || random.nextBoolean()
                        ? parent.keyColumns()
                        : parent.uniqueKeys().getFirst());
        Collections.shuffle(referenced, random);
        List<Integer> referencing = new ArrayList<>();
        for (Column column : parent.getColumns(referenced)) {
            referencing.add(tables.get(child).columns().size() + referencing.size());
            definitions.set(child, definitions.get(child) + "; r" + referencing.getLast() + " " + column.sqlType());
        }
        return new ForeignKey(name, child, referencing, parentIndex, referenced);
    }

    Schema getSchema() {
        return schema;
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Changes up to {@code maxChangeCount} rows of each table, and returns the net changes in the notation of {@link TestOffice}. */
    List<String> changeRows(int maxChangeCount) {
        List<Map<String, List<String>>> before =
                rows.stream().<Map<String, List<String>>>map(TreeMap::new).toList();
        for (int table = 0; table < rows.size(); table++) {
            int deletePercent = drawElement(List.of(0, 5, 60));
            for (int remaining = random.nextInt(maxChangeCount); remaining > 0; remaining--) {
                List<String> row = generateRow(table, random.nextInt(400));
                String key = String.join(
                        "|", selectValues(row, schema.getTable(table).keyColumns()));
                if (random.nextInt(100) < deletePercent) {
                    rows.get(table).remove(key);
                } else {
                    rows.get(table).put(key, row);
                }
            }
        }
        schema.foreignKeys().forEach(this::clearDanglingReferences);
        List<String> changes = new ArrayList<>();
        for (int table = 0; table < rows.size(); table++) {
            String name = schema.getTable(table).name();
            Map<String, List<String>> removed = before.get(table);
            rows.get(table).forEach((key, row) -> {
                List<String> previous = removed.remove(key);
                if (!row.equals(previous)) {
                    // After a resumed transfer or a hand edit, an update may be of a missing row, and an insert of a
                    // stored one.
                    boolean isInsert = (previous == null) != (random.nextInt(30) == 0);
                    changes.add((isInsert ? "+" : "~") + name + "|" + String.join("|", row));
                }
            });
            removed.keySet().forEach(key -> changes.add("-" + name + "|" + key));
        }
        return changes;
    }

    private void clearDanglingReferences(ForeignKey key) {
        Set<List<String>> parents = new HashSet<>();
        rows.get(key.parentTable()).values().forEach(row -> parents.add(selectValues(row, key.parentColumns())));
        rows.get(key.childTable()).replaceAll((_, row) -> {
            List<String> result = new ArrayList<>(row);
            if (!parents.contains(selectValues(row, key.childColumns()))) {
                result.set(key.childColumns().getFirst(), NULL);
            }
            return result;
        });
    }

    private static List<String> selectValues(List<String> row, List<Integer> columns) {
        return columns.stream().map(row::get).toList();
    }

    private List<String> generateRow(int table, int keyNumber) {
        List<String> row = new ArrayList<>();
        for (Column column : schema.getTable(table).columns()) {
            row.add(
                    switch (column.name().charAt(0)) {
                        case 'k' -> formatValue(column.sqlType(), keyNumber);
                        case 'c' -> random.nextInt(5) == 0 ? NULL : formatValue(column.sqlType(), ++lastUniqueNumber);
                        case 'v' -> drawValue(column.sqlType());
                        default -> NULL;
                    });
        }
        for (ForeignKey key : schema.foreignKeys()) {
            if (key.childTable() == table && !rows.get(key.parentTable()).isEmpty()) {
                List<String> values = selectValues(
                        drawElement(List.copyOf(rows.get(key.parentTable()).values())), key.parentColumns());
                for (int position = 0; position < values.size(); position++) {
                    row.set(key.childColumns().get(position), values.get(position));
                }
            }
        }
        return row;
    }

    private String drawValue(String type) {
        return switch (random.nextInt(6)) {
            case 0 -> NULL;
            case 1 -> drawElement(requireNonNull(SPECIAL_VALUES.get(type)));
            default -> formatValue(type, random.nextInt(1000));
        };
    }

    /** For the type of a key, different numbers give different values. Some need overflow pages. */
    private static String formatValue(String type, int number) {
        int paddingLength = number % 41 == 0 ? number * 7 % 6000 : number % 23;
        return switch (type) {
            case "bigint" -> String.valueOf((number - 200L) * (number - 200L) * (number - 200L) * 1_000_003L);
            case "boolean" -> number % 2 == 0 ? "t" : "f";
            case "numeric(10,2)" -> number / 2 + (number % 2 == 0 ? ".00" : ".10");
            case "real", "double precision", "decimal", "numeric" -> number / 2 + (number % 2 == 0 ? "" : ".3");
            case "uuid" -> new UUID(number * 0x9E3779B97F4A7C15L, number).toString();
            case "text" -> (number % 2 == 0 ? "a" : "A") + "x".repeat(paddingLength) + number;
            case "bytea" -> "\\x" + "00".repeat(paddingLength) + HexFormat.of().toHexDigits(number);
            case "date" -> (1700 + number) + "-03-04";
            case "time without time zone" -> "10:11:" + (10 + number % 50);
            case "timestamp with time zone" -> (1700 + number) + "-03-04 05:06:07.000008+00";
            case "character(5)" -> (number + "     ").substring(0, 5);
            default -> String.valueOf(number - 3);
        };
    }
}
