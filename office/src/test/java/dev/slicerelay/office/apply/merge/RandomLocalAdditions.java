package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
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
    private final List<String> cleanupStatements = new ArrayList<>();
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
                        + (random.nextBoolean()
                                ? ", total AS (length(note) + length("
                                        + table.columns().getLast().name() + ")) STORED"
                                : "")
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

    /** Returns statements after which a page merge needs no SQL. */
    List<String> drawCompatibleStatements() {
        Table table = slice.drawElement(slice.getSchema().tables());
        List<String> local = listLocalColumns(table);
        String name = "local" + ++objectCount;
        return switch (random.nextInt(12)) {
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
            case 6 ->
                List.of("CREATE INDEX " + name + " ON " + table.name() + " (" + drawExpression(table)
                        + slice.drawElement(List.of("", " COLLATE NOCASE DESC", ", " + drawIndexedColumn(table)))
                        + ")");
            case 7 ->
                List.of("CREATE INDEX " + name + " ON " + table.name() + " (" + drawIndexedColumn(table) + ") WHERE "
                        + drawCondition(table, 3));
            case 8 ->
                List.of(
                        "ALTER TABLE " + table.name() + " ADD COLUMN " + name
                                + slice.drawElement(List.of("", " TEXT", " REAL")) + " AS (" + drawExpression(table)
                                + ")",
                        "CREATE INDEX " + name + "_index ON " + table.name() + " (" + name + ")");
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

    /** Returns statements after which SQL has a part in some deliveries. */
    List<String> drawRestrictingStatements() {
        Table table = slice.drawElement(slice.getSchema().tables());
        String name = "local" + ++objectCount;
        String key = formatKey(table);
        String type = slice.drawElement(List.of("", " TEXT", " INTEGER"));
        return switch (random.nextInt(10)) {
            case 0, 1, 2, 3 -> drawTrigger(table, name);
            case 4 -> drawFullTextIndex(table, name);
            case 5 ->
                // The stored rows are exempt from this constraint, and from the next.
                List.of(
                        "ALTER TABLE " + table.name() + " ADD COLUMN " + name + " DEFAULT 1",
                        "UPDATE " + table.name() + " SET " + name + " = 0",
                        "ALTER TABLE " + table.name() + " ADD COLUMN " + name + "_check CHECK (NOT (" + name + " AND "
                                + drawCondition(table, 11) + "))");
            case 6 -> {
                cleanupStatements.add("DROP INDEX " + name + "_index");
                yield List.of(
                        "ALTER TABLE " + table.name() + " ADD COLUMN " + name + " DEFAULT 1",
                        "UPDATE " + table.name() + " SET " + name + " = 0",
                        "CREATE UNIQUE INDEX " + name + "_index ON " + table.name() + " (" + drawExpression(table)
                                + ") WHERE " + name + " AND " + drawCondition(table, 5));
            }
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

    /** Returns what must follow the next delivery. If several rows want a unique value that a delivery frees, any one may get it. */
    List<String> takeCleanupStatements() {
        List<String> statements = new ArrayList<>(cleanupStatements);
        cleanupStatements.clear();
        return statements;
    }

    private List<String> drawTrigger(Table table, String name) {
        String event = slice.drawElement(List.of("INSERT", "INSERT", "UPDATE", "DELETE", "DELETE"));
        String row = event.equals("DELETE") ? "old." : "new.";
        String key = SqlText.joinEach(SqlText.getColumnNames(table, table.keyColumns()), ", ", column -> row + column);
        String isSelected =
                formatCondition(row + slice.drawElement(table.columns()).name(), 13);
        List<String> local = listLocalColumns(table);
        String other = slice.drawElement(slice.getSchema().tables()).name();
        String value = row + drawColumn(table);
        String body = switch (random.nextInt(8)) {
            case 0 ->
                "SELECT RAISE(" + slice.drawElement(List.of("ABORT, 'no'", "FAIL, 'no'", "ROLLBACK, 'no'")) + ") WHERE "
                        + isSelected;
            case 1 -> "SELECT RAISE(IGNORE) WHERE " + isSelected;
            case 2 -> "INSERT INTO " + name + "_log SELECT " + value + ", count(*) FROM " + formatParent(table, row);
            case 3 ->
                local.isEmpty()
                        ? "DELETE FROM " + other
                        : "UPDATE " + table.name() + " SET " + slice.drawElement(local) + " = 'seen' WHERE ("
                                + formatKey(table) + ") = (" + key + ")";
            default -> "INSERT INTO " + name + "_log VALUES (" + value + ", " + value + " = '1')";
        };
        String columns = event.equals("UPDATE") ? " OF " + SqlText.joinEach(table.columns(), ", ", Column::name) : "";
        return List.of(
                "CREATE TABLE " + name + "_log (value, detail)",
                "CREATE TRIGGER " + name + slice.drawElement(List.of(" BEFORE ", " AFTER ")) + event + columns + " ON "
                        + table.name() + " BEGIN " + body + "; END");
    }

    /** Returns a table and the condition for the parent of {@code row} in it. Without a parent table, no row meets that. */
    private String formatParent(Table table, String row) {
        Schema schema = slice.getSchema();
        for (ForeignKey key : schema.foreignKeys()) {
            Table parent = schema.getTable(key.parentTable());
            if (schema.getTable(key.childTable()).equals(table)
                    && key.parentTable() < key.childTable()
                    && parent.keyColumns().containsAll(key.parentColumns())) {
                return parent.name() + " WHERE ("
                        + String.join(", ", SqlText.getColumnNames(parent, key.parentColumns()))
                        + ") = ("
                        + SqlText.joinEach(SqlText.getColumnNames(table, key.childColumns()), ", ", name -> row + name)
                        + ")";
            }
        }
        return slice.drawElement(schema.tables()).name() + " WHERE " + row
                + table.columns().getFirst().name() + " = x'ff'";
    }

    /** The index has the keys of the table's rows. */
    private static List<String> drawFullTextIndex(Table table, String name) {
        String words = "'k' || "
                + SqlText.joinEach(
                        SqlText.getColumnNames(table, table.keyColumns()),
                        " || 'x' || ",
                        column -> "hex(#" + column + ")");
        return List.of(
                "CREATE VIRTUAL TABLE " + name + "_search USING fts5 (words)",
                "INSERT INTO " + name + "_search SELECT " + words.replace("#", "") + " FROM " + table.name(),
                "CREATE TRIGGER " + name + "_insert AFTER INSERT ON " + table.name() + " BEGIN INSERT INTO " + name
                        + "_search VALUES (" + words.replace("#", "new.") + "); END",
                "CREATE TRIGGER " + name + "_delete AFTER DELETE ON " + table.name() + " BEGIN DELETE FROM " + name
                        + "_search WHERE words MATCH " + words.replace("#", "old.") + "; END");
    }

    private String drawExpression(Table table) {
        return slice.drawElement(List.of("length(#)", "lower(#)", "(# || '')", "(# + 0.5)", "substr(hex(#), 1, 900)"))
                .replace("#", drawColumn(table));
    }

    /** Returns a condition that about one row in {@code divisor} meets. */
    private String drawCondition(Table table, int divisor) {
        return formatCondition(slice.drawElement(table.columns()).name(), divisor);
    }

    private static String formatCondition(String value, int divisor) {
        return "(length(hex(" + value + ")) + unicode(substr(hex(" + value + "), -1))) % " + divisor + " = 0";
    }

    private String formatKeyQuery(Table table, int rowCount) {
        return "SELECT " + formatKey(table) + " FROM " + table.name() + " ORDER BY " + formatKey(table) + " LIMIT "
                + rowCount + " OFFSET " + random.nextInt(30);
    }

    private String drawColumn(Table table) {
        List<String> names = new ArrayList<>(listLocalColumns(table));
        table.columns().forEach(column -> names.add(column.name()));
        return slice.drawElement(names);
    }

    private String drawIndexedColumn(Table table) {
        return drawColumn(table)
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
