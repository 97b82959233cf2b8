package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.source.StatementPipeline;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link ChangeSink} at the source's latest horizon, on its own thread. It retries every failure without limit,
 * and reports those that may need an operator through {@link ChangeSink#reportBlocked}. Its methods are thread-safe.
 */
public final class ChangeFeed implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeFeed.class);

    /** The minimum age of the latest horizon before a poll appends another, whatever the number of relays. */
    private static final Duration HORIZON_INTERVAL = Duration.ofMillis(15);

    /** Short, so that the feed reports what it waits for and notices when it is closed. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration BUSY_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(20);

    private final Source source;
    private final ChangeSink sink;
    private final FeedCursorFactory cursorFactory;
    private final JournalLease lease;
    private final JournalMaintainer maintainer;
    private final RetryLimit retryLimit = new RetryLimit(RETRY_TIMEOUT, this::requireOpen);
    private final CountDownLatch closed = new CountDownLatch(1);
    private final AtomicBoolean rebuildRequested = new AtomicBoolean();
    private volatile @Nullable Thread thread;
    private volatile @Nullable Connection activeConnection;

    // Owned by the capture thread.
    private final FeedFailureReporter failures;
    private @Nullable FeedCursor cursor;
    private Position resumePosition = Position.NONE;
    private long resumeDefinitionId;
    private long reachedHorizon;

    /**
     * The settings of a feed.
     *
     * @param readerName identifies the relay's lease on the journal, and should be the same after a restart
     * @param journalRetention how long the journal keeps records for this relay after it stops
     * @param spillDirectory holds the temporary files of batches that exceed the memory limit
     */
    public record Options(String readerName, Duration journalRetention, Path spillDirectory) {}

    private record PollResult(Horizons.Poll poll, @Nullable JournalPrefix prefix) {}

    public ChangeFeed(Source source, ChangeSink sink, Options options) {
        this.source = source;
        this.sink = sink;
        lease = new JournalLease(options.readerName(), options.journalRetention());
        maintainer = new JournalMaintainer(source, lease, options.journalRetention());
        failures = new FeedFailureReporter(sink, maintainer);
        cursorFactory = new FeedCursorFactory(
                source, sink, options.spillDirectory(), new CopyPreemptions(retryLimit, lease), () -> {
                    requireOpen();
                    lease.recordProgress();
                });
    }

    /**
     * Starts the feed for a sink that holds {@code position} under the definition {@code definitionId}. The sink is
     * rebuilt if that is {@link Position#NONE} or the journal does not continue from it.
     */
    public void start(Position position, long definitionId) {
        resumePosition = position;
        resumeDefinitionId = definitionId;
        lease.setDurableHorizon(position.horizon());
        lease.setReadHorizon(position.horizon());
        maintainer.start();
        thread = Thread.ofPlatform().name("capture").start(this::runFeed);
    }

    /** States that the relay can restart from {@code position}, so that the journal may drop the records up to it. */
    public void setDurablePosition(Position position) {
        lease.setDurableHorizon(position.horizon());
    }

    /** Makes the feed rebuild the sink, as after the discovery of a damaged store. */
    public void requestRebuild() {
        rebuildRequested.set(true);
    }

    private boolean isClosed() {
        return closed.getCount() == 0;
    }

    private void requireOpen() {
        if (isClosed()) {
            throw new CancellationException("the change feed is closed");
        }
    }

    private void runFeed() {
        String settings = Sql.getResource(ChangeFeed.class, "feed-settings.sql");
        while (!isClosed()) {
            try (Connection connection = CaptureConnections.openConnection(source, settings)) {
                activeConnection = connection;
                Installation.readRules(connection);
                Installation.requireSameOrigin(connection);
                Horizons.verifyJournal(connection);
                followSource(connection, prepareCursor(connection));
            } catch (SQLException | IOException | RuntimeException e) {
                lease.abortCopy();
                if (!isClosed()) {
                    awaitClose(failures.reportFailure(e, reachedHorizon).toNanos());
                }
            }
        }
    }

    private FeedCursor prepareCursor(Connection connection) throws SQLException {
        if (!resumePosition.equals(Position.NONE)) {
            cursor = cursorFactory
                    .resumeSink(connection, resumePosition, resumeDefinitionId)
                    .orElse(null);
            if (cursor == null) {
                LOG.info(
                        "Rebuilding, because the source does not continue from the checkpoint at horizon {}",
                        resumePosition.horizon());
            }
            resumePosition = Position.NONE;
        }
        if (rebuildRequested.getAndSet(false) || cursor == null || cursor.needsRebuild()) {
            cursor = null;
            lease.beginRebuild(connection);
            cursor = cursorFactory.rebuildSink();
            recordHorizon(cursor);
            // The first checkpoint is at this horizon or a later one, and may take long to write.
            lease.setDurableHorizon(cursor.getHorizonNumber());
        }
        return cursor;
    }

    /** Returns when the feed is closed or the sink needs a rebuild. */
    private void followSource(Connection connection, FeedCursor current) throws SQLException, IOException {
        Confirmations confirmations = new Confirmations();
        String coveredSnapshot = "";
        long verifiedEpoch = 0;
        boolean isBusy = false;
        while (!isClosed() && !rebuildRequested.get()) {
            long startNanos = System.nanoTime();
            long startHorizon = current.getHorizonNumber();
            PollResult result = pollSource(connection, coveredSnapshot, isBusy, startHorizon);
            Horizons.Poll poll = result.poll();
            JournalPrefix prefix = result.prefix();
            coveredSnapshot = poll.isCovered() ? poll.snapshot() : "";
            // A new epoch may be that of a restored source, whose horizon of the same number is another one.
            while (prefix != null
                    || poll.epoch() != verifiedEpoch
                    || current.getHorizonNumber() < poll.latestHorizon()) {
                current.advanceSink(connection, prefix);
                prefix = null;
                recordHorizon(current);
                if (current.needsRebuild()) {
                    return;
                }
                verifiedEpoch = poll.epoch();
            }
            isBusy = current.getHorizonNumber() > startHorizon;
            if (poll.outcome() == Horizons.Outcome.CATALOG_CHANGED) {
                CatalogRecorder.recordCatalog(source, retryLimit);
            }
            try {
                if (confirmations.confirmPoll(connection, poll, startNanos, sink)) {
                    failures.reportSuccess(current.getHorizonNumber());
                }
            } catch (RuntimeException e) {
                // On an idle source, this is the only call in which the sink can report a damaged store.
                requestRebuild();
                throw e;
            }
            Duration interval = poll.outcome() == Horizons.Outcome.DEFERRED ? BUSY_POLL_INTERVAL : IDLE_POLL_INTERVAL;
            awaitClose(startNanos + interval.toNanos() - System.nanoTime());
        }
    }

    /** On a busy source, the same round trip reads the batches after {@code horizon}. An idle one is spared that query. */
    private static PollResult pollSource(Connection connection, String coveredSnapshot, boolean isBusy, long horizon)
            throws SQLException {
        try (StatementPipeline pipeline = new StatementPipeline(connection)) {
            Horizons.addPoll(pipeline, coveredSnapshot, HORIZON_INTERVAL);
            if (isBusy) {
                JournalPrefix.addStatements(pipeline, horizon);
            }
            return new PollResult(Horizons.readPoll(pipeline), isBusy ? JournalPrefix.readResults(pipeline) : null);
        }
    }

    private void recordHorizon(FeedCursor current) {
        reachedHorizon = current.getHorizonNumber();
        lease.setReadHorizon(reachedHorizon);
    }

    private void awaitClose(long timeoutNanos) {
        try {
            var _ = closed.await(timeoutNanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            closed.countDown();
            Thread.currentThread().interrupt();
        }
    }

    /** Returns once the sink gets no further call. The thread is not interrupted, which would close the sink's files. */
    @Override
    public void close() {
        closed.countDown();
        maintainer.close();
        Connection connection = activeConnection;
        Thread captureThread = thread;
        try {
            if (connection != null) {
                connection.abort(Runnable::run);
            }
            if (captureThread != null) {
                captureThread.join();
            }
        } catch (SQLException e) {
            throw new IllegalStateException("cannot abort the connection to the source", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
