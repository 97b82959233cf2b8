package dev.slicerelay.delivery;

import java.time.Duration;
import java.util.OptionalDouble;

/**
 * Chooses the total rate of a relay's bulk transfers, so that the queue of the uplink is short but not empty. Not thread-safe.
 *
 * <p>The queue integrates the excess of the rate over the capacity. Each round therefore corrects the rate by the delay's change,
 * which measures that excess, and by its distance from a target. An empty queue says nothing about the capacity, so the rate then
 * grows by a factor that rises with each round. The target is longer at a lower rate. That makes the relays behind one uplink
 * converge to equal shares, and leaves them a share beside other traffic that fills the queue (journal/uplink-pacing.md).
 */
final class UplinkRate {
    static final long ROUND_NANOS = Duration.ofMillis(100).toNanos();

    /** A relay limits nothing until it has seen a queue, so that a fast network never waits for the rate to grow. */
    private static final double INITIAL_BYTES_PER_SECOND = 1e10;

    /** Blocked links lower the rate at once to this one, and from there to a third in each round. */
    private static final double FIRST_LIMIT_BYTES_PER_SECOND = 50e6;

    private static final double MIN_BYTES_PER_SECOND = 128e3;

    private static final double MIN_TARGET_SECONDS = 0.03;

    /** What the target adds at 1 MB/s. It falls with the square root of the rate. */
    private static final double TARGET_SCALE_SECONDS = 0.15;

    /** The queue counts as empty below this part of the target. */
    private static final double EMPTY_FRACTION = 0.3;

    /** A change of the delay by this much multiplies the rate by e. It is about twice the time until a change shows. */
    private static final double CHANGE_GAIN_SECONDS = 0.3;

    /** A distance of this much from the target multiplies the rate by e in each round. */
    private static final double DISTANCE_GAIN_SECONDS = 2;

    /** The logarithms of the growth in the first round with an empty queue, and of the largest growth. */
    private static final double MIN_GROWTH = 0.02;

    private static final double MAX_GROWTH = 0.25;

    /** The logarithm of the largest correction in one round. */
    private static final double MAX_CHANGE = 0.5;

    /** After this many rounds without a measurement, too few connections are idle to provide one, and nothing limits the rate. */
    private static final int MAX_UNMEASURED_ROUND_COUNT = 5;

    /** The rate stays above this part of one that the uplink has sustained, which bounds the cost of a wrong measurement. */
    private static final double MIN_SUSTAINED_FRACTION = 1.0 / 6;

    /** The weight of a round in the sustained rate, and the part by which that falls in a round whose rate it has raised. */
    private static final double SUSTAINED_WEIGHT = 0.1;

    private static final double SUSTAINED_DECAY = 0.02;

    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private double sustainedBytesPerSecond;
    private double growth = MAX_GROWTH;
    private double previousDelaySeconds;
    private int unmeasuredRoundCount;

    double getBytesPerSecond() {
        return bytesPerSecond;
    }

    /**
     * Ends a round.
     *
     * @param measuredDelay the queueing delay in seconds, if enough connections have measured it
     * @param wasLimiting whether the rate delayed a transfer
     */
    void endRound(OptionalDouble measuredDelay, double sentBytesPerSecond, boolean wasLimiting) {
        unmeasuredRoundCount = measuredDelay.isPresent() ? 0 : unmeasuredRoundCount + 1;
        if (measuredDelay.isEmpty() && unmeasuredRoundCount <= MAX_UNMEASURED_ROUND_COUNT && previousDelaySeconds > 0) {
            return;
        }
        double delaySeconds = measuredDelay.orElse(0);
        double targetSeconds = MIN_TARGET_SECONDS + TARGET_SCALE_SECONDS * Math.sqrt(1e6 / bytesPerSecond);
        double factor =
                Math.exp(Math.clamp(computeChange(delaySeconds, targetSeconds, wasLimiting), -MAX_CHANGE, MAX_CHANGE));
        previousDelaySeconds = delaySeconds;

        // Small steps wait too, but their few bytes prove nothing about the uplink.
        if (wasLimiting && (factor < 1 || sentBytesPerSecond >= bytesPerSecond / 2)) {
            bytesPerSecond *= factor;
        } else if (!wasLimiting && delaySeconds > targetSeconds) {
            // The links have blocked the transfers, so the rate is above the one that has filled the queue.
            bytesPerSecond = Math.clamp(
                    sentBytesPerSecond, Math.min(bytesPerSecond / 3, FIRST_LIMIT_BYTES_PER_SECOND), bytesPerSecond);
        }
        if (delaySeconds < targetSeconds && sentBytesPerSecond > sustainedBytesPerSecond) {
            sustainedBytesPerSecond += SUSTAINED_WEIGHT * (sentBytesPerSecond - sustainedBytesPerSecond);
        }
        double minBytesPerSecond = Math.max(MIN_SUSTAINED_FRACTION * sustainedBytesPerSecond, MIN_BYTES_PER_SECOND);
        if (bytesPerSecond < minBytesPerSecond) {
            bytesPerSecond = minBytesPerSecond;
            sustainedBytesPerSecond *= 1 - SUSTAINED_DECAY;
        }
    }

    /** Returns the logarithm of the factor for the next round. */
    private double computeChange(double delaySeconds, double targetSeconds, boolean wasLimiting) {
        if (delaySeconds < EMPTY_FRACTION * targetSeconds) {
            double change = growth;
            growth = wasLimiting ? Math.min(2 * growth, MAX_GROWTH) : growth;
            return change;
        }
        growth = MIN_GROWTH;
        return (previousDelaySeconds - delaySeconds) / CHANGE_GAIN_SECONDS
                + (targetSeconds - delaySeconds) / DISTANCE_GAIN_SECONDS;
    }
}
