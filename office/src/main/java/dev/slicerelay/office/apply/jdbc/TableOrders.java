package dev.slicerelay.office.apply.jdbc;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions.ForeignKeys;
import dev.slicerelay.office.apply.dialect.Transactions.Workload;
import dev.slicerelay.office.apply.merge.PageMerger;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sqlite.PageAccess;
import dev.slicerelay.office.apply.sqlite.schema.RowidRepair;
import dev.slicerelay.office.apply.sqlite.schema.TableOrder;
import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.protocol.Message;
import java.io.File;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each table of a SQLite office in the {@link TableOrder} that suits it. Not thread-safe. */
final class TableOrders {
    private static final Logger LOG = LoggerFactory.getLogger(TableOrders.class);

    /** Varied by half either way, so that the offices which one move has enlarged do not convert their tables together. */
    private static final Duration CHECK_INTERVAL = Duration.ofMinutes(15);

    /** A later check is skipped if the machine has had contention within this time, since a conversion stops the office's deliveries. */
    private static final Duration QUIET_INTERVAL = Duration.ofMinutes(1);

    private final Dialect dialect;
    private final PageMerger merger;
    private final MachineQueue queue = MachineQueue.forCurrentUser();
    private final TableOrder order;
    private final long minRowCount;
    private final boolean allowsMerges;
    private final SqlConsumer<SqlAction> guard;
    private final SqlAction pollWrites;
    private final Map<Long, String> declineReasons = new HashMap<>();
    private long checkedCatalogVersion = -1;
    private long nextCheckNanos = System.nanoTime();
    private boolean isFirstCheck = true;

    /**
     * Creates an instance for the write connection {@code dialect}.
     *
     * @param guard runs an action whose failure makes the connection unusable
     * @param pollWrites looks for other connections' writes and for damage, before and after each change of order
     */
    TableOrders(
            Dialect dialect,
            PageMerger merger,
            SizeThresholds thresholds,
            SqlConsumer<SqlAction> guard,
            SqlAction pollWrites) {
        this.merger = merger;
        this.guard = guard;
        this.pollWrites = pollWrites;
        this.dialect = dialect;
        minRowCount = thresholds.minArrivalOrderRowCount();
        allowsMerges = thresholds.minMergedRowCount() != OfficeDatabases.NO_PAGE_MERGE;
        order = new TableOrder(dialect);
    }

    /** Returns the ids of the tables that a delivery of about {@code rowCount} rows should create in arrival order. */
    Set<Long> findScatteredTables(Schema stored, Schema delivered, Iterable<Message.Chunk> chunks, long rowCount) {
        Set<Long> storedIds = stored.tables().stream().map(Table::id).collect(Collectors.toSet());
        return rowCount < minRowCount || delivered.tables().stream().allMatch(table -> storedIds.contains(table.id()))
                ? Set.of()
                : TableOrder.findScatteredTables(
                        delivered, chunks, table -> !storedIds.contains(table.id()), minRowCount);
    }

    /**
     * Makes each change of order that is due. It follows a commit, so it does not throw.
     *
     * @param rowCount the size of the slice
     * @param isAudited whether a comparison has a snapshot, beside which no table can be converted
     */
    void reviseOrders(Schema schema, long rowCount, boolean isAudited) {
        try {
            repairRowids(schema);
            if (allowsMerges && rowCount >= minRowCount && !isAudited && System.nanoTime() - nextCheckNanos >= 0) {
                boolean isPostponed = !isFirstCheck && queue.wasContendedWithin(QUIET_INTERVAL.toMillis());
                isFirstCheck = false;
                long intervalNanos = CHECK_INTERVAL.toNanos();
                nextCheckNanos = System.nanoTime()
                        + intervalNanos / 2
                        + ThreadLocalRandom.current().nextLong(intervalNanos);
                if (!isPostponed) {
                    convertScatteredTables(schema);
                }
            }
        } catch (SQLException e) {
            reportFailure(e);
        }
    }

    private void reportFailure(SQLException error) {
        LOG.warn("Cannot change the storage order of a table, will retry: {}", dialect.describeError(error));
    }

    /** Finds the tables that arrival order would suit, as in a file of an earlier release or after they have grown. */
    private void convertScatteredTables(Schema schema) throws SQLException {
        PageAccess access = requireNonNull(PageAccess.findAccess(dialect));
        for (Table table : schema.tables()) {
            if (access.findUnsupportedReason() != null || !merger.isConnectionUsable()) {
                return;
            }
            long rowCount = order.countScatteredRows(table, minRowCount);
            if (rowCount > 0) {
                queue.runInTurn(
                        () -> false,
                        () -> convertTable(table, rowCount, access.getPath().toFile()));
            }
        }
    }

    private void convertTable(Table table, long rowCount, File file) {
        long startNanos = System.nanoTime();
        try {
            // The sorted rows and the new pages exist beside the old ones.
            Optional<String> reason = file.getUsableSpace() / 3 < file.length()
                    ? Optional.of("the disk has less free space than three times the size of the database")
                    : merger.convertTable(table, rowCount, pollWrites);
            if (reason.isPresent()) {
                if (!reason.get().equals(declineReasons.put(table.id(), reason.get()))) {
                    LOG.info("Table {} stays in key order for now: {}", table.getDisplayName(), reason.get());
                }
                return;
            }
            dialect.getWriteMonitor().recordSchemaCommit();
            pollWrites.run();
            LOG.info(
                    "Rewrote the {} rows of table {} in arrival order in {} ms",
                    rowCount,
                    table.getDisplayName(),
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        } catch (SQLException e) {
            reportFailure(e);
        }
    }

    /** Commits each {@link RowidRepair} that a change of the catalog has made necessary. */
    void repairRowids(Schema schema) throws SQLException {
        if (dialect.getTransactions().hasConcurrentWriters()) {
            return;
        }
        long version = dialect.readCatalogVersion();
        if (version != checkedCatalogVersion && RowidRepair.mayBeNeeded(dialect)) {
            LocalCatalog catalog = dialect.readCatalog();
            for (Table table : schema.tables()) {
                if (new RowidRepair(dialect, table).planRepair(catalog).isPresent()) {
                    guard.accept(() -> repairRowids(table));
                }
            }
        }
        checkedCatalogVersion = version;
    }

    private void repairRowids(Table table) throws SQLException {
        try {
            dialect.getTransactions().beginTransaction(ForeignKeys.SUSPENDED, Workload.OTHER);
            pollWrites.run();
            Optional<RowidRepair.Plan> plan = new RowidRepair(dialect, table).planRepair(dialect.readCatalog());
            if (plan.isPresent()) {
                plan.get().action().run();
                dialect.getTransactions().commitTransaction();
                dialect.getWriteMonitor().recordSchemaCommit();
                pollWrites.run();
                LOG.info(
                        "A local object uses the rowid of table {}: {}",
                        table.getDisplayName(),
                        plan.get().outcome());
            }
        } catch (SQLException e) {
            if (dialect.classifyError(e) == Dialect.ErrorClass.TRANSIENT) {
                throw e;
            }
            LOG.warn(
                    "A local object reads table {} by rowid, which is not its key and cannot be changed: {}. Make it use the key.",
                    table.getDisplayName(),
                    dialect.describeError(e));
        } finally {
            dialect.getTransactions().rollbackTransaction();
        }
    }
}
