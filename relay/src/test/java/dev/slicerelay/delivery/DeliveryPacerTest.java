package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryPacerTest {
    private static final long INTERVAL_NANOS =
            DeliveryOptions.DEFAULT.deliveryInterval().toNanos();
    /** The clock overflows during each test, as {@link System#nanoTime} may. */
    private static final long START_NANOS = Long.MAX_VALUE - 1;

    private final DeliveryRate rate = new DeliveryRate(1000, START_NANOS);
    private DeliveryPacer pacer = new DeliveryPacer(DeliveryOptions.DEFAULT, rate, 1_500, START_NANOS);

    @ParameterizedTest
    @CsvSource({"1, 40", "50, 40", "100, 80", "200, 160", "5000, 160"})
    void fewerOfficesShortenTheMinimumIntervalButNotTheMaximum(int officeCount, long expectedMillis) {
        pacer = new DeliveryPacer(DeliveryOptions.DEFAULT, rate, officeCount, START_NANOS);

        assertThat(Duration.ofNanos(computeIntervalAfter(0))).hasMillis(expectedMillis);
        assertThat(computeIntervalAfter(2 * INTERVAL_NANOS)).isEqualTo(3 * INTERVAL_NANOS);
    }

    @Test
    void firstPollIsDueImmediately() {
        assertThat(pacer.getPollDelayNanos(START_NANOS)).isZero();
    }

    @Test
    void intervalGrowsWithDeliveryDurationUpToLimit() {
        assertThat(computeIntervalAfter(0)).isEqualTo(INTERVAL_NANOS);
        assertThat(computeIntervalAfter(INTERVAL_NANOS / 2)).isEqualTo(3 * INTERVAL_NANOS / 2);
        assertThat(computeIntervalAfter(2 * INTERVAL_NANOS)).isEqualTo(3 * INTERVAL_NANOS);
    }

    @Test
    void intervalGrowsWhileTheRelayExceedsItsRateAndThenReturns() {
        long secondNanos = Duration.ofSeconds(1).toNanos();
        IntStream.range(0, 1500).forEach(_ -> pacer.onDeliveryBegun(START_NANOS));
        rate.updateStretch(START_NANOS + secondNanos);
        assertThat(computeIntervalAfter(0)).isEqualTo(3 * INTERVAL_NANOS / 2);

        rate.updateStretch(START_NANOS + 2 * secondNanos);
        assertThat(computeIntervalAfter(0)).isEqualTo(INTERVAL_NANOS);
    }

    @Test
    void positionIsDueAfterPositionIntervalWithoutDelivery() {
        long dueNanos = START_NANOS + DeliveryOptions.DEFAULT.positionInterval().toNanos();
        assertThat(pacer.isPositionDue(dueNanos - 1)).isFalse();
        assertThat(pacer.isPositionDue(dueNanos)).isTrue();
        pacer.onDeliveryBegun(dueNanos);
        assertThat(pacer.isPositionDue(dueNanos)).isFalse();
    }

    @Test
    void oneSlowDeliveryDoesNotLengthenTheInterval() {
        assertThat(acknowledgeDelivery(0)).isEqualTo(INTERVAL_NANOS);
        assertThat(acknowledgeDelivery(INTERVAL_NANOS / 2)).isEqualTo(INTERVAL_NANOS);
        assertThat(acknowledgeDelivery(0)).isEqualTo(INTERVAL_NANOS);
    }

    /** Returns the interval after two deliveries of {@code durationNanos}. */
    private long computeIntervalAfter(long durationNanos) {
        long _ = acknowledgeDelivery(durationNanos);
        return acknowledgeDelivery(durationNanos);
    }

    private long acknowledgeDelivery(long durationNanos) {
        pacer.onDeliveryBegun(START_NANOS);
        pacer.onDeliveryAcknowledged(START_NANOS + durationNanos);
        return durationNanos + pacer.getPollDelayNanos(START_NANOS + durationNanos);
    }
}
