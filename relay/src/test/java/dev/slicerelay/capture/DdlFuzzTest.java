package dev.slicerelay.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs random DDL and writes, and compares a feed's sink with the source at each horizon.
 *
 * <p>The properties {@code ddlFuzz.firstSeed} and {@code ddlFuzz.seeds} choose the seeds, and {@code ddlFuzz.crashes} adds
 * crashes of the source. With two of three seeds, the feed is suspended between horizons, so that each batch spans several
 * statements. With the third it runs concurrently with them. Even seeds use statement triggers.
 */
class DdlFuzzTest {
    private static final Logger LOG = LoggerFactory.getLogger(DdlFuzzTest.class);
    private static final String SETTINGS = "SET lock_timeout = '20ms'; SET plan_cache_mode = force_generic_plan;"
            + " SET IntervalStyle = iso_8601; SET bytea_output = escape; SET TimeZone = ";
    private static final String COUNT_LOCKS =
            "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE datname = current_database() AND ";

    private static PostgresServer server;

    @BeforeAll
    static void startServer(@TempDir Path directory) {
        server = PostgresServer.start();
        server.createTablespace("other", directory);
    }

    @AfterAll
    static void closeServer() {
        server.close();
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("ddlFuzz.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Integer.getInteger("ddlFuzz.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void sinkEqualsSourceAtEachHorizon(long seed) throws SQLException {
        runWorkload(seed, false);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void sinkEqualsSourceThroughMigrations(long seed) throws SQLException {
        runWorkload(seed, true);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rulesKeepTheirMeaningThroughMigrations(long seed) throws SQLException {
        Database database = server.createDatabase("rules_" + seed);
        new RulesMigrationTrial(database, seed).runMigrations();
        server.getDatabase("postgres").execute("DROP DATABASE rules_" + seed + " (FORCE)");
    }

    private static void runWorkload(long seed, boolean hasMigrations) throws SQLException {
        DdlWorkload workload = new DdlWorkload(seed, Boolean.getBoolean("ddlFuzz.crashes"), hasMigrations);
        String name = (hasMigrations ? "migration_" : "seed_") + seed;
        Database database = server.createDatabase(name);
        database.execute(workload.generateSchema());
        TestFeed.installRules(database, seed % 2 == 0 ? TestFeed.formatStatementRules("t") : TestFeed.formatRules("t"));
        List<String> executedSteps = new ArrayList<>();
        try (Trial trial = new Trial(database, seed % 3 == 2)) {
            for (String step : workload.generateSteps()) {
                executedSteps.add(step);
                if (!trial.runStep(step)) {
                    executedSteps.removeLast();
                }
            }
            assertThat(trial.comparisonCount).isPositive();
            LOG.info("Seed {}: {} steps, {} comparisons", seed, executedSteps.size(), trial.comparisonCount);
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + " failed after: " + String.join(" | ", executedSteps), e);
        }
        server.getDatabase("postgres").execute("DROP DATABASE " + name + " (FORCE)");
    }

    private static final class Trial implements AutoCloseable {
        private final Database database;
        private final boolean isConcurrent;
        private final TestFeed feed;
        private CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        private Connection main;
        private Connection writer;
        private int comparisonCount;

        Trial(Database database, boolean isConcurrent) throws SQLException {
            this.database = database;
            this.isConcurrent = isConcurrent;
            feed = TestFeed.start(database);
            main = openConnection("UTC");
            writer = openConnection("'Asia/Kolkata'");
            suspendFeed();
        }

        private Connection openConnection(String timeZone) throws SQLException {
            Connection connection = database.connect();
            Sql.executeScript(connection, SETTINGS + timeZone);
            return connection;
        }

        /** Returns whether the step succeeded. */
        boolean runStep(String step) throws SQLException {
            switch (step) {
                case DdlWorkload.HORIZON -> compareSink();
                case DdlWorkload.CRASH -> {
                    server.crash();
                    server.restart();
                    main = openConnection("UTC");
                    writer = openConnection("'Asia/Kolkata'");
                }
                default -> {
                    return step.startsWith(DdlWorkload.WRITER)
                            ? tryStatement(writer, step.substring(DdlWorkload.WRITER.length()))
                            : tryStatement(main, step);
                }
            }
            return true;
        }

        /** Within a transaction, a failure rolls back only {@code sql}. */
        private static boolean tryStatement(Connection connection, String sql) throws SQLException {
            boolean isInTransaction = isInTransaction(connection);
            if (isInTransaction) {
                Sql.executeScript(connection, "SAVEPOINT step");
            }
            try {
                Sql.executeScript(connection, sql);
                return true;
            } catch (SQLException e) {
                assertThat(e.getMessage()).as("the error of %s", sql).doesNotContain("slicerelay.");
                Sql.executeScript(connection, isInTransaction ? "ROLLBACK TO step" : "SELECT");
                return false;
            }
        }

        private static boolean isInTransaction(Connection connection) throws SQLException {
            return connection.unwrap(BaseConnection.class).getTransactionState() != TransactionState.IDLE;
        }

        private void compareSink() {
            // No horizon exists while a captured table is unlogged.
            if (database.queryLong("SELECT count(*) FROM pg_class WHERE relpersistence = 'u'") > 0) {
                return;
            }
            long startNanos = System.nanoTime();
            resumed.complete(true);
            TestFeed.waitUntil(() -> {
                for (Connection connection : List.of(writer, main)) {
                    if (isInTransaction(connection) && database.queryLong(COUNT_LOCKS + "NOT granted") > 0) {
                        Sql.executeScript(connection, "COMMIT");
                    }
                }
                return feed.sink.isCurrentAsOf(startNanos)
                        && feed.findPendingDefinition().isEmpty();
            });
            if (database.queryLong(COUNT_LOCKS + "mode = 'AccessExclusiveLock' AND application_name <> 'slicerelay'")
                    == 0) {
                feed.assertExact();
                comparisonCount++;
            }
            assertThat(feed.sink.drainCopies()).doesNotContain("rebuild");
            suspendFeed();
        }

        private void suspendFeed() {
            if (!isConcurrent) {
                resumed = feed.suspendFeed();
            }
        }

        @Override
        public void close() throws SQLException {
            resumed.complete(true);
            try (feed;
                    Connection _ = main) {
                writer.close();
            }
        }
    }
}
