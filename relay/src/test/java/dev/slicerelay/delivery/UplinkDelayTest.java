package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UplinkDelayTest {
    private static final long MILLIS = 1_000_000;

    private final UplinkDelay delay = new UplinkDelay();

    @Test
    void lastingDelayWithoutTransfersCountsAsBase() {
        IntStream.range(0, 100).forEach(_ -> delay.recordIdleDelay(40 * MILLIS));

        assertThat(measureDelay(55 * MILLIS)).isEqualTo(new UplinkDelay.Estimate(41 * MILLIS, 15 * MILLIS));
        assertThat(measureDelay(10 * MILLIS)).isEqualTo(new UplinkDelay.Estimate(11 * MILLIS, 0));
    }

    @Test
    void queueOfARelayThatStartedJustBeforeCountsAsDelay() {
        IntStream.range(0, 200).forEach(sample -> delay.recordIdleDelay(sample < 150 ? 0 : 100 * MILLIS));

        assertThat(measureDelay(100 * MILLIS)).isEqualTo(new UplinkDelay.Estimate(MILLIS, 100 * MILLIS));
    }

    private UplinkDelay.Estimate measureDelay(long delayNanos) {
        for (int probe = 0; probe < 4; probe++) {
            assertThat(delay.tryAddPing(probe, MILLIS, 0)).isTrue();
            delay.recordAnswer(probe, delayNanos, 0);
        }
        return delay.estimateDelay(0).orElseThrow();
    }
}
