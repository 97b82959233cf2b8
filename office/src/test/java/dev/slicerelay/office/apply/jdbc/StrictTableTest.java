package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrictTableTest {
    @ParameterizedTest
    @ValueSource(strings = {"cost#3 numeric(10,2)", "price#9 numeric(10,2)", "price#9 decimal"})
    void numericColumnHasNumericAffinityAndOthersKeepTheirTypes(String column, @TempDir Path directory)
            throws SQLException {
        try (TestOffice office = new TestOffice(TestOffice.Engine.SQLITE, directory)) {
            office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, size INTEGER, cost TEXT, stock INT, note ANY,"
                    + " CHECK (stock > 0)) STRICT");
            office.setSchema(TestSchemas.parseSchema("item: id bigint; size integer; cost text"));
            office.reconcileRows("item|1|3|5");

            office.setSchema(TestSchemas.parseSchema("item: id bigint; size integer; " + column));
            office.reconcileRows("item|1|3|5");

            assertThat(office.queryRows("SELECT id FROM item WHERE " + column.split("#", -1)[0] + " = '5'"))
                    .containsExactly("1");
            office.executeSql("UPDATE item SET stock = '2', note = '007'");
            assertThat(office.queryRows("SELECT quote(stock), quote(note) FROM item"))
                    .containsExactly("2|'007'");
            assertThatThrownBy(() -> office.executeSql("UPDATE item SET stock = 'many'"))
                    .hasMessageContaining("strict_type");

            office.setSchema(TestSchemas.parseSchema("item: id bigint; size text; " + column));
            office.reconcileRows("item|1|large|5");
            assertThat(office.listExceptions()).isEmpty();
            assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
        }
    }
}
