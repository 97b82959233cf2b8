package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.OfficeReport;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditorTest {
    @ParameterizedTest
    @CsvSource({
        "100, true, 4, 1",
        "300000, true, 0, 10",
        "300000, true, 4, 160",
        "3000000, true, 4, 180",
        "13000000, true, 0, 180",
        "300000, false, 0, 300",
        "3000000, false, 4, 3000",
        "6000000, false, 0, 3000",
        "100000000, false, 0, 20000"
    })
    void requestedAuditsBackOffToAtMostThreeMinutes(
            long rowCount, boolean requested, int backoffCount, long expectedSeconds) {
        OfficeReport report = new OfficeReport(Position.NONE, rowCount, 0, 0, 0, List.of(), requested, "");

        assertThat(Duration.ofNanos(Auditor.computeIntervalNanos(Duration.ofSeconds(30), report, backoffCount)))
                .hasSeconds(expectedSeconds);
    }
}
