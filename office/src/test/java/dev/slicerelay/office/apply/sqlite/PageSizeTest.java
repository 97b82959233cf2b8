package dev.slicerelay.office.apply.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Without page merges, a large first delivery enlarges the pages of a new SQLite file, unless that could affect an application. */
class PageSizeTest {
    private static final long LARGE_ROW_COUNT = 12_000_000;

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(
                TestOffice.Engine.SQLITE, directory.resolve("office.db").toString(), OfficeDatabases.NO_PAGE_MERGE);
        office.setExpectedRowCount(LARGE_ROW_COUNT);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void largeFirstDeliveryEnlargesPagesWithoutRequestingAnAudit() throws SQLException {
        office.computeDifference(List.of());
        office.deliverChanges("+kind|1|Fruit|null");

        assertThat(office.getDatabase().getReport().auditRequested()).isFalse();
        office.restartOffice();
        assertLoadedWithPageSize(4096);
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
    void officeThatMergesKeepsSmallPages(@TempDir Path directory) throws SQLException {
        office.close();
        office = new TestOffice(TestOffice.Engine.SQLITE, directory);
        office.setExpectedRowCount(LARGE_ROW_COUNT);

        office.deliverChanges("+kind|1|Fruit|null");

        assertLoadedWithPageSize(1024);
    }

    @Test
    void firstDeliveryCanBeRepeatedAfterARollback() throws SQLException {
        assertThatThrownBy(() -> office.deliverChunks(() -> {
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
        office.deliverChanges("+kind|1|Fruit|null");

        assertLoadedWithPageSize(4096);
    }

    @Test
    void laterLargeDeliveryKeepsThePageSize() throws SQLException {
        office.setExpectedRowCount(0);
        office.deliverChanges();
        office.setExpectedRowCount(LARGE_ROW_COUNT);
        office.deliverChanges("+kind|1|Fruit|null");

        assertLoadedWithPageSize(2048);
    }

    @Test
    void fileThatAnApplicationHasOpenKeepsThePageSize() throws SQLException {
        assertThat(office.queryRows("SELECT horizon FROM _slicerelay_state")).containsExactly("0");
        office.deliverChanges("+kind|1|Fruit|null");

        assertLoadedWithPageSize(2048);
    }

    @Test
    void fileWithALocalTableKeepsThePageSizeAndRowids() throws SQLException {
        SqliteSessions.openSession(
                        office.getTarget(), "CREATE TABLE note (body)", "INSERT INTO note (rowid) VALUES (7)")
                .close();
        office.deliverChanges("+kind|1|Fruit|null");

        assertLoadedWithPageSize(2048);
        assertThat(office.queryRows("SELECT rowid FROM note")).containsExactly("7");
    }

    private void assertLoadedWithPageSize(int expectedBytes) throws SQLException {
        assertThat(office.queryRows("SELECT name, office_id, horizon FROM kind, _slicerelay_state"))
                .containsExactly(
                        "Fruit|A|" + office.getDatabase().getReport().position().horizon());
        assertThat(office.queryRows("SELECT * FROM pragma_page_size, pragma_journal_mode, pragma_integrity_check"))
                .containsExactly(expectedBytes + "|wal|ok");
    }
}
