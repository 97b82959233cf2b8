package dev.slicerelay.office.apply.merge;

import static dev.slicerelay.office.apply.merge.NumberedDeliveries.CHECK;
import static dev.slicerelay.office.apply.merge.NumberedDeliveries.deliverNext;
import static dev.slicerelay.office.apply.merge.NumberedDeliveries.getHorizon;
import static dev.slicerelay.office.apply.merge.NumberedDeliveries.openOffice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills and I/O errors during merged deliveries. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class PageMergeFailureTest {
    private static final int KILL_COUNT = Integer.getInteger("slicerelay.killCount", 2);
    private static final String WAL_NAME = "office.db-wal";
    private static final String SELL = "INSERT INTO sale VALUES (randomblob(5000))";

    private final Path file;

    PageMergeFailureTest(@TempDir Path directory) throws SQLException {
        file = directory.resolve("office.db");
        try (TestOffice office = openOffice(file)) {
            assertThat(deliverNext(office)).isTrue();
            office.executeSql("CREATE TABLE sale (receipt BLOB UNIQUE)");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"office.db", WAL_NAME})
    void repeatsTheDeliveryAfterAFailedSync(String fileName) throws SQLException {
        try (TestOffice office = openOffice(file)) {
            FileOperations.setSyncListener(path -> {
                if (path.endsWith(fileName)) {
                    throw new UncheckedIOException(new IOException("sync failed"));
                }
            });
            try {
                assertThatThrownBy(() -> deliverNext(office)).hasMessageContaining("sync failed");
            } finally {
                FileOperations.setSyncListener(_ -> {});
            }
            assertContinuesFrom(office, 1);
        }
    }

    @Test
    void recoversACommitThatWasSyncedButNotPublished() throws Exception {
        haltAfterSync(WAL_NAME);
        try (TestOffice office = openOffice(file)) {
            assertContinuesFrom(office, 2);
        }
    }

    /** The checkpoint must not truncate the pages that the commit has appended to the database file. */
    @Test
    void recoversAnUnpublishedCommitAfterACheckpoint() throws Exception {
        try (ChildProcess application = startShell()) {
            assertThat(application.requestReply(CHECK)).isEqualTo("ok");
            haltAfterSync(WAL_NAME);
            assertThat(application.requestReply("PRAGMA wal_checkpoint")).isEqualTo("0");
            assertThat(application.requestReply(CHECK)).isEqualTo("ok");
        }
        try (TestOffice office = openOffice(file)) {
            assertContinuesFrom(office, 2);
        }
    }

    @Test
    void continuesAfterAKillBetweenTwoBatchesInTheWal() throws Exception {
        try (SqlSession application =
                SqliteSessions.openSession(file.toString(), "CREATE TABLE _litestream_lock (id INTEGER)")) {
            haltAfterSync(WAL_NAME);
            assertThat(application.queryLong("PRAGMA wal_checkpoint(TRUNCATE)")).isZero();
            application.executeSql(SELL);
            assertThat(readCheckedHorizon(application)).isOne();
            try (TestOffice office = openOffice(file)) {
                assertContinuesFrom(office, 1);
            }
        }
    }

    /** The application takes the pages that the killed merge has written. */
    @ParameterizedTest
    @ValueSource(strings = {"office.db", WAL_NAME})
    void continuesAfterLocalWritesThatFollowAKill(String fileName) throws Exception {
        try (SqlSession application = SqliteSessions.openSession(file.toString(), SELL)) {
            haltAfterSync(fileName);
            for (int count = 0; count < 20; count++) {
                application.executeSql(SELL);
            }
            assertThat(readCheckedHorizon(application)).isOne();
            try (TestOffice office = openOffice(file)) {
                assertContinuesFrom(office, 1);
                application.executeSql("PRAGMA wal_checkpoint(TRUNCATE)");
                assertContinuesFrom(office, 2);
            }
            assertThat(application.queryLong("SELECT count(*) FROM sale")).isEqualTo(21);
        }
    }

    private ChildProcess startShell() throws IOException {
        return ChildProcess.startProcess(
                ChildProcess.createJavaCommand(PageMergeConcurrencyTest.Shell.class, file.toString()));
    }

    @Test
    void neverRecoversAnUnpublishedCommitAfterReportingTheEarlierPosition() throws Exception {
        try (SqlSession application = SqliteSessions.openSession(file.toString(), SELL)) {
            haltAfterSync(WAL_NAME);
            assertThat(readCheckedHorizon(application)).isOne();
            try (TestOffice office = openOffice(file)) {
                assertThat(getHorizon(office)).isOne();
                Path copy = Files.copy(file, file.resolveSibling("copy.db"));
                Files.copy(Path.of(file + "-wal"), Path.of(copy + "-wal"));
                try (TestOffice recovered = openOffice(copy)) {
                    assertContinuesFrom(recovered, 1);
                }
                assertContinuesFrom(office, 1);
            }
        }
    }

    @Test
    void keepsAcknowledgedDeliveriesAndLocalRowsWhenKilled() throws Exception {
        Random random = new Random(1);
        try (SqlSession application = SqliteSessions.openSession(file.toString())) {
            for (int round = 1; round <= KILL_COUNT; round++) {
                application.executeSql(SELL);
                int acknowledgedHorizon;
                try (ChildProcess office = ChildProcess.startProcess(createCommand("none"))) {
                    acknowledgedHorizon = Integer.parseInt(office.readReply());
                    awaitWalWrite(office);
                    Thread.sleep(random.nextInt(10));
                }
                assertThat(readCheckedHorizon(application)).isGreaterThanOrEqualTo(acknowledgedHorizon);
                assertThat(application.queryLong("SELECT count(*) FROM sale")).isEqualTo(round);
            }
        }
    }

    /** Each sale is counted in a local column of a product, or in its saved value while the product is deleted. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CREATE TABLE _litestream_lock (id INTEGER)"})
    void keepsEveryUpdateOfABusyApplicationWhenKilled(String statement) throws Exception {
        Random random = new Random(2);
        try (SqlSession application = SqliteSessions.openSession(
                file.toString(),
                statement,
                "PRAGMA busy_timeout = 60000",
                "PRAGMA synchronous = NORMAL",
                "ALTER TABLE product ADD sale_count INTEGER DEFAULT 0",
                "CREATE INDEX by_sale_count ON product (sale_count)")) {
            for (int round = 0; round < KILL_COUNT; round++) {
                try (ChildProcess office = ChildProcess.startProcess(createCommand("none"))) {
                    for (int count = 0; count < 3; count++) {
                        do {
                            sellProduct(application, random);
                        } while (!office.hasOutput() && office.process().isAlive());
                        assertThat(office.readReply()).matches("[0-9]+");
                    }
                    for (int remaining = random.nextInt(50); remaining > 0; remaining--) {
                        sellProduct(application, random);
                    }
                }
                readCheckedHorizon(application);
                assertThat(application.queryLong("""
                        SELECT (SELECT total(sale_count) FROM product) + total(value) FROM _slicerelay_local_value""")).isEqualTo(application.queryLong("SELECT count(*) FROM sale"));
            }
        }
    }

    private static void sellProduct(SqlSession application, Random random) throws SQLException, InterruptedException {
        application.executeSql("BEGIN IMMEDIATE");
        application.executeSql("UPDATE product SET sale_count = sale_count + 1 WHERE id = " + random.nextInt(1600));
        application.executeSql("INSERT INTO sale SELECT randomblob(" + random.nextInt(16, 3000) + ") WHERE changes()");
        application.executeSql("COMMIT");
        Thread.sleep(1);
    }

    private void awaitWalWrite(ChildProcess office) throws IOException, InterruptedException {
        Path wal = Path.of(file + "-wal");
        Object modificationTime = Files.getLastModifiedTime(wal);
        while (Files.getLastModifiedTime(wal).equals(modificationTime)) {
            assertThat(office.process().isAlive()).isTrue();
            Thread.sleep(1);
        }
    }

    /** A file size limit of 5 MB makes a write fail halfway, as a full disk does. */
    @Test
    void keepsItsPositionWhenNoFileCanGrow() throws Exception {
        List<String> command = createCommand("none");
        command.addAll(0, List.of("sh", "-c", "ulimit -f 10000 && exec \"$@\"", "sh"));
        int horizon = 1;
        try (ChildProcess office = ChildProcess.startProcess(command)) {
            String reply = office.readReply();
            for (; reply.matches("[0-9]+"); reply = office.readReply()) {
                horizon = Integer.parseInt(reply);
            }
            assertThat(reply).startsWith("failed at " + horizon + ":").containsAnyOf("I/O error", "File too large");
        }
        try (TestOffice office = openOffice(file)) {
            assertContinuesFrom(office, horizon);
        }
    }

    private void haltAfterSync(String fileName) throws IOException, InterruptedException {
        try (ChildProcess office = ChildProcess.startProcess(createCommand(fileName))) {
            assertThat(office.readReply()).isEqualTo("exited");
            assertThat(office.process().waitFor()).isEqualTo(OfficeMain.HALT_STATUS);
        }
    }

    private List<String> createCommand(String haltingFileName) {
        return ChildProcess.createJavaCommand(OfficeMain.class, file.toString(), haltingFileName);
    }

    private static long readCheckedHorizon(SqlSession session) throws SQLException {
        assertThat(session.queryList(CHECK, result -> result.getString(1))).containsExactly("ok");
        return session.queryLong("SELECT horizon FROM _slicerelay_state");
    }

    private static void assertContinuesFrom(TestOffice office, int horizon) throws SQLException {
        assertThat(getHorizon(office)).isEqualTo(horizon);
        assertThat(office.queryRows(CHECK)).containsExactly("ok");
        assertThat(deliverNext(office)).isTrue();
        assertThat(office.queryRows(CHECK)).containsExactly("ok");
    }

    /** Applies deliveries until one fails, and prints the horizon of each. It halts after a sync of the file {@code arguments[1]}. */
    static final class OfficeMain {
        static final int HALT_STATUS = 9;

        private OfficeMain() {}

        static void main(String[] arguments) throws SQLException {
            try (TestOffice office = openOffice(Path.of(arguments[0]))) {
                FileOperations.setSyncListener(path -> {
                    if (path.endsWith(arguments[1])) {
                        Runtime.getRuntime().halt(HALT_STATUS);
                    }
                });
                try {
                    while (true) {
                        deliverNext(office);
                        IO.println("=" + getHorizon(office));
                    }
                } catch (OfficeDatabaseException e) {
                    IO.println("=failed at " + getHorizon(office) + ": " + e.getMessage());
                }
            }
        }
    }
}
