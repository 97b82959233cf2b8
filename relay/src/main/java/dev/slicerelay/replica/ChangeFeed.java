package dev.slicerelay.replica;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.FeedSource;
import dev.slicerelay.capture.Poll;
import dev.slicerelay.capture.SourceReader;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link ChangeSink} at the source's latest horizon. It retries every failure without limit, and reports those that may
 * need an operator through {@link ChangeSink#reportBlocked}.
 *
 * <p>It has no thread and never sleeps. The capture thread owns it and calls {@link #runStep} repeatedly.
 */
public final class ChangeFeed implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeFeed.class);
    private static final Duration BUSY_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(20);

    private final FeedSource source;
    private final ChangeSink sink;
    private final LongSupplier nanoClock;
    private final Executor background;
    private final FeedFailureReporter failures;
    private final AtomicBoolean rebuildRequested = new AtomicBoolean();
    private volatile boolean isStopping;
    private volatile long durableHorizon;

    private @Nullable Checkpoint checkpoint;
    private @Nullable FeedCursor cursor;
    /** Null before the first connection and after a failure. */
    private @Nullable Confirmations confirmations;

    private long reachedHorizon;
    private long verifiedEpoch;
    private boolean isBusy;

    private record Checkpoint(Position position, boolean isOutdated) {}

    /** {@code background} runs one task at a time, and never on the calling thread. */
    public ChangeFeed(FeedSource source, ChangeSink sink, LongSupplier nanoClock, Executor background) {
        this.source = source;
        this.sink = sink;
        this.nanoClock = nanoClock;
        this.background = background;
        failures = new FeedFailureReporter(sink::reportBlocked, source::setBlocked, nanoClock);
    }

    /**
     * States, before the first step, that the sink holds {@code position}, under {@code active} or an earlier definition. The sink is rebuilt without
     * this call, for {@link Position#NONE}, or if the journal does not continue from there.
     */
    public void resumeFrom(Position position, Definition active) {
        checkpoint = position.equals(Position.NONE)
                ? null
                : new Checkpoint(position, sink.getDefinition().id() != active.id());
        durableHorizon = position.horizon();
        source.leaseJournal(position.horizon(), position.horizon());
    }

    /** States that the relay can restart from {@code position}, so that the journal may drop the records up to it. Thread-safe. */
    public void setDurablePosition(Position position) {
        durableHorizon = position.horizon();
    }

    /** Makes the feed rebuild the sink, as after the discovery of a damaged store. Thread-safe. */
    public void requestRebuild() {
        rebuildRequested.set(true);
    }

    /** States that later failures come from closing the source. Thread-safe. */
    void requestStop() {
        isStopping = true;
    }

    /** Reports a table lock for which the current step keeps waiting. */
    void reportLockWait(SQLException wait) {
        var _ = failures.reportFailure(wait, reachedHorizon);
    }

    /** Polls the source once, applies its batches and continues a preparation. Returns the delay before the next call. */
    public Duration runStep() {
        try {
            Confirmations current = confirmations;
            if (current == null) {
                source.connect();
                current = new Confirmations(source, sink);
                verifiedEpoch = 0;
                isBusy = false;
            }
            confirmations = current;
            return followSource(prepareCursor(), current);
        } catch (SQLException | IOException | RuntimeException e) {
            confirmations = null;
            return isStopping ? Duration.ZERO : failures.reportFailure(e, reachedHorizon);
        }
    }

    private FeedCursor prepareCursor() throws SQLException {
        if (cursor != null && !cursor.needsRebuild() && !rebuildRequested.get()) {
            return cursor;
        }
        discardCursor();
        // No relay is delivering the active definition, so nothing is gained by starting with it.
        source.activateUnattendedDefinition();
        Optional<SourceReader> resumed = Optional.empty();
        boolean isOutdated = false;
        if (checkpoint != null) {
            resumed = source.resumeReader(checkpoint.position(), sink.getDefinition());
            isOutdated = checkpoint.isOutdated();
            if (resumed.isEmpty()) {
                LOG.info(
                        "Rebuilding, because the source does not continue from the checkpoint at horizon {}",
                        checkpoint.position().horizon());
            }
            checkpoint = null;
        }
        boolean rebuilds = rebuildRequested.getAndSet(false) || resumed.isEmpty();
        SourceReader reader = rebuilds ? rebuildSink() : resumed.orElseThrow();
        sink.applyPolicy(reader.getPolicy());
        cursor = new FeedCursor(
                source,
                sink,
                reader,
                isOutdated && !rebuilds,
                new RestartLimit(nanoClock),
                (definition, isOverdue) -> new Preparation(source, sink, nanoClock, background, definition, isOverdue));
        recordHorizon(cursor);
        return cursor;
    }

    private SourceReader rebuildSink() throws SQLException {
        SourceReader reader = source.copySource(sink);
        sink.commitBatch(reader.getPosition());
        // The first checkpoint is at this horizon or a later one, and may take long to write.
        durableHorizon = reader.getPosition().horizon();
        return reader;
    }

    private Duration followSource(FeedCursor current, Confirmations polls) throws SQLException, IOException {
        long startNanos = nanoClock.getAsLong();
        long startHorizon = current.getHorizon();
        Poll poll = source.pollSource(startHorizon, isBusy);
        // A new epoch may be that of a restored source, whose horizon of the same number is another one.
        boolean mustRead = isBusy || poll.epoch() != verifiedEpoch;
        while (!current.isBlocked()
                && (mustRead || current.lacksRules() || current.getHorizon() < poll.latestHorizon())) {
            current.advanceSink();
            recordHorizon(current);
            if (current.needsRebuild() || isStopping) {
                confirmations = null;
                return Duration.ZERO;
            }
            mustRead = false;
            verifiedEpoch = poll.epoch();
        }
        isBusy = current.getHorizon() > startHorizon;
        if (poll.outcome() == Poll.Outcome.CATALOG_CHANGED) {
            source.recordCatalog();
        }
        if (!current.isBlocked()) {
            confirmPoll(polls, poll, startNanos);
        }
        boolean hasWork = current.continuePreparation();
        recordHorizon(current);
        Duration interval = poll.outcome() == Poll.Outcome.DEFERRED ? BUSY_POLL_INTERVAL : IDLE_POLL_INTERVAL;
        return Duration.ofNanos(hasWork ? 0 : Math.max(0, startNanos + interval.toNanos() - nanoClock.getAsLong()));
    }

    private void confirmPoll(Confirmations polls, Poll poll, long startNanos) throws SQLException {
        try {
            if (polls.confirmPoll(poll, startNanos)) {
                failures.reportSuccess(reachedHorizon);
            }
        } catch (RuntimeException e) {
            // On an idle source, this is the only call in which the sink can report a damaged store.
            requestRebuild();
            throw e;
        }
    }

    private void recordHorizon(FeedCursor current) {
        reachedHorizon = current.getHorizon();
        source.leaseJournal(Math.min(durableHorizon, current.getOldestNeededHorizon()), reachedHorizon);
    }

    private void discardCursor() {
        try (FeedCursor _ = cursor) {
            cursor = null;
        }
    }

    /** Cancels the background work. It makes no call to the sink. */
    @Override
    public void close() {
        discardCursor();
    }
}
