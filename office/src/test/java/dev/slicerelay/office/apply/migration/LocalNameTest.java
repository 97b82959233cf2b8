package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A local object whose name a replicated table takes is renamed, and keeps working. */
class LocalNameTest extends OfficeTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void renamesAViewAndAnIndex(boolean isFirstDelivery) throws SQLException {
        if (!isFirstDelivery) {
            deliverFirstSchema();
        }
        office.executeSql(
                "CREATE TABLE note (id integer)",
                "CREATE UNIQUE INDEX Coupon ON note (id)",
                "CREATE VIEW Promo AS SELECT id FROM note",
                "CREATE VIEW report AS SELECT promo.id FROM promo");
        if (engine == Engine.SQLITE) {
            office.executeSql(
                    "CREATE TRIGGER add_note INSTEAD OF INSERT ON promo BEGIN INSERT INTO note VALUES (new.id); END",
                    "CREATE TRIGGER count_notes AFTER INSERT ON note BEGIN SELECT count(id) FROM note INDEXED BY [coupon]; END");
        }

        deliverNewTables();

        office.executeSql("INSERT INTO promo_local VALUES (7)");
        assertThat(office.queryRows("SELECT * FROM promo, coupon, report")).containsExactly("1|2|7");
        assertThatThrownBy(() -> office.executeSql("INSERT INTO note VALUES (7)"))
                .hasMessageMatching("(?is).*unique.*");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"TYPE promo AS ENUM ('a');a", "DOMAIN promo AS text;a", "TYPE promo AS (name text);(a)"})
    void renamesAType(String definition, String value) throws SQLException {
        assumeTrue(engine == Engine.POSTGRES);
        deliverFirstSchema();
        office.executeSql(
                "CREATE " + definition, "CREATE TABLE note (kind promo)", "INSERT INTO note VALUES ('" + value + "')");

        deliverNewTables();

        assertThat(office.queryRows("SELECT id, kind, pg_typeof(kind) FROM promo, note"))
                .containsExactly("1|" + value + "|promo_local");
    }

    private void deliverFirstSchema() {
        office.setSchema(TestSchemas.parseSchema("item: id integer"));
        office.reconcileRows("item|1");
    }

    private void deliverNewTables() {
        office.setSchema(TestSchemas.parseSchema("item: id integer", "promo: id integer", "coupon: id integer"));
        office.reconcileRows("promo|1", "coupon|2");
    }
}
