package dev.slicerelay.writes;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.source.StatementPipeline;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes settled receipts and expired decisions, and stores the watermarks of {@link LostKeys}. Every relay does so. */
final class WriteMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(WriteMaintenance.class);
    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final int PERIODS_PER_SETTLEMENT = 10;
    private static final int PERIODS_PER_EXPIRY = 120;

    /** A copy or a recent backup of an office's file finds its receipts with its next delivery, before it sends the writes again. */
    static final int KEPT_RECEIPT_COUNT = 64;

    private static final int EXPIRY_ROW_COUNT = 10_000;

    /** Covers a step of the source's clock between a write's position and its decision. */
    private static final Duration EXPIRY_MARGIN = Duration.ofDays(1);

    private final Source source;
    private final SourceRules.Cache cache;
    private final BooleanSupplier hasReceipts;

    /** What each device has reported last. */
    private final Map<Device, Settlement> reportedSettlements = new ConcurrentHashMap<>();

    private final Map<Device, Settlement> dueSettlements = new ConcurrentHashMap<>();
    private boolean hasExpiredRows;

    WriteMaintenance(Source source, SourceRules.Cache cache, BooleanSupplier hasReceipts) {
        this.source = source;
        this.cache = cache;
        this.hasReceipts = hasReceipts;
    }

    /** Thread-safe. */
    void settleReceipts(Device device, Settlement settlement) {
        if (settlement.number() <= 0) {
            return;
        }
        // Each batch repeats the number with a later horizon, which needs no further DELETE.
        Settlement previous = reportedSettlements.put(device, settlement);
        if (previous == null
                || previous.number() != settlement.number()
                || previous.position().epoch() != settlement.position().epoch()) {
            dueSettlements.put(device, settlement);
        }
    }

    /** Runs until the thread is interrupted. */
    void runMaintenance() {
        try {
            for (long period = 0; ; period++) {
                if (hasReceipts.getAsBoolean()) {
                    runPeriod(period);
                }
                Thread.sleep(PERIOD);
            }
        } catch (InterruptedException _) {
            LOG.debug("The maintenance of office writes has stopped");
        }
    }

    private void runPeriod(long period) {
        try {
            SourceRules rules = cache.getRulesForMaintenance();
            try (Connection connection = source.getConnection()) {
                requireCurrent(connection, rules);
                deleteSettledReceipts(connection, rules, period);
                if (hasExpiredRows || period % PERIODS_PER_EXPIRY == 0) {
                    hasExpiredRows = deleteExpiredRows(connection) == EXPIRY_ROW_COUNT;
                }
                LostKeys.recordWatermarks(connection, rules);
            }
        } catch (SQLException | ConfigurationException e) {
            // The feed reports an unreachable source and rules that do not fit.
            LOG.debug("Cannot maintain the tables of office writes", e);
        } catch (RuntimeException e) {
            LOG.info("Cannot maintain the state of office writes, will retry: {}", e.toString());
        }
    }

    private void requireCurrent(Connection connection, SourceRules rules) throws SQLException {
        try (StatementPipeline pipeline = new StatementPipeline(connection)) {
            rules.addCheck(pipeline);
            var _ = pipeline.readRows(_ -> true);
        } catch (SQLException e) {
            cache.discardRules(rules);
            throw e;
        }
    }

    /** Each device has its turn in one of several periods, so that the deletes reach relays and offices evenly. */
    private void deleteSettledReceipts(Connection connection, SourceRules rules, long period) throws SQLException {
        List<Device> devices = new ArrayList<>();
        List<Settlement> settlements = new ArrayList<>();
        dueSettlements.forEach((device, settlement) -> {
            if (!rules.history().containsPosition(settlement.position())) {
                // The office will take these writes for lost, unless the restored source still has their receipts.
                dueSettlements.remove(device, settlement);
            } else if (Math.floorMod(device.hashCode() - period, PERIODS_PER_SETTLEMENT) == 0) {
                devices.add(device);
                settlements.add(settlement);
            }
        });
        if (!devices.isEmpty()) {
            Sql.executeUpdate(
                    connection,
                    WriteLog.getSql("delete-settled-receipts.sql"),
                    devices.stream().map(Device::officeId).toArray(String[]::new),
                    devices.stream().map(Device::name).toArray(String[]::new),
                    settlements.stream().mapToLong(Settlement::number).toArray(),
                    KEPT_RECEIPT_COUNT);
        }
        for (int index = 0; index < devices.size(); index++) {
            dueSettlements.remove(devices.get(index), settlements.get(index));
        }
    }

    static long deleteExpiredRows(Connection connection) throws SQLException {
        return Sql.queryLong(
                connection,
                WriteLog.getSql("delete-expired-rows.sql"),
                WriteTransaction.RETENTION.plus(EXPIRY_MARGIN).toString(),
                EXPIRY_ROW_COUNT);
    }
}
