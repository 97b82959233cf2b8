package dev.slicerelay.office;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetrySchedulerTest {
    private final RetryScheduler scheduler = new RetryScheduler(() -> false, 0);

    @Test
    void shortPassesKeepTheirInterval() {
        scheduler.runStep(5_000, 1);

        assertThat(scheduler.isStepDue(5_100, true)).isFalse();
        assertThat(scheduler.isStepDue(9_999, true)).isFalse();
        assertThat(scheduler.isStepDue(10_000, true)).isTrue();
    }

    @Test
    void passThatOutlastsItsIntervalLeavesTimeForDeliveries() {
        scheduler.runStep(5_000, 1);

        assertThat(scheduler.isStepDue(20_000, true)).isFalse();
        assertThat(scheduler.isStepDue(22_999, true)).isFalse();
        assertThat(scheduler.isStepDue(23_000, true)).isTrue();
    }

    @Test
    void requestedPassIsDueAtOnce() {
        scheduler.runStep(5_000, 1);
        scheduler.requestPass(20_000);

        assertThat(scheduler.isStepDue(20_000, true)).isTrue();
    }
}
