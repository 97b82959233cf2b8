package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the rates of several relays against a model queue, whose delay they learn one round late. */
class UplinkRateTest {
    private static final double ROUND_SECONDS = UplinkRate.ROUND_NANOS / 1e9;

    /** The sockets' buffers block the transfers once the queue is this long. */
    private static final double WINDOW_SECONDS = 2;

    private final Queue<Double> unreportedDelays = new ArrayDeque<>(List.of(0.0));
    private double queuedBytes;

    private record Outcome(double utilization, double maxDelaySeconds) {}

    @ParameterizedTest
    @CsvSource({"1, 125e6, 0.2", "3, 125e6, 0.2", "5, 125e6, 0.2", "3, 1250e6, 0.2", "3, 12.5e6, 0.3", "1, 1.25e6, 0.5"
    })
    void fillsTheUplinkWithAShortQueue(int relayCount, double capacity, double maxDelaySeconds) {
        List<UplinkRate> rates = createRates(relayCount);
        runRounds(rates, capacity, 100);

        Outcome outcome = runRounds(rates, capacity, 200);

        assertThat(outcome.utilization()).isGreaterThan(0.95);
        assertThat(outcome.maxDelaySeconds()).isLessThan(maxDelaySeconds);
    }

    @Test
    void followsAFallAndARiseOfTheCapacity() {
        List<UplinkRate> rates = createRates(3);
        runRounds(rates, 125e6, 100);

        runRounds(rates, 25e6, 200);
        assertThat(runRounds(rates, 25e6, 100).maxDelaySeconds()).isLessThan(0.3);

        runRounds(rates, 125e6, 20);
        assertThat(runRounds(rates, 125e6, 100).utilization()).isGreaterThan(0.9);
    }

    @Test
    void keepsPartOfASustainedRateDuringASecondOfWrongMeasurements() {
        List<UplinkRate> rates = createRates(1);
        runRounds(rates, 125e6, 100);
        UplinkRate rate = rates.getFirst();

        for (int round = 0; round < 10; round++) {
            rate.endRound(OptionalDouble.of(2), rate.getBytesPerSecond(), true);
        }

        assertThat(rate.getBytesPerSecond()).isBetween(125e6 / 10, 125e6 / 4);
    }

    @Test
    void limitsNothingWithoutMeasurements() {
        UplinkRate rate = new UplinkRate();
        rate.endRound(OptionalDouble.of(0.5), 1e6, false);
        assertThat(rate.getBytesPerSecond()).isLessThan(1e8);

        for (int round = 0; round < 30; round++) {
            rate.endRound(OptionalDouble.empty(), rate.getBytesPerSecond(), true);
        }

        assertThat(rate.getBytesPerSecond()).isGreaterThan(1e9);
    }

    private static List<UplinkRate> createRates(int count) {
        return Stream.generate(UplinkRate::new).limit(count).toList();
    }

    private Outcome runRounds(List<UplinkRate> rates, double capacity, int roundCount) {
        double transmittedBytes = 0;
        double maxDelaySeconds = 0;
        for (int round = 0; round < roundCount; round++) {
            double offeredBytes =
                    rates.stream().mapToDouble(UplinkRate::getBytesPerSecond).sum() * ROUND_SECONDS;
            double sentFraction = Math.min(1, (capacity * WINDOW_SECONDS - queuedBytes) / offeredBytes);
            queuedBytes += sentFraction * offeredBytes;
            double byteCount = Math.min(queuedBytes, capacity * ROUND_SECONDS);
            queuedBytes -= byteCount;
            transmittedBytes += byteCount;
            maxDelaySeconds = Math.max(maxDelaySeconds, queuedBytes / capacity);
            unreportedDelays.add(queuedBytes / capacity);
            OptionalDouble delay = OptionalDouble.of(unreportedDelays.remove());
            rates.forEach(rate -> rate.endRound(delay, sentFraction * rate.getBytesPerSecond(), sentFraction == 1));
        }
        return new Outcome(transmittedBytes / (capacity * ROUND_SECONDS * roundCount), maxDelaySeconds);
    }
}
