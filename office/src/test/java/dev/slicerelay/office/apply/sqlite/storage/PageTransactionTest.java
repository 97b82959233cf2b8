package dev.slicerelay.office.apply.sqlite.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.SqliteBackend;
import dev.slicerelay.office.apply.sqlite.SqliteDialects;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.sqlitefile.wal.WalFiles;
import dev.slicerelay.sqlitefile.wal.WalIndexHeader;
import dev.slicerelay.sqlitefile.wal.WalPosition;
import dev.slicerelay.sqlitefile.wal.WalTransaction;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class PageTransactionTest {
    private static final Schema EMPTY_SCHEMA = new Schema(0, List.of(), List.of());
    private static final String INCREMENT = "UPDATE counter SET value = value + 1";
    private static final String READ_COUNTER = "SELECT value FROM counter";

    private final Path directory;
    private final Path file;
    private final SqliteBackend backend;
    private Dialect writer;
    private SqlSession application;
    private int remainingWriteCount;

    PageTransactionTest(@TempDir Path directory) throws SQLException {
        this.directory = directory;
        file = directory.resolve("office.db");
        backend = new SqliteBackend(file, false);
        writer = backend.openWriter();
        application = SqliteSessions.openSession(
                file.toString(),
                "CREATE TABLE counter AS SELECT 0 AS value",
                "CREATE TABLE item (id INTEGER PRIMARY KEY, content)");
    }

    @AfterEach
    void closeConnections() throws SQLException {
        FileOperations.setSyncListener(_ -> {});
        application.close();
        writer.close();
        backend.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {512, 2048, 65_536})
    void alternatesWithStatementsAbortsAndCheckpoints(int pageSize) throws Exception {
        application.close();
        writer.close();
        application = SqliteSessions.openSession(
                file.toString(),
                "PRAGMA journal_mode = DELETE",
                "PRAGMA page_size = " + pageSize,
                "VACUUM",
                "PRAGMA cache_size = 10");
        writer = backend.openWriter();
        Random random = new Random(pageSize);
        int expected = 0;
        for (int round = 0; round < 60; round++) {
            String insert = createInsert(random.nextInt(random.nextBoolean() ? 30 : 9000));
            switch (random.nextInt(8)) {
                case 0 -> application.executeSql("PRAGMA wal_checkpoint(PASSIVE)");
                case 1 -> application.executeSql("PRAGMA wal_checkpoint(TRUNCATE)");
                case 2 -> commitByPages("DELETE FROM item WHERE id % 5 > 0", "VACUUM");
                case 3 -> {
                    try (SqlitePageTransaction aborted = beginPages()) {
                        PageEdits.writeChanges(aborted, directory, INCREMENT, insert);
                    }
                }
                case 4 -> {
                    application.executeSql("BEGIN IMMEDIATE");
                    application.executeSql(insert);
                    application.executeSql("ROLLBACK");
                }
                default -> commitByPages(insert);
            }
            if (random.nextBoolean()) {
                commitByPages(INCREMENT);
            } else {
                commitBySql(INCREMENT);
            }
            assertCounter(++expected);
            assertThat(Files.size(Path.of(file + "-shm"))).matches(size -> size == 32_768 || size % 65_536 == 0);
        }
        assertThat(application.queryLong("PRAGMA page_size")).isEqualTo(pageSize);
    }

    /** An interrupt ends direct I/O, as a file system without it would. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsItsOwnWritesInAnyOrder(boolean interrupts) throws Exception {
        Random random = new Random(1);
        byte[][] expected = new byte[5000][2048];
        byte[] page = new byte[2048];
        try (SqlitePageTransaction pages = beginPages()) {
            for (int index = 0; index < expected.length; index++) {
                random.nextBytes(expected[index]);
                pages.writePage(index + 2, expected[index]);
            }
            if (interrupts) {
                Thread.currentThread().interrupt();
            }
            int index = 0;
            for (int step = 0; step < 20_000; step++) {
                index = (index + random.nextInt(random.nextInt(50) == 0 ? expected.length : 4)) % expected.length;
                pages.readPage(index + 2, page);
                assertThat(Arrays.mismatch(page, expected[index])).isEqualTo(-1);
                if (random.nextInt(5) == 0) {
                    random.nextBytes(expected[index]);
                    pages.writePage(index + 2, expected[index]);
                }
            }
            assertThat(Thread.interrupted()).isEqualTo(interrupts);
        }
    }

    @Test
    void isolatesReadersAndExcludesWriters() throws Exception {
        application.executeSql("PRAGMA busy_timeout = 0");
        try (SqlitePageTransaction pages = beginPages()) {
            int pageCount = PageEdits.writeChanges(pages, directory, INCREMENT, createInsert(2000));
            assertThatThrownBy(() -> application.executeSql(INCREMENT)).hasMessageContaining("SQLITE_BUSY");
            application.executeSql("BEGIN");
            assertCounter(0);
            pages.commitPages(pageCount);
        }
        assertThat(application.queryLong("SELECT count(*) FROM item")).isZero();
        application.executeSql("COMMIT");
        assertCounter(1);
    }

    @Test
    void restartsACheckpointedWalAndKeepsTheUserVersion() throws Exception {
        application.executeSql("PRAGMA user_version = -7");
        commitByPages(createInsert(2000));
        application.executeSql("PRAGMA wal_checkpoint");
        commitByPages(INCREMENT);
        assertThat(readHeader().getFrameCount()).isLessThan(5);
        assertThat(application.queryLong("PRAGMA user_version")).isEqualTo(-7);
    }

    @Test
    void neitherLooksLikeALocalWriteNorHidesOne() throws Exception {
        commitByPages(INCREMENT);
        assertThat(writer.getWriteMonitor().pollWrites(EMPTY_SCHEMA))
                .as("a write before the lock")
                .isTrue();
        commitByPages(INCREMENT);
        commitByPages(INCREMENT);
        assertThat(writer.getWriteMonitor().pollWrites(EMPTY_SCHEMA)).isFalse();
        commitByPages(INCREMENT);
        application.executeSql(INCREMENT);
        assertThat(writer.getWriteMonitor().pollWrites(EMPTY_SCHEMA))
                .as("a write afterwards")
                .isTrue();

        long dataVersion = SqliteDialects.getLog(writer).readDataVersion();
        WalPosition start = WalPosition.fromHeader(readHeader());
        WalIndexHeader published = publishIncrement();
        writer.getSession().executeSql("COMMIT");
        application.executeSql(INCREMENT);
        SqliteDialects.getLog(writer).endPageCommit(dataVersion, start, published);
        assertThat(writer.getWriteMonitor().pollWrites(EMPTY_SCHEMA))
                .as("a write right after the unlock")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {INCREMENT, "INSERT INTO item VALUES (1, 1)"})
    void classifiesTheNextWriteWithoutReadingItsOwnFrames(String sql) throws Exception {
        Schema schema = TestSchemas.parseSchema("counter: value bigint");
        writer.getWriteMonitor().pollWrites(schema);
        long saltOffset = 32 + readHeader().getFrameCount() * (24 + application.queryLong("PRAGMA page_size")) + 8;
        commitByPages(INCREMENT);
        writer.getWriteMonitor().recordCommit();
        // A scan of the frames would fail at this one, and report an edit.
        try (RandomAccessFile wal = new RandomAccessFile(file + "-wal", "rw")) {
            wal.seek(saltOffset);
            wal.writeLong(~readHeader().getSalt());
        }
        application.executeSql(sql);

        assertThat(writer.getWriteMonitor().pollWrites(schema)).isEqualTo(sql.equals(INCREMENT));
    }

    /** Pins the undocumented behavior that makes COMMIT the only safe way to unlock. */
    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "ROLLBACK"})
    void sqliteDropsItsCacheOnlyAfterCommit(String unlock) throws Exception {
        assertThat(writer.getSession().queryLong(READ_COUNTER)).isZero();
        WalIndexHeader published = publishIncrement();
        writer.getSession().executeSql(unlock);
        assertThat(readHeader().hasSameCommit(published)).isTrue();
        assertThat(writer.getSession().queryLong(READ_COUNTER)).isEqualTo(unlock.equals("COMMIT") ? 1 : 0);
    }

    @Test
    void writesNothingAfterAnErrorHasReleasedTheLock() throws Exception {
        application.executeSql("INSERT INTO item VALUES (1, 1)");
        try (SqlitePageTransaction pages = beginPages()) {
            int pageCount = PageEdits.writeChanges(pages, directory, createInsert(2000));
            assertThatThrownBy(() -> writer.getSession().executeSql("INSERT OR ROLLBACK INTO item VALUES (1, 1)"))
                    .isInstanceOf(SQLException.class);
            application.executeSql(INCREMENT);
            assertThatThrownBy(() -> pages.writePage(2, new byte[2048])).hasMessageContaining("lock was released");
            assertThatThrownBy(() -> pages.commitPages(pageCount)).hasMessageContaining("lock was released");
        }
        assertCounter(1);
    }

    @Test
    void keepsItsLocksWhenInterruptedAndTheApplicationsWhenClosed() throws Exception {
        try (SqlitePageTransaction pages = beginInterrupted()) {
            pages.commitPages(pages.getPageCount());
            assertThat(Thread.interrupted()).isTrue();
            assertThat(listLocks("-shm")).anyMatch(lock -> lock.matches(".* WRITE .* 120 12[01]"));
        }
        application.executeSql("BEGIN IMMEDIATE");
        writer.close();
        assertThat(listLocks("-shm")).anyMatch(lock -> lock.matches(".* WRITE .* 120 120"));
        assertThat(listLocks("")).isNotEmpty();
    }

    private SqlitePageTransaction beginInterrupted() throws SQLException {
        application.executeSql("PRAGMA wal_checkpoint");
        Thread.currentThread().interrupt();
        return beginPages();
    }

    private List<String> listLocks(String suffix) throws IOException {
        String inode = ":" + Files.getAttribute(Path.of(file + suffix), "unix:ino") + " ";
        return Files.readAllLines(Path.of("/proc/locks")).stream()
                .filter(line -> line.contains(inode))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-wal", "-shm"})
    void refusesAReplacedFile(String suffix) throws Exception {
        Files.delete(Path.of(file + suffix));
        Path replacement = Files.createFile(Path.of(file + suffix));
        assertThatThrownBy(this::beginPages).hasMessageContaining(suffix + " was deleted or replaced");
        assertThat(replacement).isEmptyFile();
    }

    @Test
    void refusesAnInconsistentPageCount() throws Exception {
        try (SqlitePageTransaction pages = beginPages()) {
            assertThatThrownBy(() -> pages.commitPages(2)).hasMessageContaining("page count of 3, expected 2");
        }
        try (SqlitePageTransaction pages = beginPages()) {
            byte[] page = new byte[pages.getPageSize()];
            assertThatThrownBy(() -> pages.readPage(4, page)).hasMessageContaining("page 4 of 3");
            pages.readPage(1, page);
            ByteBuffer.wrap(page).putInt(28, 4);
            pages.writePage(1, page);
            assertThatThrownBy(() -> pages.commitPages(4)).hasMessageContaining("page 4 of 4 was not written");
        }
        assertCounter(0);
    }

    @Test
    void closesTheConnectionAfterAFailedSync() throws Exception {
        FileOperations.setSyncListener(_ -> {
            throw new UncheckedIOException(new IOException("sync failed"));
        });
        assertThatThrownBy(() -> commitByPages(INCREMENT)).hasMessageContaining("sync failed");
        assertThat(writer.getSession().getConnection().isClosed()).isTrue();
        reopenWriter();
        assertCounter(0);
    }

    @Test
    void firstCommitNeedsNoDiskSpace() throws Exception {
        reopenWriter();
        commitBySql(READ_COUNTER);
        assertThat(Path.of(file + "-wal")).isEmptyFile();
    }

    @Test
    void firstCommitOverwritesACommitThatWasSyncedButNotPublished() throws Exception {
        writer.getSession().executeSql("BEGIN IMMEDIATE");
        WalTransaction killed = new WalTransaction(
                SqliteDialects.getLog(writer).files().getWalFiles(),
                SqliteDialects.getLog(writer).files().getPrefetchingFile(),
                () -> true);
        FileOperations.setSyncListener(_ -> {
            throw new IllegalStateException("killed");
        });
        assertThatThrownBy(() -> killed.commitPages(PageEdits.writeChanges(killed, directory, INCREMENT)))
                .hasMessage("killed");
        writer.getSession().close();
        reopenWriter();
        assertThat(writer.getSession().queryLong(READ_COUNTER)).isZero();
        assertThat(recoverCounter()).isOne();
        commitBySql(READ_COUNTER);
        assertCounter(0);
    }

    /** Unless {@code closes} is true, the files are as a kill leaves them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void survivesAPartialWriteAtEveryCall(boolean closes) throws Exception {
        WalFiles files = SqliteDialects.getLog(writer).files().getWalFiles();
        application.executeSql("PRAGMA wal_autocheckpoint = 0");
        // The transaction then crosses into the next region of the wal-index.
        application.executeSql(createInsert(23_000));
        int failureCount = 0;
        try (RandomAccessFile wal = new FailingFile(file + "-wal");
                RandomAccessFile walIndex = new FailingFile(file + "-shm")) {
            while (true) {
                remainingWriteCount = failureCount;
                long walLength = wal.length();
                writer.getSession().executeSql("BEGIN IMMEDIATE");
                WalTransaction pages = new WalTransaction(
                        new WalFiles(files.database(), files.walPath(), wal, files.directWal(), walIndex),
                        SqliteDialects.getLog(writer).files().getPrefetchingFile(),
                        () -> true);
                try {
                    pages.commitPages(PageEdits.writeChanges(
                            pages, directory, INCREMENT, "UPDATE item SET content = zeroblob(300) WHERE id < 2500"));
                    break;
                } catch (IOException e) {
                    assertThat(e).hasMessage("No space left on device");
                    if (closes) {
                        pages.close();
                        assertThat(wal.length()).isEqualTo(walLength);
                    }
                } finally {
                    writer.getSession().executeSql("COMMIT");
                }
                assertCounter(failureCount);
                application.executeSql(INCREMENT);
                failureCount++;
            }
        }
        assertThat(failureCount).isGreaterThan(5);
        assertThat(readHeader().getFrameCount()).isGreaterThan(4096);
        assertCounter(failureCount + 1);
    }

    private final class FailingFile extends RandomAccessFile {
        FailingFile(String path) throws IOException {
            super(path, "rw");
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (remainingWriteCount-- <= 0) {
                super.write(bytes, offset, length / 2);
                throw new IOException("No space left on device");
            }
            super.write(bytes, offset, length);
        }
    }

    private static String createInsert(int rowCount) {
        return "WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT " + rowCount
                + ") REPLACE INTO item SELECT id, printf('%300d', id * " + rowCount + ") FROM ids";
    }

    private SqlitePageTransaction beginPages() throws SQLException {
        return SqlitePageTransaction.beginTransaction(writer.getSession(), SqliteDialects.getLog(writer));
    }

    private void commitByPages(String... statements) throws SQLException, IOException {
        try (SqlitePageTransaction pages = beginPages()) {
            pages.commitPages(PageEdits.writeChanges(pages, directory, statements));
        }
    }

    private void commitBySql(String sql) throws SQLException {
        SqliteDialects.getLog(writer).beginTransaction();
        writer.getSession().executeSql(sql);
        SqliteDialects.getLog(writer).commitTransaction();
    }

    /** Leaves the SQL transaction open. */
    private WalIndexHeader publishIncrement() throws SQLException, IOException {
        writer.getSession().executeSql("BEGIN IMMEDIATE");
        try (WalTransaction pages = new WalTransaction(
                SqliteDialects.getLog(writer).files().getWalFiles(),
                SqliteDialects.getLog(writer).files().getPrefetchingFile(),
                () -> true)) {
            pages.commitPages(PageEdits.writeChanges(pages, directory, INCREMENT));
            return requireNonNull(pages.getPublishedHeader());
        }
    }

    private WalIndexHeader readHeader() throws SQLException {
        return SqliteDialects.getLog(writer).files().getWalIndex().readHeader();
    }

    private void reopenWriter() throws SQLException {
        writer.close();
        writer = backend.openWriter();
    }

    private void assertCounter(long expected) throws SQLException, IOException {
        assertThat(readCheckedCounter(writer.getSession())).as("writer").isEqualTo(expected);
        assertThat(readCheckedCounter(application)).as("application").isEqualTo(expected);
        assertThat(recoverCounter()).as("recovery").isEqualTo(expected);
    }

    private long recoverCounter() throws SQLException, IOException {
        SqliteDialects.getLog(writer).checkpointer().awaitPass();
        Path copy = Files.copy(file, directory.resolve("recovered.db"));
        Files.copy(Path.of(file + "-wal"), Path.of(copy + "-wal"));
        try (SqlSession session = SqliteSessions.openSession(copy.toString(), "PRAGMA synchronous = OFF")) {
            return readCheckedCounter(session);
        } finally {
            Files.delete(copy);
        }
    }

    private static long readCheckedCounter(SqlSession session) throws SQLException {
        assertThat(session.queryList("PRAGMA integrity_check", result -> result.getString(1)))
                .containsExactly("ok");
        return session.queryLong(READ_COUNTER);
    }
}
