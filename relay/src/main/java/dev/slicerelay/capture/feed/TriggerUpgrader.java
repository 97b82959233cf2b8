package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.catalog.TableFingerprint;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.trigger.Triggers;
import dev.slicerelay.source.Source;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Replaces the triggers that capture every change but do not suit their table: those that leave the text of a new column to the writer's
 * settings, statement triggers on a table with inheritance children, and those of another kind than the rules name. It has its own
 * thread, because it waits for the table's writers. Until it succeeds, the feed rereads the rows whose records are in doubt.
 */
final class TriggerUpgrader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TriggerUpgrader.class);
    private static final long PERIOD_MILLIS = 500;

    private final Source source;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("trigger-upgrade").daemon().factory());
    private volatile List<Long> tableIds = List.of();
    private final AtomicBoolean needsCheck = new AtomicBoolean();

    /** Owned by the executor's thread. */
    private String lastFailure = "";

    TriggerUpgrader(Source source) {
        this.source = source;
    }

    void start() {
        var _ = executor.scheduleWithFixedDelay(this::upgradeTriggers, 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** States the catalog state that the feed has reached. */
    void setState(CatalogState state) {
        tableIds = state.tables().stream().map(TableFingerprint::id).toList();
        requestCheck();
    }

    /** States that the catalog has changed, even if the rules no longer fit it. */
    void requestCheck() {
        needsCheck.set(true);
    }

    private void upgradeTriggers() {
        if (!needsCheck.getAndSet(false)) {
            return;
        }
        long[] ids = tableIds.stream().mapToLong(Long::longValue).toArray();
        try (Connection connection = source.getConnection()) {
            new Triggers(connection, Horizons.COMMAND_RETRY_LIMIT)
                    .createTriggers(Triggers.findUncapturedTables(connection, ids, true));
        } catch (SQLException e) {
            requestCheck();
            boolean isRepeated = lastFailure.equals(e.getMessage());
            lastFailure = String.valueOf(e.getMessage());
            LOG.atLevel(isRepeated || executor.isShutdown() || Source.isConnectionFailure(e) ? Level.DEBUG : Level.INFO)
                    .log("Replacing a capture trigger failed and will be retried: {}", e.getMessage());
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
