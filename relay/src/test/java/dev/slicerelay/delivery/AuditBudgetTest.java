package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A fleet of 500 large offices, each of which writes local columns and so requests an audit every three minutes. */
class AuditBudgetTest {
    private static final int OFFICE_COUNT = 500;
    private static final long OFFICE_ROW_COUNT = 2_500_000;

    private long second;
    private final AuditBudget budget = new AuditBudget(() -> TimeUnit.SECONDS.toNanos(second));

    @Test
    void auditsEveryOfficeWithinElevenMinutesAndAFirstRequestAtOnce() {
        budget.setStoredRowCount(150_000_000);
        long[] lastAuditSeconds = new long[OFFICE_COUNT];
        for (; second < 3600; second++) {
            for (int office = 0; office < OFFICE_COUNT; office++) {
                if (second - lastAuditSeconds[office] >= 180
                        && budget.tryReserveRequested("office " + office, true, OFFICE_ROW_COUNT)) {
                    lastAuditSeconds[office] = second;
                }
            }
            assertThat(second - Arrays.stream(lastAuditSeconds).min().orElseThrow())
                    .isLessThan(660);
        }

        assertThat(budget.tryReserveRequested("edited", false, OFFICE_ROW_COUNT))
                .isTrue();
        assertThat(budget.tryReserveRequested("edited next", false, OFFICE_ROW_COUNT))
                .isFalse();
    }
}
