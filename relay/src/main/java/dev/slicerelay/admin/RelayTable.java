package dev.slicerelay.admin;

import dev.slicerelay.model.Warning;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One relay's row of {@code relay_state}, and when it is due to be written. Not thread-safe. */
final class RelayTable {
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final DeliveryStatistics statistics;
    private final RateWindow changeRate = new RateWindow();
    private final RateWindow deliveryRate = new RateWindow();
    private @Nullable StoredRelay storedRelay;

    /** When the relay last was not ready, or had no connection to the source. */
    private long unavailableNanos;

    private record StoredRelay(RelayReport report, long nanos) {}

    RelayTable(DeliveryStatistics statistics) {
        this.statistics = statistics;
    }

    boolean isStored() {
        return storedRelay != null;
    }

    void markUnstored() {
        storedRelay = null;
    }

    void storeRelayIfDue(
            StateStore store,
            RelayOperations.RelayState state,
            List<Warning> warnings,
            long lagMillis,
            long awaitedHorizon,
            boolean running)
            throws SQLException, IOException {
        long nanos = System.nanoTime();
        long changesPerSecond = changeRate.recordCount(state.changeCount(), nanos);
        long rowsPerSecond = deliveryRate.recordCount(statistics.getRowCount(), nanos);
        if (storedRelay == null || !state.ready()) {
            unavailableNanos = nanos;
        }
        boolean recentlyReady = state.ready() && nanos - unavailableNanos < OfficeWaiter.CONNECTION_TIMEOUT.toNanos();
        RelayReport report = new RelayReport(state, lagMillis, 0, 0, warnings, recentlyReady);
        if (storedRelay != null && running) {
            RelayOperations.RelayState storedState = storedRelay.report().state();
            long elapsedNanos = nanos - storedRelay.nanos();
            report = new RelayReport(state, lagMillis, changesPerSecond, rowsPerSecond, warnings, recentlyReady);
            boolean reachedHorizon = storedState.position().horizon() < awaitedHorizon
                    && awaitedHorizon <= state.position().horizon();
            long intervalNanos = report.equals(storedRelay.report()) ? IDLE_INTERVAL_NANOS : PROGRESS_INTERVAL_NANOS;
            if (state.ready() == storedState.ready() && !reachedHorizon && elapsedNanos < intervalNanos) {
                return;
            }
        }
        store.storeRelay(report, running);
        storedRelay = new StoredRelay(report, nanos);
    }
}
