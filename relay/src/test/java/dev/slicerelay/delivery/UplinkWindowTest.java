package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the windows of several relays against a model uplink, whose delay they learn one round late. */
class UplinkWindowTest {
    private static final int IN_FLIGHT_BYTES = 384 << 10;
    private static final long ROUND_NANOS = 50_000_000;
    private static final int MAX_TRANSFER_COUNT = 500;

    private double baseSeconds = 0.04;
    private double linkBytesPerSecond = 100e6;
    private double foreignDelaySeconds;
    private double previousDelaySeconds;
    private long nowNanos;

    private record Outcome(double utilization, double maxDelaySeconds) {}

    @ParameterizedTest
    @CsvSource({"1, 125e6, 0.2", "3, 125e6, 0.2", "5, 125e6, 0.2", "3, 1250e6, 0.2", "3, 12.5e6, 0.3", "1, 1.25e6, 0.5"
    })
    void fillsTheUplinkWithAShortQueue(int relayCount, double capacity, double maxDelaySeconds) {
        List<UplinkWindow> windows = createWindows(relayCount);
        runRounds(windows, capacity, 200);

        Outcome outcome = runRounds(windows, capacity, 400);

        assertThat(outcome.utilization()).isGreaterThan(0.95);
        assertThat(outcome.maxDelaySeconds()).isLessThan(maxDelaySeconds);
    }

    @Test
    void wastesNothingInTheFirstCongestion() {
        Outcome outcome = runRounds(createWindows(3), 125e6, 100);

        assertThat(outcome.utilization()).isGreaterThan(0.98);
        assertThat(outcome.maxDelaySeconds()).isLessThan(0.3);
    }

    @Test
    void followsAFallAndARiseOfTheCapacity() {
        List<UplinkWindow> windows = createWindows(3);
        runRounds(windows, 125e6, 200);

        runRounds(windows, 25e6, 40);
        assertThat(runRounds(windows, 25e6, 200).maxDelaySeconds()).isLessThan(0.3);

        runRounds(windows, 125e6, 20);
        assertThat(runRounds(windows, 125e6, 200).utilization()).isGreaterThan(0.9);
    }

    @Test
    void keepsAFastNetworkFullWhileBusyProcessorsDelayEveryPing() {
        baseSeconds = 0.0005;
        linkBytesPerSecond = 15e6;
        foreignDelaySeconds = 0.3;

        assertThat(runRounds(createWindows(1), 300e6, 100).utilization()).isGreaterThan(0.95);
    }

    @Test
    void recoversAloneAlthoughItsBaseRoundTripIsOutdated() {
        baseSeconds = 0.001;
        foreignDelaySeconds = 0.04;
        linkBytesPerSecond = 5.5e6;
        List<UplinkWindow> windows = createWindows(1);
        collapseWindow(windows.getFirst());

        runRounds(windows, 125e6, 20);

        assertThat(runRounds(windows, 125e6, 100).utilization()).isGreaterThan(0.85);
    }

    @Test
    void keepsTheRateThatTheUplinkHasCarriedThroughRepeatedPauses() {
        List<UplinkWindow> windows = createWindows(1);
        runRounds(windows, 125e6, 100);

        for (int pause = 0; pause < 20; pause++, nowNanos += 10 * ROUND_NANOS) {
            UplinkWindow window = windows.getFirst();
            window.adaptSize(new UplinkDelay.Estimate(40_000_000, 300_000_000), window.getTransferCount(), 0, nowNanos);
        }

        assertThat(runRounds(windows, 125e6, 1).utilization()).isGreaterThan(0.95);
    }

    @Test
    void forgetsThatRateOnAMuchSlowerUplink() {
        List<UplinkWindow> windows = createWindows(3);
        runRounds(windows, 125e6, 200);

        runRounds(windows, 2.5e6, 300);

        assertThat(windows).allMatch(window -> window.getTransferCount() == 1);
    }

    /** A pause of the relay delays its pings and stops its transfers. */
    private void collapseWindow(UplinkWindow window) {
        nowNanos += 10 * ROUND_NANOS;
        window.adaptSize(
                new UplinkDelay.Estimate((long) (baseSeconds * 1e9), 900_000_000),
                window.getTransferCount(),
                0,
                nowNanos);
        assertThat(window.getTransferCount()).isLessThan(4);
    }

    @Test
    void keepsItsSizeThroughAPauseAtTheStartOfAMove() {
        UplinkWindow window = new UplinkWindow(IN_FLIGHT_BYTES, 0);
        window.restart(0);

        window.adaptSize(new UplinkDelay.Estimate(500_000, 100_000_000), 12, 0, 2 * ROUND_NANOS);

        assertThat(window.getTransferCount()).isEqualTo(12);
    }

    @Test
    void admitsAllSlowLinksWithinSeconds() {
        linkBytesPerSecond = 1.25e6;
        List<UplinkWindow> windows = createWindows(1);

        runRounds(windows, 1250e6, 40);

        assertThat(windows.getFirst().getTransferCount()).isGreaterThan(150);
    }

    private static List<UplinkWindow> createWindows(int count) {
        return Stream.generate(() -> new UplinkWindow(IN_FLIGHT_BYTES, 0))
                .limit(count)
                .toList();
    }

    private static int countTransfers(UplinkWindow window) {
        return Math.min(MAX_TRANSFER_COUNT, window.getTransferCount());
    }

    private Outcome runRounds(List<UplinkWindow> windows, double capacity, int roundCount) {
        double utilization = 0;
        double maxDelaySeconds = 0;
        for (int round = 0; round < roundCount; round++, nowNanos += ROUND_NANOS) {
            int totalCount =
                    windows.stream().mapToInt(UplinkWindowTest::countTransfers).sum();
            double offeredRate = totalCount * Math.min(linkBytesPerSecond, IN_FLIGHT_BYTES / baseSeconds);
            double rate = Math.min(capacity, offeredRate);
            UplinkDelay.Estimate estimate = new UplinkDelay.Estimate(
                    (long) (baseSeconds * 1e9), (long) ((previousDelaySeconds + foreignDelaySeconds) * 1e9));
            for (UplinkWindow window : windows) {
                int count = countTransfers(window);
                window.adaptSize(estimate, count, rate * count / totalCount, nowNanos);
            }
            previousDelaySeconds =
                    offeredRate > capacity ? (double) totalCount * IN_FLIGHT_BYTES / capacity - baseSeconds : 0;
            maxDelaySeconds = Math.max(maxDelaySeconds, previousDelaySeconds);
            utilization += rate / capacity / roundCount;
        }
        return new Outcome(utilization, maxDelaySeconds);
    }
}
