package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A foreign key is dropped together with the key that it references. */
class DroppedReferenceTest extends OfficeTestBase {
    @ParameterizedTest
    @CsvSource({"2, 1", "102, 101"})
    void retainedChildIsRenumberedOnlyIfItsSiblingIs(String siblingValue, String expectedValue) throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "item: id integer; code integer", "part: id integer; item_id integer > item.id"));
        office.reconcileRows("item|1|101", "item|2|102", "part|1|1", "part|2|2");
        office.executeSql("CREATE TABLE note (part_id integer REFERENCES part)", "INSERT INTO note VALUES (1)");

        office.setSchema(TestSchemas.parseSchema("item: code#2 integer", "part: id integer; item_id integer"));
        office.reconcileRows("item|101", "item|102", "part|2|" + siblingValue);

        assertThat(office.queryRows("SELECT item_id FROM part ORDER BY id"))
                .containsExactly(expectedValue, siblingValue);
    }
}
