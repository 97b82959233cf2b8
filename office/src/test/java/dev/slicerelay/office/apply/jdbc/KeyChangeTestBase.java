package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** A table {@code item} with the local column {@code shelf}, whose key changes. */
public abstract class KeyChangeTestBase extends OfficeTestBase {
    public static final String UUID_PREFIX = "00000000-0000-0000-0000-00000000000";

    public final void loadItems(String columns, String... rows) throws SQLException {
        migrateItems(columns, rows);
        office.executeSql("ALTER TABLE item ADD COLUMN shelf text", "UPDATE item SET shelf = 's' || id");
    }

    public final void migrateItems(String columns, String... rows) {
        office.setSchema(TestSchemas.parseSchema("item: " + columns));
        office.reconcileRows(Stream.of(rows).map(row -> "item|" + row).toArray(String[]::new));
    }

    public final void addNote(String column, String type, String value) throws SQLException {
        office.executeSql(
                "CREATE TABLE note (item_key " + type + " REFERENCES item (" + column + ") ON DELETE CASCADE)",
                "INSERT INTO note VALUES (" + value + ")");
    }

    public final void assertShelves(String columns, String... expectedRows) throws SQLException {
        assertThat(office.queryRows("SELECT " + columns + ", shelf FROM item")).containsExactlyInAnyOrder(expectedRows);
    }

    public final List<String> listSavedValues() throws SQLException {
        return office.queryRows("SELECT key_columns, row_key, value FROM _slicerelay_local_value");
    }

    public final void assertHasPrimaryKey(String column) throws SQLException {
        assertThat(
                        office.queryRows(
                                engine == TestOffice.Engine.SQLITE
                                        ? "SELECT name FROM pragma_table_info('item') WHERE pk OR name GLOB '_slicerelay*'"
                                        : "SELECT attname FROM pg_attribute LEFT JOIN pg_constraint ON conrelid = attrelid AND contype = 'p' WHERE attrelid = 'item'::regclass AND (attnum = ANY (conkey) OR attname ~ '^_slicerelay')"))
                .containsExactly(column);
    }
}
