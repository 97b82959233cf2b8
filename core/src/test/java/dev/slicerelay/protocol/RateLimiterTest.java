package dev.slicerelay.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RateLimiterTest {
    @ParameterizedTest
    @CsvSource({"2Mbit,250000", "512kbit,64000", "1.5 mbit/s,187500", "1Gbit,125000000"})
    void parsesRate(String text, long expectedBytesPerSecond) {
        assertThat(RateLimiter.parseRate(text)).isEqualTo(expectedBytesPerSecond);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "2", "2MB", "0Mbit", "-1Mbit", "1kbit", "1e3kbit"})
    void refusesInvalidRate(String text) {
        assertThatThrownBy(() -> RateLimiter.parseRate(text))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("'" + text + "'");
    }

    @Test
    void idleTimeAllowsOnlyOneBurst() {
        RateLimiter limiter = new RateLimiter(250_000, 0);
        long startNanos = Duration.ofHours(1).toNanos();
        long nowNanos = startNanos;
        for (int remainingBytes = 1_000_000; remainingBytes > 0; ) {
            int byteCount = limiter.limitReadSize(remainingBytes);
            nowNanos += limiter.recordRead(byteCount, nowNanos);
            remainingBytes -= byteCount;
        }

        assertThat(Duration.ofNanos(nowNanos - startNanos)).hasMillis(3_900);
    }
}
