package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AuditThrottleTest {
    @Test
    void scansNoRowUntilTheContentionEnds() {
        AtomicInteger checkCount = new AtomicInteger();
        AuditThrottle throttle = new AuditThrottle(() -> checkCount.incrementAndGet() <= 3);

        while (checkCount.get() == 0) {
            throttle.recordRow();
        }

        assertThat(checkCount).hasValue(4);
    }
}
