package dev.slicerelay.replica;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Classifies the failures of a {@link ChangeFeed}: logs each once, reports those that block capture, and chooses the delay
 * of the retry. Owned by the capture thread.
 */
final class FeedFailureReporter {
    private static final Logger LOG = LoggerFactory.getLogger(FeedFailureReporter.class);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(250);
    private static final Duration BLOCKED_DELAY = Duration.ofSeconds(1);
    /** A series of migrations can defeat several short copies in a row, which needs no operator. */
    private static final Duration LOST_RACE_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_FAILURE_DELAY_SECONDS = 15;

    private final Consumer<String> reportBlocked;
    private final Consumer<Boolean> setSourceBlocked;
    private final LongSupplier nanoClock;
    private String lastFailure = "";
    private String lastBlockedReason = "";
    private int copyFailureCount;
    private long lastFailureHorizon;
    private boolean isLosingRaces;
    private long firstFailureNanos;

    FeedFailureReporter(Consumer<String> reportBlocked, Consumer<Boolean> setSourceBlocked, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.reportBlocked = reportBlocked;
        this.setSourceBlocked = setSourceBlocked;
    }

    /** States that the sink is current at {@code horizon}. */
    void reportSuccess(long horizon) {
        if (!lastFailure.isEmpty()) {
            LOG.info("Capture has resumed at horizon {}", horizon);
            lastFailure = "";
            lastBlockedReason = "";
            copyFailureCount = 0;
            isLosingRaces = false;
            setSourceBlocked.accept(false);
        }
    }

    /** Returns the delay before the next attempt. */
    Duration reportFailure(Exception failure, long reachedHorizon) {
        boolean fromSource = failure instanceof SQLException || failure instanceof ConfigurationException;
        String message = fromSource
                ? String.valueOf(failure.getMessage())
                : "the relay cannot apply changes: " + failure
                        + (failure.getCause() == null
                                ? ""
                                : ": " + failure.getCause().getMessage());
        boolean repeated = message.equals(lastFailure);
        if (!isLosingRaces || reachedHorizon != lastFailureHorizon) {
            firstFailureNanos = nanoClock.getAsLong();
        }
        isLosingRaces = failure instanceof SQLException error && Retries.isLostRace(error);
        lastFailure = message;
        lastFailureHorizon = reachedHorizon;
        if (failure instanceof SQLException error && Source.isConnectionFailure(error)) {
            if (!repeated) {
                LOG.warn("Reconnecting to the source: {}", message);
            }
            return RECONNECT_DELAY;
        }
        if (isLosingRaces && nanoClock.getAsLong() - firstFailureNanos < LOST_RACE_TIMEOUT.toNanos()) {
            LOG.info("Retrying, because {}", message);
            return RECONNECT_DELAY;
        }
        if (failure instanceof SQLException error && Retries.isLockUnavailable(error)) {
            // This is routine during a migration.
            if (!repeated) {
                LOG.info(
                        "Waiting for a source transaction to release a table lock: {}",
                        message.replaceFirst("^ERROR: ", ""));
            }
        } else if (!message.equals(lastBlockedReason)) {
            lastBlockedReason = message;
            LOG.atWarn().setCause(fromSource ? null : failure).log("Capture is blocked: {}", message);
        }
        reportBlocked.accept(message);
        setSourceBlocked.accept(failure instanceof ConfigurationException);
        // Each retry after a failure of the sink or an unreadable row copies the source again.
        return fromSource && !(failure instanceof SQLException error && Source.isDataError(error))
                ? BLOCKED_DELAY
                : Duration.ofSeconds(Math.min(++copyFailureCount, MAX_FAILURE_DELAY_SECONDS));
    }
}
