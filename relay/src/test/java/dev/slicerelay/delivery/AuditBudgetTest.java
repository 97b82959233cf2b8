package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.OfficeReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A fleet of 500 large offices, each of which writes local columns and so requests an audit every three minutes. */
class AuditBudgetTest {
    private static final int OFFICE_COUNT = 500;
    private static final long OFFICE_ROW_COUNT = 2_500_000;

    private long second;
    private final AuditBudget budget = new AuditBudget(() -> TimeUnit.SECONDS.toNanos(second));

    @ParameterizedTest
    @CsvSource({"500, 6000000", "6700, 300000"})
    void routineAuditsReachEveryOfficeWithinAnHourAndAreSpreadEvenly(int officeCount, long rowCount) {
        long[] nowNanos = {0};
        AuditBudget routine = new AuditBudget(() -> nowNanos[0]);
        routine.setStoredRowCount(400_000_000);
        OfficeReport report = new OfficeReport(Position.NONE, rowCount, 0, 0, 0, List.of(), false, "");
        long intervalNanos = Auditor.computeIntervalNanos(Duration.ofSeconds(30), report, 0);
        Deque<AuditBudget.OfficeHistory> offices = IntStream.range(0, officeCount)
                .mapToObj(office -> routine.getHistory("office " + office))
                .collect(Collectors.toCollection(ArrayDeque::new));
        int[] countsByMinute = new int[180];
        for (;
                nowNanos[0] < Duration.ofHours(3).toNanos();
                nowNanos[0] += Duration.ofMillis(20).toNanos()) {
            long elapsedNanos = nowNanos[0] - offices.getFirst().getLastAuditNanos();
            assertThat(elapsedNanos).isLessThan(Duration.ofHours(1).toNanos());
            if (elapsedNanos >= offices.getFirst().getDueNanos(intervalNanos)
                    && routine.tryReserveRoutine(intervalNanos, rowCount, true)) {
                offices.getFirst().recordAudit(nowNanos[0]);
                offices.add(offices.removeFirst());
                countsByMinute[(int) TimeUnit.NANOSECONDS.toMinutes(nowNanos[0])]++;
            }
        }
        assertThat(Arrays.stream(countsByMinute).max().orElseThrow())
                .isLessThan((int) (2L * officeCount / TimeUnit.NANOSECONDS.toMinutes(intervalNanos)));
    }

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
