package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExistingTablesTest extends OfficeTestBase {
    @BeforeEach
    void selectSchema() {
        office.setSchema(TestSchemas.parseSchema(
                "item: id bigint; code text unique; slot smallint unique",
                "part: id bigint; item_id bigint > item.id; weight numeric(20,2)"));
    }

    @Test
    void reportsMissingColumnByName() throws SQLException {
        office.executeSql("CREATE TABLE item (id bigint PRIMARY KEY, code text)");

        assertThatThrownBy(office::reconcileRows).hasMessageContainingAll("table item", "column slot");

        office.executeSql("ALTER TABLE item ADD COLUMN slot smallint");
        assertThat(office.reconcileRows("item|1|a|1")).isEqualTo(1);
        assertThat(office.getDatabase().getReport().error()).isEmpty();
    }

    @Test
    void reconcilesPrefilledTable() throws SQLException {
        office.executeSql(
                "CREATE TABLE item (note text, slot smallint, code text, id bigint)",
                "INSERT INTO item VALUES ('kept', 1, 'a', 1), ('kept', 2, 'old', 2), ('extra', 3, 'c', 3)");

        assertThat(office.reconcileRows("item|1|a|1", "item|2|b|2")).isEqualTo(2);
        assertThat(office.queryRows("SELECT note, code FROM item ORDER BY id")).containsExactly("kept|a", "kept|b");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(2);
    }

    @Test
    void swapsValuesUnderNotNullAndCheckConstraints() throws SQLException {
        office.executeSql(
                "CREATE TABLE item (id bigint PRIMARY KEY, code varchar(4) NOT NULL UNIQUE CHECK (code LIKE '_-%'),"
                        + " slot smallint NOT NULL UNIQUE CHECK (slot BETWEEN 1 AND 100))");
        office.deliverChanges("+item|1|A-10|1", "+item|2|B-20|2");
        office.deliverChanges("~item|1|B-20|2", "~item|2|A-10|1");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id")).containsExactly("1|B-20|2", "2|A-10|1");
    }

    @Test
    void preventsOrphansWithoutDeclaredForeignKey() throws SQLException {
        office.executeSql("CREATE TABLE part (id bigint PRIMARY KEY, item_id bigint, weight text)");
        office.deliverChanges("+item|1|a|1", "+part|1|1|1.50");
        office.deliverChanges("+part|2|2|1.50", "-item|1");

        assertThat(office.listExceptions()).containsExactly("HELD part|2", "RETAINED item|1");
    }

    @Test
    void cascadingKeyDoesNotRemoveChildWithParkedUpdate() throws SQLException {
        office.executeSql(
                "CREATE TABLE item (id bigint PRIMARY KEY, code text, slot smallint)",
                "CREATE TABLE part (id bigint PRIMARY KEY, item_id bigint REFERENCES item ON DELETE CASCADE, weight text CHECK (weight <> '9.00'))");
        office.deliverChanges("+item|1|a|1", "+item|2|b|2", "+part|1|1|1.50", "+part|2|2|1.50");
        office.deliverChanges("~part|1|null|9.00", "-part|2", "-item|1", "-item|2");

        assertThat(office.listExceptions()).containsExactly("PARKED part|1", "RETAINED item|1");
        assertThat(office.queryRows("SELECT * FROM part")).containsExactly("1|1|1.50");
    }

    @Test
    void parksValueThatTheLocalTypeWouldRound() throws SQLException {
        office.executeSql("CREATE TABLE part (id bigint PRIMARY KEY, item_id bigint, weight double precision)");
        office.reconcileRows("part|1|null|1.25", "part|2|null|123456789012345678.91");

        assertThat(office.listExceptions()).containsExactly("PARKED part|2");
        assertThat(office.readEntries().getFirst().reason()).contains("column weight");
    }

    @Test
    void parksViolationOfDeferredKeyToLocalTable() throws SQLException {
        office.executeSql(
                "CREATE TABLE allowed (code text PRIMARY KEY)",
                "INSERT INTO allowed VALUES ('a')",
                "CREATE TABLE item (id bigint PRIMARY KEY, code text REFERENCES allowed DEFERRABLE INITIALLY DEFERRED, slot smallint)");
        office.deliverChanges("+item|1|a|1", "+item|2|b|2", "+part|1|2|1.50");
        assertThat(office.listExceptions()).containsExactly("PARKED item|2", "HELD part|1");

        office.executeSql("INSERT INTO allowed VALUES ('b')");
        office.retryExceptions();

        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(3);
    }
}
