package dev.slicerelay.simulation;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import java.util.List;
import java.util.stream.Collectors;

/** An application at an office, which edits replicated rows and makes the database refuse changes. */
record LocalProgram(Environment environment, OfficeFile file) {
    private static final String NAME_PATTERN = "local_*";

    void deleteRow(Table table, byte[] image) {
        List<Column> key = table.getColumns(table.keyColumns());
        file.queryRows(
                "DELETE FROM " + table.name() + " WHERE (" + OfficeFile.formatColumns(key) + ") = "
                        + formatParameters(key),
                readValues(table, image, key));
    }

    /** Writes the columns that {@code table} shares with {@code sourceTable}, whose layout {@code image} has. */
    void writeRow(Table table, Table sourceTable, byte[] image) {
        List<Column> columns = table.columns().stream()
                .filter(column -> Images.findColumn(sourceTable, column.id()) >= 0)
                .toList();
        file.queryRows(
                "REPLACE INTO " + table.name() + " (" + OfficeFile.formatColumns(columns) + ") VALUES "
                        + formatParameters(columns),
                readValues(sourceTable, image, columns));
    }

    /** Creates a trigger that refuses one operation for a third of the row versions. */
    void addRefusal(Table table) {
        String operation = environment.chooseElement(List.of("INSERT", "INSERT", "UPDATE", "DELETE"));
        String version =
                table.columns().get(OfficeState.findVersionColumn(table)).name();
        file.queryRows("CREATE TRIGGER " + chooseName() + " BEFORE " + operation + " ON " + table.name() + " WHEN "
                + (operation.equals("DELETE") ? "OLD." : "NEW.") + version + " % 3 = " + environment.random.nextInt(3)
                + " BEGIN SELECT RAISE(ABORT, 'refused locally'); END");
    }

    /** Creates a table whose one row references the row with {@code image}. */
    void addChild(Table table, byte[] image) {
        String name = chooseName();
        List<Column> key = table.getColumns(table.keyColumns());
        String columns = OfficeFile.formatColumns(key);
        String definitions = key.stream()
                .map(column -> column.name() + " " + column.sqlType())
                .collect(Collectors.joining(", "));
        file.queryRows("CREATE TABLE " + name + " (" + definitions + ", FOREIGN KEY (" + columns + ") REFERENCES "
                + table.name() + " (" + columns + "))");
        file.queryRows("INSERT INTO " + name + " VALUES " + formatParameters(key), readValues(table, image, key));
    }

    boolean hasConstraints() {
        return !file.queryRows("SELECT 1 FROM sqlite_schema WHERE name GLOB ?", NAME_PATTERN)
                .isEmpty();
    }

    void dropConstraints() {
        for (String type : List.of("trigger", "table")) {
            file.listObjects(type, NAME_PATTERN).forEach(name -> file.queryRows("DROP " + type + " " + name));
        }
    }

    private String chooseName() {
        return "local_" + environment.random.nextLong(Long.MAX_VALUE);
    }

    private static String formatParameters(List<Column> columns) {
        return "(?" + ", ?".repeat(columns.size() - 1) + ")";
    }

    private static Object[] readValues(Table table, byte[] image, List<Column> columns) {
        Row row = new RowReader(table.columns()).wrap(image);
        return columns.stream()
                .map(column -> Images.readValue(row, Images.findColumn(table, column.id())))
                .toArray();
    }
}
