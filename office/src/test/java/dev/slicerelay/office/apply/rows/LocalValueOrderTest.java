package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Saved local values return whatever the order of their rows in a delivery. */
class LocalValueOrderTest extends OfficeTestBase {
    @ParameterizedTest
    @CsvSource({"'',checked", "'',direct", "'',bulk", "DEFERRABLE INITIALLY DEFERRED,checked"})
    void restoresAReferenceToARowThatReturnsLater(String options, String mode) throws SQLException {
        office.setSchema(TestSchemas.parseSchema("product: id bigint", "customer: id bigint"));
        office.deliverChanges("+product|1", "+product|2", "+customer|7", "+customer|8");
        office.executeSql(
                "ALTER TABLE product ADD reserved_for bigint REFERENCES customer " + options,
                "UPDATE product SET reserved_for = id + 6");
        office.deliverChanges("-product|1", "-product|2", "-customer|7", "-customer|8");
        selectMode(mode);

        office.deliverChanges("+product|1", "+product|2", "+customer|7");

        assertThat(office.queryRows("SELECT * FROM product ORDER BY id")).containsExactly("1|7", "2|null");
        assertThat(office.queryRows("SELECT value FROM _slicerelay_local_value"))
                .containsExactly("8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"checked", "direct", "bulk"})
    void restoresALocalRowid(String mode) throws SQLException {
        assumeTrue(engine == TestOffice.Engine.SQLITE);
        office.setSchema(TestSchemas.parseSchema("item: id bigint"));
        office.executeSql("CREATE TABLE item (number INTEGER PRIMARY KEY, id bigint NOT NULL UNIQUE)");
        office.deliverChanges("+item|3", "+item|1", "+item|2");
        List<String> expected = office.queryRows("SELECT * FROM item ORDER BY id");
        office.deliverChanges("-item|1", "-item|2", "-item|3");
        selectMode(mode);

        office.deliverChanges("+item|1", "+item|2", "+item|3");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id")).isEqualTo(expected);
        assertThat(office.queryRows("SELECT value FROM _slicerelay_local_value"))
                .isEmpty();
    }

    private void selectMode(String mode) {
        office.setLargeDeliveries(mode.equals("bulk"));
        if (!mode.equals("checked")) {
            auditOffice();
        }
    }
}
