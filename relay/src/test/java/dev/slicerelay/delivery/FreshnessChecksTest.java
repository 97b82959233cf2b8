package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.Message.FreshnessCheck;
import org.junit.jupiter.api.Test;

class FreshnessChecksTest {
    private final FreshnessChecks checks = new FreshnessChecks();

    @Test
    void requiresTheHeadOfTheFirstLaterConfirmation() {
        checks.addCheck(new FreshnessCheck(1), 100);
        checks.recordConfirmation(99, 7);
        assertThat(checks.pollSatisfiedCheck(7)).isNull();

        checks.recordConfirmation(101, 8);
        checks.recordConfirmation(102, 9);
        assertThat(checks.pollSatisfiedCheck(7)).isNull();
        assertThat(checks.pollSatisfiedCheck(8)).isEqualTo(new FreshnessCheck(1));
    }

    @Test
    void keepsTheOldestAndLatestCheckOfALaggingOffice() {
        for (int index = 1; index <= 5; index++) {
            checks.addCheck(new FreshnessCheck(index), index);
            checks.recordConfirmation(index, index);
        }

        assertThat(checks.pollSatisfiedCheck(4)).isEqualTo(new FreshnessCheck(1));
        assertThat(checks.pollSatisfiedCheck(5)).isEqualTo(new FreshnessCheck(5));
    }
}
