package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class FreshnessTest extends OfficeTestBase {
    private static final Instant TIME = Instant.parse("2026-03-01T12:00:05.900Z");

    @Test
    void isStoredWithoutAnAuditOrADeclinedPageMerge() throws SQLException {
        office.executeSql("CREATE TABLE sale (id integer)");
        office.deliverChanges("+kind|1|tools|null");
        auditOffice();
        assertThat(office.queryRows("SELECT current_at FROM _slicerelay_freshness"))
                .containsExactly("null");

        office.executeSql("INSERT INTO sale VALUES (1)");
        office.getDatabase().storeFreshness(TIME);
        office.executeSql("INSERT INTO sale VALUES (2)");
        office.setLargeDeliveries(true);
        office.deliverChanges("+kind|2|toys|null");

        assertThat(office.queryRows("SELECT id FROM _slicerelay_freshness WHERE current_at = '2026-03-01T12:00:05Z'"))
                .hasSize(1);
        assertThat(office.getDatabase().getReport().auditRequested()).isFalse();
        assertThat(office.findMergeWarning()).isEmpty();
    }

    @Test
    void doesNotHideALocalEdit() throws SQLException {
        office.deliverChanges("+kind|1|tools|null");
        auditOffice();

        office.executeSql("UPDATE kind SET name = 'edited'");
        office.getDatabase().storeFreshness(TIME);
        // PostgreSQL skips the first poll after a commit.
        office.getDatabase().getReport();

        assertThat(office.getDatabase().getReport().auditRequested()).isTrue();
    }

    @Test
    void doesNotHideAnEditAfterAnUnchangedTime() throws SQLException {
        office.deliverChanges("+kind|1|tools|null");
        auditOffice();
        office.getDatabase().storeFreshness(TIME);
        office.getDatabase().storeFreshness(TIME);

        office.executeSql("UPDATE kind SET name = 'edited'");
        office.getDatabase().getReport();

        assertThat(office.getDatabase().getReport().auditRequested()).isTrue();
    }
}
