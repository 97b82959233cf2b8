package dev.slicerelay.console;

import dev.slicerelay.admin.EdgeStatus;
import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.admin.RelayStatus;
import dev.slicerelay.security.TokenSummary;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the fleet's status periodically, so that the load on the source does not depend on the number of requests. */
final class FleetMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FleetMonitor.class);
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(30);
    private static final Duration MAX_AGE = Duration.ofSeconds(10);

    /** The pause after a reading is at least this multiple of its duration, which bounds the load from a large fleet. */
    private static final int IDLE_FACTOR = 4;

    private static final Duration PLOTTED_PERIOD = Duration.ofMinutes(15);

    private final Source source;
    private final AtomicReference<TokenSummary> tokenCache = new AtomicReference<>(TokenSummary.NONE);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("fleet-monitor").daemon().factory());

    // Owned by the timer's thread.
    private final RowCountPeaks peaks = new RowCountPeaks(System.nanoTime());

    // Guarded by this.
    private final Deque<Sample> samples = new ArrayDeque<>();
    private @Nullable FleetSnapshot fleet;
    private long expiryNanos;

    /** One point of the plots. The lags are those of the running offices. */
    record Sample(
            long timeMillis,
            long medianLagMillis,
            long worstLagMillis,
            long changesPerSecond,
            long deliveredRowsPerSecond) {
        static Sample of(FleetStatus fleet) {
            long[] lags = fleet.offices().stream()
                    .filter(OfficeStatus::running)
                    .mapToLong(OfficeStatus::lagMillis)
                    .sorted()
                    .toArray();
            return new Sample(
                    System.currentTimeMillis(),
                    lags.length == 0 ? 0 : lags[lags.length / 2],
                    lags.length == 0 ? 0 : lags[lags.length - 1],
                    fleet.relays().stream()
                            .mapToLong(RelayStatus::changesPerSecond)
                            .max()
                            .orElse(0),
                    fleet.relays().stream()
                                    .mapToLong(RelayStatus::deliveredRowsPerSecond)
                                    .sum()
                            + fleet.edges().stream()
                                    .mapToLong(EdgeStatus::deliveredRowsPerSecond)
                                    .sum());
        }
    }

    FleetMonitor(Source source) {
        this.source = source;
    }

    void start() {
        timer.execute(this::readFleet);
    }

    /** Returns the latest status, or nothing if the source has not answered recently. */
    synchronized Optional<FleetSnapshot> findFleet() {
        return Optional.ofNullable(fleet).filter(_ -> System.nanoTime() - expiryNanos < 0);
    }

    synchronized List<Sample> listSamples() {
        return List.copyOf(samples);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void readFleet() {
        long startNanos = System.nanoTime();
        long idleNanos = INTERVAL.toNanos();
        try {
            FleetStatus status = FleetStatus.read(source, tokenCache);
            FleetSnapshot snapshot =
                    FleetSnapshot.fromStatus(status, peaks.findCollapsedKeys(status.offices(), startNanos));
            idleNanos = Math.clamp(IDLE_FACTOR * (System.nanoTime() - startNanos), idleNanos, MAX_INTERVAL.toNanos());
            recordFleet(snapshot, Sample.of(status), Math.max(MAX_AGE.toNanos(), 2 * idleNanos));
        } catch (SQLException | RuntimeException e) {
            // The change feed logs an unusable source, and findFleet reports it to the console and the metrics.
            LOG.debug("Cannot read the fleet's status", e);
        }
        // After close, the rejection only ends this task.
        var _ = timer.schedule(this::readFleet, idleNanos, TimeUnit.NANOSECONDS);
    }

    private synchronized void recordFleet(FleetSnapshot latest, Sample sample, long lifetimeNanos) {
        fleet = latest;
        expiryNanos = System.nanoTime() + lifetimeNanos;
        samples.add(sample);
        while (Math.abs(sample.timeMillis - samples.getFirst().timeMillis) > PLOTTED_PERIOD.toMillis()) {
            samples.removeFirst();
        }
    }
}
