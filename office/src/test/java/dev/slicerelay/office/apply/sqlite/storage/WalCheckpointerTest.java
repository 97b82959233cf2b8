package dev.slicerelay.office.apply.sqlite.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.sqlitefile.wal.CheckpointExclusion;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WalCheckpointerTest {
    private final File wal;
    private final SqlSession writer;
    private final WriteAheadLog log;
    private final SqlSession[] readers = new SqlSession[2];
    private final AtomicBoolean isMachineContended = new AtomicBoolean();
    private int commitCount;

    WalCheckpointerTest(@TempDir Path directory) throws SQLException {
        Path file = directory.resolve("office.db");
        wal = new File(file + "-wal");
        writer = SqliteSessions.openSession(
                file.toString(),
                "PRAGMA page_size = 65536",
                "PRAGMA journal_mode = WAL",
                "PRAGMA synchronous = OFF",
                "PRAGMA wal_autocheckpoint = 0",
                "CREATE TABLE item AS SELECT '' AS content");
        System.setProperty(CheckpointLock.ENABLING_PROPERTY, "true");
        log = WriteAheadLog.openLog(file, writer, isMachineContended::get);
        System.clearProperty(CheckpointLock.ENABLING_PROPERTY);
        for (int index = 0; index < readers.length; index++) {
            readers[index] = SqliteSessions.openSession(file.toString(), "BEGIN");
        }
    }

    @AfterEach
    void closeConnections() throws SQLException {
        for (SqlSession reader : readers) {
            reader.close();
        }
        log.closeWriter(() -> {});
    }

    @ParameterizedTest
    @CsvSource({"1, 300, 130", "20, 30, 300"})
    void boundsTheWalUnderOverlappingReaders(int commitMib, int count, long maxMib) throws Exception {
        AtomicBoolean stopped = new AtomicBoolean();
        renewSnapshot(readers[1]);
        long dataVersion = log.readDataVersion();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> reading = executor.submit(() -> {
                for (int round = 0; !stopped.get(); round++) {
                    renewSnapshot(readers[round % 2]);
                    Thread.sleep(200);
                }
                return null;
            });
            try {
                for (int round = 0; round < count; round++) {
                    commitContent(commitMib);
                    assertThat(wal.length() >> 20).isLessThan(maxMib);
                }
            } finally {
                stopped.set(true);
            }
            reading.get();
        }
        assertThat(log.readDataVersion()).isEqualTo(dataVersion);
    }

    @Test
    void reportsALongReaderAndShrinksTheWalAfterItWithoutACommit() throws SQLException {
        renewSnapshot(readers[0]);
        commitContent(1);
        assertThat(log.checkpointer().pollWarnings()).isEmpty();
        for (int round = 0; round < 100; round++) {
            commitContent(1);
        }
        assertThat(log.checkpointer().pollWarnings()).singleElement().satisfies(warning -> {
            assertThat(warning.kind()).isEqualTo(Warning.Kind.OFFICE_WAL_LARGE);
            assertThat(warning.text()).contains("more than 64 MiB");
        });

        readers[0].executeSql("COMMIT");

        await().pollInSameThread()
                .atMost(Duration.ofMinutes(1))
                .until(() -> log.checkpointer().pollWarnings().isEmpty());
        assertThat(wal).isEmpty();
    }

    @Test
    void commitOfAnotherProcessLeavesAPostponedCheckpointToTheOffice() throws Exception {
        isMachineContended.set(true);
        commitContent(20);
        Path file = log.files().getPath();
        assumeTrue(
                file.toFile().getUsableSpace() > 2 * CheckpointPass.MIN_FREE_BYTES,
                "a full disk ends the postponement");
        await().atMost(Duration.ofMinutes(1))
                .pollInSameThread()
                .until(log.files().getWalIndex()::isRestartPossible);
        commitContent(20);

        long salt = log.files().getWalIndex().readHeader().getSalt();
        commitInAnotherProcess();
        assertThat(log.files().getWalIndex().readHeader().getSalt()).isEqualTo(salt);
        assertThat(log.files().getWalIndex().readHeader().getCheckpointedFrameCount())
                .isZero();
        isMachineContended.set(false);
        await().atMost(Duration.ofMinutes(1))
                .pollInSameThread()
                .until(log.files().getWalIndex()::isRestartPossible);
    }

    @Test
    void anotherProcessCheckpointsOnceAnIdleOfficeStopsRenewingItsReservation() throws SQLException {
        commitContent(10);
        long salt = log.files().getWalIndex().readHeader().getSalt();
        log.checkpointer().reserveCheckpoint();

        await().atMost(Duration.ofMinutes(1))
                .pollInSameThread()
                .pollInterval(Duration.ofSeconds(6))
                .until(() -> {
                    commitInAnotherProcess();
                    return log.files().getWalIndex().readHeader().getSalt() != salt;
                });
    }

    /** A pass waits 300 ms for another commit, so the delays make the cancellation meet it before, during and after its copy. */
    @Test
    void cancelledPassLosesNoCommitAndLeavesTheWalBounded() throws SQLException {
        for (int index = 0; index < 12; index++) {
            commitContent(8);
            commitContent(8);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(index % 4 == 0 ? 0 : 300 + 2L * index));
            log.checkpointer().cancelPass();

            assertThat(writer.queryLong("SELECT length(content) FROM item")).isEqualTo((8 << 20) + commitCount - 1);
            assertThat(wal.length()).isLessThan(128L << 20);
        }
        assertThat(writer.queryList("PRAGMA integrity_check", result -> result.getString(1)))
                .containsExactly("ok");
    }

    @Test
    void commitOfAnotherProcessRunsNoCheckpointBeforeAnExpectedMerge() throws Exception {
        commitContent(8);
        log.checkpointer().expectMerge();

        commitInAnotherProcess();

        assertThat(log.files().getWalIndex().readHeader().getCheckpointedFrameCount())
                .isZero();
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
    void officeReservesTheCheckpointAfterAFrequentOneOfAnApplication(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("small-pages.db");
        SqlSession session = SqliteSessions.openSession(
                file.toString(),
                "PRAGMA page_size = 1024",
                "PRAGMA journal_mode = WAL",
                "PRAGMA synchronous = OFF",
                "PRAGMA wal_autocheckpoint = 0",
                "CREATE TABLE item (content)");
        System.setProperty(CheckpointLock.ENABLING_PROPERTY, "true");
        WriteAheadLog smallLog = WriteAheadLog.openLog(file, session, () -> false);
        System.clearProperty(CheckpointLock.ENABLING_PROPERTY);
        try {
            for (int index = 0; index < 8; index++) {
                smallLog.beginTransaction();
                session.executeUpdate("INSERT INTO item VALUES (zeroblob(220000))");
                smallLog.commitTransaction();
                if (index == 3) {
                    CheckpointPass.copyFrames(session);
                }
            }

            try (CheckpointExclusion exclusion =
                    CheckpointExclusion.tryAcquire(smallLog.files().getNativeWalIndex())) {
                assertThat(exclusion).isNull();
            }
        } finally {
            smallLog.closeWriter(() -> {});
        }
    }

    @Test
    void expectedMergePostponesThePass() throws Exception {
        Path file = log.files().getPath();
        assumeTrue(
                file.toFile().getUsableSpace() > 2 * CheckpointPass.MIN_FREE_BYTES,
                "a full disk ends the postponement");
        commitContent(1);
        log.checkpointer().expectMerge();
        long startNanos = System.nanoTime();
        commitContent(8);
        commitContent(8);

        await().atMost(Duration.ofMinutes(1))
                .pollInSameThread()
                .until(log.files().getWalIndex()::isRestartPossible);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(2));
    }

    private void commitInAnotherProcess() throws IOException, InterruptedException {
        Process application = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        WalCheckpointerTest.class.getName(),
                        log.files().getPath().toString())
                .start();
        assertThat(application.waitFor()).isZero();
    }

    @Test
    void releasesTheWriteLockForAPollOfTheBusyHandlerAfterALongTransaction() throws Exception {
        log.beginTransaction();
        Thread.sleep(300);
        long startNanos = System.nanoTime();

        log.commitTransaction();
        log.beginTransaction();

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(100));
    }

    static void main(String[] arguments) throws SQLException {
        SqliteSessions.openSession(
                        arguments[0], "PRAGMA wal_autocheckpoint = 100", "CREATE TABLE sale (id)", "DROP TABLE sale")
                .close();
    }

    private static void renewSnapshot(SqlSession reader) throws SQLException {
        reader.executeSql("COMMIT");
        reader.executeSql("BEGIN");
        assertThat(reader.queryLong("SELECT count(*) FROM item")).isOne();
    }

    private void commitContent(int sizeMib) throws SQLException {
        log.beginTransaction();
        // SQLite would not rewrite a value of the same size and content.
        writer.executeUpdate("UPDATE item SET content = zeroblob(?)", (sizeMib << 20) + commitCount++);
        log.commitTransaction();
    }
}
