package dev.slicerelay.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackoffTest {
    @ParameterizedTest
    @CsvSource({"0, 100", "3, 800", "1000000, 4000"})
    void spreadsDelaysOverUpperHalfOfInterval(int failureCount, int maxDelayMillis) {
        assertThat(IntStream.generate(() ->
                                Backoff.computeJitteredDelay(100, 4_000, failureCount, ThreadLocalRandom.current()))
                        .limit(1_500)
                        .distinct())
                .hasSizeGreaterThan(40)
                .allMatch(delayMillis -> delayMillis >= maxDelayMillis / 2 && delayMillis <= maxDelayMillis);
    }
}
