package dev.slicerelay.capture;

import dev.slicerelay.source.LockWatchdog;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Decides how long DDL may wait for a feed's table copy. The limit doubles with each preempted copy of one definition,
 * so that frequent DDL cannot prevent every copy from completing. Not thread-safe.
 */
final class CopyPreemptions {
    private final RetryLimit retryLimit;
    private final Runnable copyListener;
    private long definitionId;
    private Duration waitLimit = LockWatchdog.DEFAULT_WAIT_LIMIT;

    CopyPreemptions(RetryLimit retryLimit, Runnable copyListener) {
        this.copyListener = copyListener;
        this.retryLimit = retryLimit;
    }

    /** Runs {@code copy} at a new pinned horizon. */
    <T> T runCopy(Source source, PinnedHorizon.Reader<T> copy) throws SQLException {
        try {
            T result = PinnedHorizon.runPinned(source, retryLimit, waitLimit, pinned -> {
                if (pinned.getDefinition().id() != definitionId) {
                    definitionId = pinned.getDefinition().id();
                    waitLimit = LockWatchdog.DEFAULT_WAIT_LIMIT;
                }
                copyListener.run();
                return copy.readHorizon(pinned);
            });
            waitLimit = LockWatchdog.DEFAULT_WAIT_LIMIT;
            return result;
        } catch (LockWatchdog.PreemptedException e) {
            waitLimit = waitLimit.multipliedBy(2);
            throw e;
        }
    }
}
