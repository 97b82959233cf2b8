package dev.slicerelay.source;

import java.time.Duration;

/**
 * How long work on the source is retried.
 *
 * @param cancellationCheck throws {@link CancellationException} once the caller no longer needs the result
 */
public record RetryLimit(Duration timeout, Runnable cancellationCheck) {
    public RetryLimit(Duration timeout) {
        this(timeout, () -> {});
    }

    public RetryLimit withTimeout(Duration newTimeout) {
        return new RetryLimit(newTimeout, cancellationCheck);
    }
}
