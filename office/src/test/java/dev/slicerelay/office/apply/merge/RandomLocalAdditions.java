package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.sql.SqlText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Generates the statements of an office's own application for the tables of a {@link RandomSlice}. */
final class RandomLocalAdditions {
    private static final List<String> COLUMN_DEFINITIONS = List.of(
            "",
            "TEXT",
            "INTEGER NOT NULL DEFAULT 0",
            "REAL DEFAULT 2",
            "TEXT DEFAULT 1.50",
            "NUMERIC DEFAULT '3.0'",
            "DEFAULT 1.0",
            "BLOB DEFAULT x'00ff'",
            "TEXT COLLATE NOCASE DEFAULT 'it''s'",
            "BOOLEAN DEFAULT TRUE");
    private static final List<String> LOCAL_VALUES = List.of(
            "5", "2.5", "'shelf'", "'12'", "''", "x''", "x'01'", "hex(zeroblob(3000))", "CAST(x'c328' AS TEXT)");

    private final RandomGenerator random;
    private final RandomSlice slice;
    private final Map<String, List<String>> localColumns = new HashMap<>();
    private final List<String> childInserts = new ArrayList<>();
    private int objectCount;

    RandomLocalAdditions(RandomGenerator random, RandomSlice slice) {
        this.random = random;
        this.slice = slice;
    }

    /** Returns statements for a file that the office has not opened yet. Tables that they create have a hidden rowid. */
    List<String> listInitialStatements() {
        List<String> statements = new ArrayList<>();
        statements.add("PRAGMA page_size = " + slice.drawElement(List.of(512, 512, 1024, 2048, 4096, 65_536)));
        statements.add("CREATE TABLE filler (id INTEGER PRIMARY KEY, content)");
        for (Table table : slice.getSchema().tables()) {
            if (random.nextInt(5) == 0) {
                statements.add("CREATE TABLE " + table.name() + " (note TEXT DEFAULT 'new', "
                        + SqlText.joinEach(
                                table.columns().reversed(),
                                ", ",
                                column -> column.name().toUpperCase(Locale.ROOT) + " " + selectType(column))
                        + ", PRIMARY KEY (" + formatKey(table) + " DESC))");
                listLocalColumns(table).add("note");
            }
        }
        return statements;
    }

    private static String selectType(Column column) {
        return switch (column.kind()) {
            case INTEGER, BOOLEAN -> "BIGINT";
            case DECIMAL, AMOUNT -> "DECIMAL";
            case REAL, DOUBLE, BYTES -> "";
            default -> "VARCHAR";
        };
    }

    /** Returns statements after which a page merge is still possible. */
    List<String> drawCompatibleStatements() {
        Table table = slice.drawElement(slice.getSchema().tables());
        List<String> local = listLocalColumns(table);
        String name = "local" + ++objectCount;
        return switch (random.nextInt(9)) {
            case 0, 1 -> {
                local.add(name);
                yield List.of("ALTER TABLE " + table.name() + " ADD COLUMN " + name + " "
                        + slice.drawElement(COLUMN_DEFINITIONS));
            }
            case 2, 3 ->
                List.of("CREATE INDEX " + name + " ON " + table.name() + " ("
                        + SqlText.joinRange(random.nextInt(1, 3), ", ", _ -> drawIndexedColumn(table)) + ")");
            case 4 ->
                List.of(
                        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200) INSERT INTO filler SELECT NULL, zeroblob(i * 9) FROM n",
                        "DELETE FROM filler WHERE id % 5 > 0");
            case 5 -> List.of("VACUUM");
            default -> drawLocalUpdate(table);
        };
    }

    private List<String> drawLocalUpdate(Table table) {
        List<String> local = listLocalColumns(table);
        return local.isEmpty()
                ? List.of()
                : List.of("UPDATE " + table.name() + " SET " + slice.drawElement(local) + " = "
                        + slice.drawElement(LOCAL_VALUES) + " WHERE (" + formatKey(table) + ") IN ("
                        + formatKeyQuery(table, 30) + ")");
    }

    /** Returns statements that change no definition and no replicated value. */
    List<String> drawConcurrentStatements() {
        List<String> statements = new ArrayList<>();
        for (int remaining = random.nextInt(1, 6); remaining > 0; remaining--) {
            statements.addAll(
                    switch (random.nextInt(8)) {
                        case 0 -> List.of("INSERT INTO filler VALUES (NULL, zeroblob(" + random.nextInt(60_000) + "))");
                        case 1 -> List.of("DELETE FROM filler WHERE id % 3 = " + random.nextInt(3));
                        case 2 -> List.of("PRAGMA wal_checkpoint(TRUNCATE)");
                        case 3 -> childInserts.isEmpty() ? List.of() : List.of(slice.drawElement(childInserts));
                        default ->
                            drawLocalUpdate(slice.drawElement(slice.getSchema().tables()));
                    });
        }
        return statements;
    }

    /** Returns statements after which some deliveries need SQL. */
    List<String> drawRestrictingStatements() {
        Table table = slice.drawElement(slice.getSchema().tables());
        String name = "local" + ++objectCount;
        String key = formatKey(table);
        String column = slice.drawElement(table.columns()).name();
        String type = slice.drawElement(List.of("", " TEXT", " INTEGER"));
        return switch (random.nextInt(6)) {
            case 0 ->
                List.of("CREATE TRIGGER " + name + " AFTER " + slice.drawElement(List.of("INSERT", "UPDATE", "DELETE"))
                        + " ON " + table.name() + " BEGIN UPDATE filler SET content = '" + name + "'; END");
            case 1 ->
                List.of("CREATE INDEX " + name + " ON " + table.name()
                        + slice.drawElement(
                                List.of(" (length(" + column + "))", " (" + column + ") WHERE " + column + " > 5")));
            default -> {
                childInserts.add("INSERT OR IGNORE INTO " + name + " SELECT " + key + " FROM " + table.name()
                        + " ORDER BY " + key + " DESC LIMIT 2");
                yield List.of(
                        "CREATE TABLE " + name + " (" + key.replace(",", type + ",") + type + ", FOREIGN KEY (" + key
                                + ") REFERENCES " + table.name() + " (" + key + ")"
                                + (random.nextBoolean() ? " ON DELETE CASCADE" : "")
                                + (random.nextBoolean() ? ", UNIQUE (" + key + "))" : ")"),
                        "INSERT INTO " + name + " " + formatKeyQuery(table, 2));
            }
        };
    }

    private String formatKeyQuery(Table table, int rowCount) {
        return "SELECT " + formatKey(table) + " FROM " + table.name() + " ORDER BY " + formatKey(table) + " LIMIT "
                + rowCount + " OFFSET " + random.nextInt(30);
    }

    private String drawIndexedColumn(Table table) {
        List<String> names = new ArrayList<>(listLocalColumns(table));
        table.columns().forEach(column -> names.add(column.name()));
        return slice.drawElement(names)
                + slice.drawElement(List.of("", "", " COLLATE NOCASE", " COLLATE rtrim"))
                + (random.nextInt(3) == 0 ? " DESC" : "");
    }

    private List<String> listLocalColumns(Table table) {
        return localColumns.computeIfAbsent(table.name(), _ -> new ArrayList<>());
    }

    private static String formatKey(Table table) {
        return String.join(", ", SqlText.getColumnNames(table, table.keyColumns()));
    }
}
