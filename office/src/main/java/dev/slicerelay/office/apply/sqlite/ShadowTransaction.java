package dev.slicerelay.office.apply.sqlite;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.ConflictException;
import dev.slicerelay.sqlitefile.ShadowEditor;
import dev.slicerelay.sqlitefile.wal.CheckpointExclusion;
import dev.slicerelay.sqlitefile.wal.CommittedVersion;
import dev.slicerelay.sqlitefile.wal.DirectPageWriter;
import dev.slicerelay.sqlitefile.wal.WalIndexHeader;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ShadowEditor} on the database of the write connection, beside other writers (docs/internals/page-merge.md). The
 * calls are {@link #tryBegin}, {@link #openEditor}, {@link #catchUp} and {@link #commitChanges}, in that order. Meanwhile the
 * connection may only run queries, which see the version that the editor is based on, or is being rebased to. Not thread-safe.
 */
public final class ShadowTransaction implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShadowTransaction.class);

    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMillis(SqliteSessions.BUSY_TIMEOUT_MILLIS);
    private static final Duration READER_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
    private static final int MAX_SNAPSHOT_ATTEMPT_COUNT = 1000;

    /** The most frames that the second round rebases over under the write lock. Each further round doubles it. */
    private static final int MAX_LOCKED_FRAME_COUNT = 256;

    private static final int MAX_ROUND_COUNT = 12;

    private final SqlSession session;
    private final WriteAheadLog log;
    private final SqlSession.SqlAction pollWrites;
    private @Nullable CheckpointExclusion exclusion;
    private @Nullable CommittedVersion base;
    private @Nullable DirectPageWriter pages;
    private @Nullable ShadowEditor editor;
    private @Nullable SqlitePageTransaction commit;
    private boolean isCommitAttempted;

    /** Merges the changes of other connections into the editor's b-trees, and calls {@link ShadowEditor#rebaseChanges}. */
    public interface Rebaser {
        void rebaseChanges(ConcurrentChanges changes) throws IOException, SQLException;
    }

    ShadowTransaction(SqlSession session, WriteAheadLog log, SqlSession.SqlAction pollWrites) {
        this.session = session;
        this.log = log;
        this.pollWrites = pollWrites;
    }

    /** Returns why the pages must be written through the WAL instead, if they must. */
    public Optional<String> tryBegin() throws IOException, SQLException {
        if (session.hasRows("SELECT 1 FROM sqlite_schema WHERE name IN ('_litestream_seq', '_litestream_lock')")) {
            return Optional.of("Litestream ships the WAL");
        }
        exclusion = log.writeLock().excludeCheckpoints(log.files().getNativeWalIndex(), CHECKPOINT_TIMEOUT);
        if (exclusion == null) {
            return Optional.of("another program is running a long checkpoint");
        }

        // This commit makes all earlier ones durable, and keeps the WAL from restarting. It also overwrites any that a
        // failed writer has left unpublished, and that a recovery would otherwise combine with overwritten pages.
        log.beginTransaction();
        pollWrites.run();
        log.commitPrimingWrite();
        pollWrites.run();
        return awaitReaders(exclusion)
                ? Optional.empty()
                : Optional.of("another program keeps a read transaction open, and may ship the WAL");
    }

    /** A program that ships the WAL holds a read lock, so that the WAL does not restart. It would miss the pages in the file. */
    private static boolean awaitReaders(CheckpointExclusion exclusion) throws IOException {
        int frameCount = exclusion.readHeader().getFrameCount();
        long deadlineNanos = System.nanoTime() + READER_TIMEOUT.toNanos();
        while (exclusion.findOldestSnapshot(frameCount, false) < frameCount) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return true;
    }

    /** Other connections can allocate {@code headroomCount} pages before the editor has to move any of its own. */
    public ShadowEditor openEditor(int headroomCount) throws IOException, SQLException {
        CheckpointExclusion held = requireNonNull(exclusion);
        log.files().getPrefetchingFile().forgetReads();
        CommittedVersion version = beginSnapshot();
        base = version;
        pages = new DirectPageWriter(
                log.files().getWalFiles(), log.files().getPrefetchingFile(), held, version.getPageSize());
        held.expireSnapshots(version.getFrameCount());
        int oldestFrame = held.findOldestSnapshot(version.getFrameCount(), true);
        // An older snapshot has more pages than the base if a VACUUM lies between them.
        ShadowEditor.Usage usage = new ShadowEditor.Usage(
                version.listWrittenPages(0),
                version.listWrittenPages(oldestFrame),
                oldestFrame < version.getFrameCount() ? pages.getInitialPageCount() : 0);
        editor = ShadowEditor.openEditor(version, usage, pages, headroomCount);
        return editor;
    }

    /** Begins a SQL transaction that reads the returned version. */
    private CommittedVersion beginSnapshot() throws IOException, SQLException {
        CheckpointExclusion held = requireNonNull(exclusion);
        for (int count = 0; count < MAX_SNAPSHOT_ATTEMPT_COUNT; count++) {
            session.executeUpdate("BEGIN");
            WalIndexHeader header = held.readHeader();
            session.queryLong("PRAGMA schema_version");
            if (held.readHeader().hasSameCommit(header)) {
                return new CommittedVersion(
                        log.files().getWalFiles(), log.files().getPrefetchingFile(), header);
            }
            endSnapshot();
        }
        throw new ConflictException("other programs commit too often to read one version of the database");
    }

    private void endSnapshot() throws SQLException {
        SqliteSessions.rollbackSession(session);
    }

    /**
     * Rebases the editor in rounds, of which only the last takes the write lock, and keeps it. The first round that finds a commit
     * runs without the lock, since it has to list the pages of the b-trees.
     */
    public void catchUp(Rebaser rebaser) throws IOException, SQLException {
        for (int round = 0; ; round++) {
            endSnapshot();
            requireNonNull(pages).syncPages();
            int maxFrameCount = round == MAX_ROUND_COUNT
                    ? Integer.MAX_VALUE
                    : round == 0 ? 0 : MAX_LOCKED_FRAME_COUNT << (round - 1);
            if (countNewFrames() <= maxFrameCount) {
                commit = SqlitePageTransaction.beginTransaction(session, log);
                if (countNewFrames() <= maxFrameCount) {
                    pollWrites.run();
                    requireNonNull(editor).holdFurtherPages();
                    rebaseEditor(commit.getPages().getBase(), rebaser);
                    return;
                }
                commit.close();
                commit = null;
            }
            pollWrites.run();
            rebaseEditor(beginSnapshot(), rebaser);
        }
    }

    private int countNewFrames() throws IOException {
        requireValid();
        return requireNonNull(exclusion).readHeader().getFrameCount()
                - requireNonNull(base).getFrameCount();
    }

    private void rebaseEditor(CommittedVersion next, Rebaser rebaser) throws IOException, SQLException {
        try (CommittedVersion previous = requireNonNull(base)) {
            base = next;
            if (next.getFrameCount() != previous.getFrameCount()) {
                rebaser.rebaseChanges(
                        requireNonNull(editor).compareVersion(next, next.listWrittenPages(previous.getFrameCount())));
            }
        }
        requireValid();
    }

    /** Throws if the editor may have read pages of different versions, which would explain any other failure. */
    public void requireValid() throws ConflictException {
        if (exclusion != null) {
            exclusion.requireHeld();
        }
    }

    public void commitChanges() throws IOException {
        SqlitePageTransaction transaction = requireNonNull(commit);
        int filePageCount = requireNonNull(pages).getLastPageNumber();
        isCommitAttempted = true;
        requireNonNull(exclusion).runWhileHeld(() -> transaction.getPages().includeFilePages(filePageCount));
        requireNonNull(editor).commitChanges(transaction);
    }

    /** Releases all locks, and discards the pages unless they are committed. If it throws, the connection must be replaced. */
    @Override
    public void close() throws SQLException {
        try (DirectPageWriter writer = pages) {
            releaseFiles();
            if (commit == null) {
                log.rollbackTransaction();
                return;
            }
            commit.close();
            if (commit.getPages().getPublishedHeader() != null) {
                requireNonNull(writer).evictPages(requireNonNull(editor).getReleasedPages());
            }
        }
    }

    private void releaseFiles() {
        try (CheckpointExclusion _ = exclusion;
                CommittedVersion _ = base) {
            if (pages != null && !isCommitAttempted) {
                pages.discardPages();
            }
        } catch (IOException e) {
            LOG.debug("Cannot free the disk space of a page transaction", e);
        }
    }
}
