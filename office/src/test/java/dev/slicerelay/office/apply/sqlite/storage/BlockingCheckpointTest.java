package dev.slicerelay.office.apply.sqlite.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.office.apply.OfficeDatabase.ComparisonSnapshot;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.sqlite.SQLiteErrorCode;

/** An application's checkpoint that holds the write lock while it waits for the snapshot of an audit. */
class BlockingCheckpointTest {
    @Test
    void deliveryReleasesTheSnapshotOfAScannedAudit(@TempDir Path directory) throws Exception {
        try (TestOffice office = new TestOffice(TestOffice.Engine.SQLITE, directory)) {
            office.setSchema(TestSchemas.parseSchema("item: id bigint"));
            office.deliverChanges("+item|1");
            try (ComparisonSnapshot snapshot =
                    office.getDatabase().openComparison(TestSchemas.parseSchema("item: id bigint"))) {
                snapshot.scanTable(0, _ -> {});
                office.deliverChanges("+item|2");
                office.executeSql("PRAGMA busy_timeout = 600000");
                FutureTask<List<String>> checkpoint = new FutureTask<>(() -> {
                    List<String> result;
                    do {
                        result = office.queryRows("PRAGMA wal_checkpoint(TRUNCATE)");
                    } while (result.getFirst().startsWith("1|"));
                    return result;
                });
                Thread.ofPlatform().daemon().start(checkpoint);
                await().until(() -> isWriteLocked(office));

                office.deliverChanges("+item|3");

                assertThat(checkpoint.get()).containsExactly("0|0|0");
                assertThat(office.queryRows("SELECT id FROM item")).containsExactly("1", "2", "3");
                assertThatThrownBy(() -> snapshot.scanTable(0, _ -> {}))
                        .isInstanceOf(CancellationException.class)
                        .hasMessageContaining("closed");
            }
        }
    }

    private static boolean isWriteLocked(TestOffice office) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + office.getTarget());
                Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA busy_timeout = 0");
            statement.execute("BEGIN IMMEDIATE");
            return false;
        } catch (SQLException e) {
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_BUSY.code) {
                throw e;
            }
            return true;
        }
    }
}
