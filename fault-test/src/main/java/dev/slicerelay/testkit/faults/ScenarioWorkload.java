package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.faults.FaultScenario.ScenarioTransaction;
import dev.slicerelay.testkit.history.CommitRecorder;
import dev.slicerelay.testkit.localdata.StockSource;
import dev.slicerelay.testkit.tills.TillTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The writers of a scenario: its transactions, its steps and the load table, each on their own threads. */
final class ScenarioWorkload implements AutoCloseable {
    private static final int SCENARIO_WRITER_COUNT = 6;
    private static final int LOAD_WRITER_COUNT = 4;
    private static final int EXTRA_WRITER_RATE = 10;
    private static final int REASSIGNMENT_RATE = 4;
    private static final int STOCK_RATE = 4;
    private static final double ROLLBACK_PROBABILITY = 0.03;
    /** The number of transactions per second, of each kind, that stay open while later ones commit. */
    private static final double LATE_COMMIT_RATE = 0.4;

    private static final int MAX_COMMIT_DELAY_MILLIS = 2_000;
    private static final int MIN_FAILURES_OF_BROKEN_TRANSACTION = 10;

    private final WorkloadOptions options;
    private final AddedTables addedTables;
    private final FaultScenario scenario;
    private final Database source;
    private final RunReport report;
    private final CommitRecorder recorder;
    private final LoadTable loadTable;
    private final StepRunner stepRunner;
    private final Map<String, String> lastErrors = new ConcurrentHashMap<>();
    private final BackgroundTasks tasks;

    /** Prepares the source. Nothing is written until {@link #startWriters}. */
    ScenarioWorkload(WorkloadOptions options, AddedTables addedTables, LocalCluster cluster, RunReport report) {
        this.options = options;
        this.addedTables = addedTables;
        this.report = report;
        scenario = FaultScenario.load(options.scenarioDirectory);
        source = cluster.getSource();
        recorder = new CommitRecorder(scenario.manifest().offices());
        loadTable = new LoadTable(options.loadRowCount);
        tasks = new BackgroundTasks(report);
        stepRunner = new StepRunner(scenario, cluster, recorder, addedTables, report);
        report.logEvent("scenario " + options.scenarioDirectory + ", seed " + options.seed);
        stepRunner.prepareSource(loadTable);
    }

    List<String> getOfficeIds() {
        return scenario.manifest().offices();
    }

    void startWriters() {
        SplittableRandom seeds = new SplittableRandom(options.seed);
        List<ScenarioTransaction> weighted = scenario.manifest().transactions().stream()
                .flatMap(transaction -> Collections.nCopies(Math.max(1, transaction.weight()), transaction).stream())
                .toList();
        for (int index = 0; index < SCENARIO_WRITER_COUNT; index++) {
            TransactionWriter writer = new TransactionWriter(seeds.split(), options.rate, SCENARIO_WRITER_COUNT);
            tasks.startTask(() -> writer.repeatAction(
                    source, tasks, connection -> writer.runScenarioTransaction(connection, weighted)));
        }
        for (int index = 0; index < LOAD_WRITER_COUNT; index++) {
            TransactionWriter writer = new TransactionWriter(seeds.split(), options.loadRate, LOAD_WRITER_COUNT);
            tasks.startTask(() -> writer.repeatAction(source, tasks, writer::runLoadTransaction));
        }
        if (addedTables.hasTills) {
            TransactionWriter writer = new TransactionWriter(seeds.split(), REASSIGNMENT_RATE, 1);
            tasks.startTask(() -> writer.repeatAction(
                    source, tasks, connection -> TillTables.commitRandomChange(connection, writer.random)));
        }
        if (addedTables.hasEdges) {
            TransactionWriter writer = new TransactionWriter(seeds.split(), 1, 1);
            tasks.startTask(() -> writer.repeatAction(source, tasks, RegionCanaries::updateRows));
        }
        if (options.stepSeconds > 0) {
            tasks.startPeriodicTask(Duration.ofSeconds(options.stepSeconds), stepRunner::applyNextStep);
        }
    }

    /** Starts the writer of the stock tables. The offices must have their local constraints, which later versions would violate. */
    void startStockWriter() {
        StockSource stock = new StockSource(getOfficeIds());
        TransactionWriter writer = new TransactionWriter(new SplittableRandom(options.seed), STOCK_RATE, 1);
        tasks.startTask(() -> writer.repeatAction(source, tasks, connection -> {
            stock.writeNextVersion(connection, true);
            writer.endTransaction(connection, "stock", Connection::commit);
        }));
    }

