package dev.slicerelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FeedFailureReporterTest {
    private static final String SERIALIZATION_FAILURE = "40001";
    private static final String CONNECTION_FAILURE = "08006";

    private final List<String> blockedReasons = new ArrayList<>();
    private long nowSeconds;
    private final FeedFailureReporter reporter =
            new FeedFailureReporter(blockedReasons::add, _ -> {}, () -> TimeUnit.SECONDS.toNanos(nowSeconds));

    @Test
    void reportsLostRacesWithAlternatingMessages() {
        for (; nowSeconds <= 30; nowSeconds++) {
            reportFailure("conflict " + nowSeconds % 2, SERIALIZATION_FAILURE, 7);
        }
        assertThat(blockedReasons).containsExactly("conflict 0");
    }

    @Test
    void restartsTimeoutAfterProgressOrAnotherFailure() {
        reportFailure("conflict", SERIALIZATION_FAILURE, 7);
        nowSeconds += 60;
        reportFailure("conflict", SERIALIZATION_FAILURE, 8);
        reporter.reportSuccess(8);
        nowSeconds += 60;
        reportFailure("conflict", SERIALIZATION_FAILURE, 8);
        reportFailure("connection refused", CONNECTION_FAILURE, 8);
        nowSeconds += 60;
        reportFailure("conflict", SERIALIZATION_FAILURE, 8);
        assertThat(blockedReasons).isEmpty();
    }

    private void reportFailure(String message, String sqlState, long horizon) {
        var _ = reporter.reportFailure(new SQLException(message, sqlState), horizon);
    }
}
