package dev.slicerelay.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RateWindowTest {
    private final RateWindow window = new RateWindow();

    @Test
    void spreadsABurstOverThreeSeconds() {
        assertThat(LongStream.range(0, 9).map(second -> recordCount(second < 4 ? 100 : 1000, second)))
                .containsExactly(0L, 0L, 0L, 0L, 300L, 300L, 300L, 0L, 0L);
    }

    @Test
    void coversAGapBetweenReadings() {
        recordCount(0, 0);

        assertThat(recordCount(1000, 10)).isEqualTo(100);
    }

    private long recordCount(long count, long second) {
        return window.recordCount(count, TimeUnit.SECONDS.toNanos(second));
    }
}