    /** Commits and records {@code sql}. After a lost connection, it may commit twice. */
    void commitSql(String name, String sql) {
        stepRunner.retryTransaction(name, connection -> {
            Queries.execute(connection, sql);
            recorder.commitTransaction(connection, name);
        });
    }

    /** Starts a slow writer of the load table at another server, which runs until the result is closed. */
    BackgroundTasks startExtraWriter(Database database, SplittableRandom random) {
        TransactionWriter writer = new TransactionWriter(random, EXTRA_WRITER_RATE, 1);
        BackgroundTasks writerTasks = new BackgroundTasks(report);
        writerTasks.startTask(() -> writer.repeatAction(database, writerTasks, writer::runLoadTransaction));
        return writerTasks;
    }

    /** Runs the two actions between two steps, so that the promoted server lacks no step. */
    void switchSource(Runnable promoteStandby, Runnable moveWriters) {
        stepRunner.runBetweenSteps(() -> {
            promoteStandby.run();
            recorder.switchSource(moveWriters);
        });
    }

    /** Returns true once the minimum duration since {@code startTime} has passed and every step has run. */
    boolean isComplete(Instant startTime) {
        return Instant.now().isAfter(startTime.plusSeconds(options.seconds))
                && (options.stepSeconds == 0 || stepRunner.hasRunEveryStep());
    }

    /** Stops the writers, and reports the transactions that only ever failed. */
    @Override
    public void close() {
        tasks.close();
        lastErrors.forEach((name, error) -> {
            report.logEvent("last error of '" + name + "': " + error);
            if (report.getCount("committed: " + name) == 0
                    && report.getCount("rejected: " + name) >= MIN_FAILURES_OF_BROKEN_TRANSACTION) {
                report.addFailure("Transaction '" + name + "' never committed: " + error);
            }
        });
    }

    private final class TransactionWriter {
        private final SplittableRandom random;
        private final int totalRate;
        private final long meanIntervalNanos;

        TransactionWriter(SplittableRandom random, int totalRate, int writerCount) {
            this.random = random;
            this.totalRate = totalRate;
            meanIntervalNanos = TimeUnit.SECONDS.toNanos(writerCount) / totalRate;
        }

        void repeatAction(Database database, BackgroundTasks owner, Queries.ConnectionAction action) {
            while (owner.sleepUnlessClosed(Duration.ofMillis(100))) {
                try (Connection connection = database.connect()) {
                    Queries.execute(
                            connection, "SET deadlock_timeout = '50ms'; SET lock_timeout = '300ms'; SET jit = off");
                    connection.setAutoCommit(false);
                    long dueNanos;
                    do {
                        dueNanos = System.nanoTime() + random.nextLong(2 * meanIntervalNanos);
                        action.run(connection);
                    } while (owner.sleepUnlessClosed(Duration.ofNanos(dueNanos - System.nanoTime())));
                } catch (SQLException e) {
                    if (!Queries.isTransient(e)) {
                        throw new IllegalStateException("A source write failed: " + e.getMessage(), e);
                    }
                    report.addCount("transactions ended by a deadlock, a lock timeout or a source crash", 1);
                }
            }
        }

        void runLoadTransaction(Connection connection) throws SQLException {
            long digestDelta = loadTable.updateRandomRows(connection, random);
            endTransaction(connection, "load", _ -> CommitRecorder.commitLoadTransaction(connection, digestDelta));
        }

        void runScenarioTransaction(Connection connection, List<ScenarioTransaction> transactions) throws SQLException {
            ScenarioTransaction transaction = transactions.get(random.nextInt(transactions.size()));
            try {
                Queries.execute(
                        connection,
                        transaction.sql() + "\n; SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL lock_timeout = 0");
            } catch (SQLException e) {
                String error = String.valueOf(e.getMessage());
                // Random transactions may violate the scenario's constraints, but a capture trigger must never fail.
                if (Queries.isTransient(e) || error.contains("slicerelay")) {
                    throw e;
                }
                lastErrors.put(transaction.name(), error);
                report.addCount("rejected: " + transaction.name(), 1);
                connection.rollback();
                return;
            }
            endTransaction(
                    connection, transaction.name(), _ -> recorder.commitTransaction(connection, transaction.name()));
        }

        private void endTransaction(Connection connection, String name, Queries.ConnectionAction commit)
                throws SQLException {
            if (random.nextDouble() < LATE_COMMIT_RATE / totalRate) {
                Polling.sleep(Duration.ofMillis(random.nextInt(MAX_COMMIT_DELAY_MILLIS)));
            }
            if (random.nextDouble() < ROLLBACK_PROBABILITY) {
                connection.rollback();
            } else {
                commit.run(connection);
                report.addCount("committed: " + name, 1);
            }
        }
    }
}
