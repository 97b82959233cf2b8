package dev.slicerelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RestartLimitTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final RestartLimit limit = new RestartLimit(nowNanos::get);

    @Test
    void burstOfChangesIsOverdueOnlyIfItLasts() {
        assertThat(LongStream.range(0, 100).anyMatch(limit::recordStart)).isFalse();
        nowNanos.set(Duration.ofSeconds(20).toNanos());
        assertThat(limit.recordStart(100)).isTrue();
        limit.resetCount();
        assertThat(limit.recordStart(101)).isFalse();
    }

    @Test
    void retriesOfOneDefinitionAreNeverOverdue() {
        for (int retry = 0; retry < 100; retry++) {
            nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
            assertThat(limit.recordStart(7)).isFalse();
        }
    }
}
