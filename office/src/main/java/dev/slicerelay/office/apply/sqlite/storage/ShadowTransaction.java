package dev.slicerelay.office.apply.sqlite.storage;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.ConflictException;
import dev.slicerelay.sqlitefile.ShadowEditor;
import dev.slicerelay.sqlitefile.wal.CheckpointExclusion;
import dev.slicerelay.sqlitefile.wal.CommittedVersion;
import dev.slicerelay.sqlitefile.wal.DirectPageWriter;
import dev.slicerelay.sqlitefile.wal.PrefetchingFile;
import dev.slicerelay.sqlitefile.wal.ShadowWriter;
import dev.slicerelay.sqlitefile.wal.StagedPageWriter;
import dev.slicerelay.sqlitefile.wal.WalFiles;
import dev.slicerelay.sqlitefile.wal.WalIndexHeader;
import dev.slicerelay.sqlitefile.wal.WalSnapshot;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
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
    private static final Duration READER_TIMEOUT = Duration.ofMillis(500);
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
    private @Nullable ShadowWriter pages;
    private @Nullable ShadowEditor editor;
    private @Nullable SqlitePageTransaction commit;
    private boolean isCommitAttempted;

    /** Merges the changes of other connections into the editor's b-trees, and calls {@link ShadowEditor#rebaseChanges}. */
    public interface Rebaser {
        /** Returns whether it has repeated slow work, which the next changes may invalidate again. */
        boolean rebaseChanges(ConcurrentChanges changes) throws IOException, SQLException;
    }

    public ShadowTransaction(SqlSession session, WriteAheadLog log, SqlSession.SqlAction pollWrites) {
        this.session = session;
        this.log = log;
        this.pollWrites = pollWrites;
    }

    /** Returns false if another connection's checkpoint does not end in time. */
    public boolean tryBegin() throws IOException, SQLException {
        exclusion = log.writeLock().excludeCheckpoints(log.files().getNativeWalIndex(), CHECKPOINT_TIMEOUT);
        if (exclusion == null) {
            return false;
        }

        // This commit makes all earlier ones durable, and keeps the WAL from restarting. It also overwrites any that a
        // failed writer has left unpublished, and that a recovery would otherwise combine with overwritten pages.
        log.beginTransaction();
        pollWrites.run();
        log.commitPrimingWrite();
        pollWrites.run();
        return true;
    }

    /** Returns why a program may be shipping the WAL. It would miss the pages that go straight into the database file. */
    private Optional<String> findShippingEvidence(CheckpointExclusion held) throws IOException, SQLException {
        if (session.hasRows("SELECT 1 FROM sqlite_schema WHERE name IN ('_litestream_seq', '_litestream_lock')")) {
            return Optional.of("the database has the tables of Litestream");
        }
        // Such a program must hold a read lock, so that the WAL does not restart.
        int frameCount = held.readHeader().getFrameCount();
        long deadlineNanos = System.nanoTime() + READER_TIMEOUT.toNanos();
        while (held.findOldestSnapshot(frameCount, false) < frameCount) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return Optional.of(
                        "another process keeps a read transaction open, as a program that ships the WAL does");
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return Optional.empty();
    }

    /** Other connections can allocate {@code headroomCount} pages before the editor has to move any of its own. */
    public ShadowEditor openEditor(int headroomCount) throws IOException, SQLException {
        CheckpointExclusion held = requireNonNull(exclusion);
        Optional<String> evidence = findShippingEvidence(held);
        evidence.ifPresent(text -> LOG.info("A page merge writes through the WAL: {}", text));
        WalFiles files = log.files().getWalFiles();
        PrefetchingFile databaseFile = log.files().getPrefetchingFile();
        CommittedVersion version = beginSnapshot();
        base = version;
        pages = evidence.isPresent()
                ? new StagedPageWriter(files, databaseFile, held, version.getPageSize())
                : new DirectPageWriter(files, databaseFile, held, version.getPageSize());
        log.setStagedFrames(new WalSnapshot.Frames(held.readHeader().getSalt(), pages.getOwnFrames()));
        editor = ShadowEditor.openEditor(version, pages.readUsage(version), pages, headroomCount);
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
     * runs without the lock, since it has to list the pages of the b-trees. So does one that follows repeated work.
     */
    public void catchUp(Rebaser rebaser) throws IOException, SQLException {
        boolean defersLock = true;
        for (int round = 0; ; round++) {
            endSnapshot();
            requireNonNull(pages).syncPages();
            int maxFrameCount = round == MAX_ROUND_COUNT
                    ? Integer.MAX_VALUE
                    : defersLock ? 0 : MAX_LOCKED_FRAME_COUNT << (round - 1);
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
            defersLock = rebaseEditor(beginSnapshot(), rebaser);
        }
    }

    /** Returns the number of frames that other connections have committed since the base. */
    private int countNewFrames() throws IOException {
        requireValid();
        int firstFrame = requireNonNull(base).getFrameCount() + 1;
        int endFrame = requireNonNull(exclusion).readHeader().getFrameCount() + 1;
        return endFrame
                - firstFrame
                - requireNonNull(pages).getOwnFrames().get(firstFrame, endFrame).cardinality();
    }

    private boolean rebaseEditor(CommittedVersion next, Rebaser rebaser) throws IOException, SQLException {
        BitSet writtenPages = next.listWrittenPages(
                requireNonNull(base).getFrameCount(), requireNonNull(pages).getOwnFrames());
        base = next;
        boolean hasRepeatedWork = !writtenPages.isEmpty()
                && rebaser.rebaseChanges(requireNonNull(editor).compareVersion(next, writtenPages));
        requireValid();
        return hasRepeatedWork;
    }

    /** Throws if the editor may have read pages of different versions, which would explain any other failure. */
    public void requireValid() throws ConflictException {
        if (exclusion != null) {
            exclusion.requireHeld();
        }
    }

    public void commitChanges() throws IOException {
        SqlitePageTransaction transaction = requireNonNull(commit);
        isCommitAttempted = true;
        requireNonNull(pages).includePages(transaction.getPages());
        requireNonNull(editor).commitChanges(transaction);
    }

    /** Releases all locks, and discards the pages unless they are committed. If it throws, the connection must be replaced. */
    @Override
    public void close() throws SQLException {
        try {
            if (isCommitAttempted) {
                // The end of the commit starts the next checkpoint.
                closeFiles();
            }
            if (commit == null) {
                log.rollbackTransaction();
            } else {
                commit.close();
            }
        } finally {
            closeFiles();
        }
        if (commit != null && commit.getPages().getPublishedHeader() != null) {
            evictReleasedPages(commit.getPageSize());
        }
    }

    private void closeFiles() {
        log.files().endMerge();
        try (CheckpointExclusion _ = exclusion;
                ShadowWriter writer = pages) {
            pages = null;
            if (writer != null && !isCommitAttempted) {
                writer.discardPages();
            }
        } catch (IOException e) {
            LOG.debug("Cannot free the disk space of a page transaction", e);
        }
    }

    private void evictReleasedPages(int pageSize) {
        try {
            log.files().getPrefetchingFile().evictPages(requireNonNull(editor).getReleasedPages(), pageSize);
        } catch (IOException | SQLException e) {
            LOG.debug("Cannot drop the replaced pages from the page cache", e);
        }
    }
}
