package dev.slicerelay.office.apply.merge;

import static dev.slicerelay.office.apply.merge.NumberedDeliveries.CHECK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application reads, writes, checkpoints, vacuums and backs up the file while deliveries are merged. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class PageMergeConcurrencyTest {
    private static final int MIN_MERGE_COUNT = Integer.getInteger("slicerelay.mergeCount", 30);
    private static final String WAIT_FOR_LOCKS = "PRAGMA busy_timeout = 60000";
    private static final List<String> CHECKPOINT_MODES = List.of("PASSIVE", "FULL", "RESTART", "TRUNCATE");

    private final Path file;
    private final TestOffice office;
    private volatile int mergeCount;
    private volatile boolean stopped;

    /** Runs statements, and returns the value that the last one selects. */
    private interface Application {
        String runStatements(String... statements) throws SQLException, IOException;
    }

    PageMergeConcurrencyTest(@TempDir Path directory) throws SQLException {
        file = directory.resolve("office.db");
        office = NumberedDeliveries.openOffice(file);
        assertThat(NumberedDeliveries.deliverNext(office)).isTrue();
        office.executeSql("CREATE TABLE sale (id INTEGER PRIMARY KEY, receipt BLOB UNIQUE)");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void sharesTheFileWithAnEmbeddingApplication() throws Exception {
        try (SqlSession session = SqliteSessions.openSession(file.toString())) {
            runBesideMerges(statements -> runStatements(session, statements), "backup to ");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CREATE TABLE _litestream_lock (id INTEGER)"})
    void sharesTheFileWithAnotherProcess(String statement) throws Exception {
        office.executeSql(statement);
        try (ChildProcess child =
                ChildProcess.startProcess(ChildProcess.createJavaCommand(Shell.class, file.toString()))) {
            runBesideMerges(statements -> child.requestReply(String.join(";", statements)), "backup to ");
        }
    }

    @Test
    void sharesTheFileWithAnotherBuildOfSqlite() throws Exception {
        String program = "/usr/bin/sqlite3";
        assumeTrue(Files.isExecutable(Path.of(program)), program + " is not installed");
        try (ChildProcess child = ChildProcess.startProcess(List.of(program, "-bail", file.toString()))) {
            runBesideMerges(
                    statements -> child.requestReply(String.join(
                                    "\n;\n", List.of(statements).subList(0, statements.length - 1))
                            + "\n;\nSELECT '=' || (" + statements[statements.length - 1] + ");"),
                    ".backup ");
        }
    }

    @Test
    void commitsBesideAWriterThatNeverPauses() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                SqlSession session = SqliteSessions.openSession(file.toString(), WAIT_FOR_LOCKS)) {
            Future<Integer> saleCount = executor.submit(() -> {
                int count = 0;
                for (; !stopped; count++) {
                    session.executeUpdate("INSERT INTO sale (receipt) VALUES (randomblob(300))");
                }
                return count;
            });
            try {
                for (int count = 0; count < 5; count++) {
                    assertThat(NumberedDeliveries.deliverNext(office)).isTrue();
                }
            } finally {
                stopped = true;
            }
            String expectedCount = saleCount.get().toString();
            assertThat(office.queryRows("SELECT count(*) FROM sale")).containsExactly(expectedCount);
            assertThat(office.queryRows(CHECK)).containsExactly("ok");
        }
    }

    private void runBesideMerges(Application application, String backupCommand) throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Integer> saleCount = executor.submit(() -> useDatabase(application, backupCommand));
            Random random = new Random(1);
            try {
                while (!saleCount.isDone()) {
                    if (NumberedDeliveries.deliverNext(office)) {
                        mergeCount = Math.incrementExact(mergeCount);
                    } else {
                        // A VACUUM has moved the b-trees since the merge was prepared.
                        assertThat(office.findMergeWarning().orElseThrow()).contains("has changed the database");
                    }
                    Thread.sleep(random.nextInt(20));
                }
            } finally {
                stopped = true;
            }
            assertThat(office.queryRows("SELECT count(*) FROM sale"))
                    .containsExactly(saleCount.get().toString());
            assertThat(office.queryRows(CHECK)).containsExactly("ok");
        }
    }

    /** Returns the number of committed sales. */
    private int useDatabase(Application application, String backupCommand) throws SQLException, IOException {
        Path backup = file.resolveSibling("backup.db");
        int round = 0;
        for (; !stopped && (round < 28 || mergeCount < MIN_MERGE_COUNT); round++) {
            String action = switch (round % 7) {
                case 0 -> "VACUUM";
                case 2 -> "VACUUM INTO '" + backup + "'";
                case 4 -> backupCommand + "'" + backup + "'";
                default -> "PRAGMA wal_checkpoint(" + CHECKPOINT_MODES.get(round % 4) + ")";
            };
            assertThat(application.runStatements(
                            WAIT_FOR_LOCKS, "INSERT INTO sale (receipt) VALUES (randomblob(3000))", action, CHECK))
                    .as("after %s", action)
                    .isEqualTo("ok");
            if (action.contains("backup.db")) {
                try (SqlSession copy = SqliteSessions.openSession(backup.toString())) {
                    assertThat(runStatements(copy, CHECK)).as(action).isEqualTo("ok");
                    assertThat(copy.queryLong("SELECT count(*) FROM sale")).isEqualTo(round + 1);
                }
                Files.delete(backup);
            }
        }
        return round;
    }

    private static String runStatements(SqlSession session, String... statements) throws SQLException {
        for (int index = 0; index < statements.length - 1; index++) {
            session.executeSql(statements[index]);
        }
        return session.queryList(statements[statements.length - 1], result -> result.getString(1))
                .getFirst();
    }

    /** Runs the SQL statements of each input line. */
    static final class Shell {
        private Shell() {}

        static void main(String[] arguments) throws SQLException {
            try (SqlSession session = SqliteSessions.openSession(arguments[0])) {
                for (String line = IO.readln(); line != null; line = IO.readln()) {
                    IO.println("=" + runStatements(session, line.split(";", -1)));
                }
            }
        }
    }
}
