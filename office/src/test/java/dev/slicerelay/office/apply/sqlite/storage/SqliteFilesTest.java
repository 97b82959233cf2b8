package dev.slicerelay.office.apply.sqlite.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.office.apply.FatalDatabaseException;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The database file, the WAL and the wal-index, as other processes see and treat them. */
class SqliteFilesTest {
    @TempDir
    Path directory;

    private TestOffice office;
    private Path wal;
    private Path walIndex;

    @BeforeEach
    void openOffice() throws SQLException {
        office = new TestOffice(TestOffice.Engine.SQLITE, directory);
        wal = Path.of(office.getTarget() + "-wal");
        walIndex = Path.of(office.getTarget() + "-shm");
        office.deliverChanges("+kind|1|Fruit|null");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void savesUnlinkedWalAndKeepsRowsOfTheNewWal() throws Exception {
        office.restartOffice();
        office.deliverChanges("+kind|2|Unlinked|null");
        Files.delete(wal);
        Files.delete(walIndex);
        startApplication("commit").destroyForcibly().waitFor();

        assertThatThrownBy(() -> office.deliverChanges("+kind|3|Invisible|null"))
                .isInstanceOf(FatalDatabaseException.class)
                .hasMessageContaining("its content is saved as");
        assertThatThrownBy(office.getDatabase()::getReport).isInstanceOf(FatalDatabaseException.class);
        office.restartOffice();

        assertThat(findFilesWith("Unlinked")).singleElement().asString().endsWith(".unlinked");
        assertThat(office.queryRows("SELECT * FROM sale")).containsExactly("7");
        assertThat(office.queryRows("SELECT name, horizon FROM kind, _slicerelay_state"))
                .containsExactly("Fruit|1");
        assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
    }

    @Test
    void stopsWhenOnlyTheWalIndexIsDeleted() throws Exception {
        Files.delete(walIndex);

        assertThatThrownBy(office.getDatabase()::getReport).isInstanceOf(FatalDatabaseException.class);
        office.restartOffice();
        assertThat(office.queryRows("SELECT name FROM kind")).containsExactly("Fruit");
    }

    @Test
    void restartsWalOnlyWhileNoOtherProcessCheckpoints() throws Exception {
        office.executeSql("PRAGMA wal_checkpoint(FULL)");
        byte[] header = readWalHeader();
        Process application = startApplication("checkpoint");
        try {
            assertThatThrownBy(() -> office.deliverChanges("+kind|2|Nuts|null")).hasMessageContaining("locked");
            assertThatThrownBy(office.getDatabase()::eraseRemovedValues).hasMessageContaining("locked");
            assertThat(readWalHeader()).isEqualTo(header);
        } finally {
            application.destroyForcibly().waitFor();
        }

        office.deliverChanges("+kind|2|Nuts|null");
        assertThat(readWalHeader()).isNotEqualTo(header);
    }

    @Test
    void leavesTheFilesThatAReaderWithoutWriteAccessNeeds() throws IOException {
        office.getDatabase().close();

        assertThat(wal).isEmptyFile();
        assertThat(walIndex).exists();
        assertThat(findFilesWith("Fruit")).containsExactly(Path.of(office.getTarget()));
    }

    @Test
    void erasesRemovedValuesAndKeepsLocalRowids() throws Exception {
        office.deliverChanges(IntStream.range(0, 1000)
                .mapToObj(id -> "+product|" + id + "|Secret" + id + "|Secret|1")
                .toList());
        office.executeSql(
                "CREATE TABLE note (kind_id REFERENCES kind, body CHECK (body <> ''), size AS (length(body)) STORED)",
                "INSERT INTO note (rowid, kind_id, body) VALUES (5, 1, 'a'), (90, 1, 'b')",
                "CREATE VIRTUAL TABLE note_search USING fts5 (body)",
                "INSERT INTO note_search (rowid, body) VALUES (90, 'b')",
                "ANALYZE");
        office.deliverChanges(
                IntStream.range(0, 1000).mapToObj(id -> "-product|" + id).toList());
        office.deliverChanges("-kind|1");
        List<String> objects = office.queryRows("SELECT name FROM sqlite_schema ORDER BY name");
        assertThat(findFilesWith("Secret")).isNotEmpty();

        office.getDatabase().eraseRemovedValues();

        assertThat(findFilesWith("Secret")).isEmpty();
        assertThat(office.queryRows("SELECT rowid, body FROM note")).containsExactly("5|a", "90|b");
        assertThat(office.queryRows("SELECT rowid FROM note_search('b')")).containsExactly("90");
        assertThat(office.queryRows("SELECT name FROM sqlite_schema ORDER BY name"))
                .isEqualTo(objects);
        office.deliverChanges("+kind|2|Nuts|null");
        assertThat(office.listExceptions()).containsExactly("RETAINED kind|1");
    }

    private byte[] readWalHeader() throws IOException {
        return Arrays.copyOf(Files.readAllBytes(wal), 32);
    }

    private List<Path> findFilesWith(String text) throws IOException {
        List<Path> matches = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    matches.add(file);
                }
            }
        }
        return matches;
    }

    /** Returns once the process has performed {@code action}. */
    private Process startApplication(String action) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Application.class.getName(),
                        action,
                        office.getTarget())
                .start();
        assertThat(process.getInputStream().read()).isEqualTo('.');
        return process;
    }

    /** Another process, which commits a row or holds the checkpoint lock, and then waits to be killed. */
    static final class Application {
        private Application() {}

        static void main(String[] arguments) throws Exception {
            try (AutoCloseable _ =
                    arguments[0].equals("commit") ? commitRow(arguments[1]) : lockCheckpoints(arguments[1])) {
                System.out.println(".");
                System.in.readAllBytes();
            }
        }

        private static Connection commitRow(String database) throws SQLException {
            Connection connection = Database.ofSqliteFile(Path.of(database)).connect();
            Queries.execute(connection, "CREATE TABLE sale AS SELECT 7 AS id");
            return connection;
        }

        private static FileLock lockCheckpoints(String database) throws IOException {
            return new RandomAccessFile(database + "-shm", "rw").getChannel().lock(121, 1, false);
        }
    }
}
