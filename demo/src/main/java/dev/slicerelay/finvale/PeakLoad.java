package dev.slicerelay.finvale;

import dev.slicerelay.finvale.Transaction.Commit;
import dev.slicerelay.testkit.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The open-loop load. Each transaction is due at a time that depends only on the rate; when the source is slow, due
 * transactions queue and none is omitted.
 */
public final class PeakLoad implements AutoCloseable {
    private static final long LONG_TRANSACTION_INTERVAL_NANOS = 1_000_000_000;

    private final Database source;
    private final TransactionMix mix;
    private final Settings settings;
    private final Transaction.Runner runner;
    private final Consumer<Commit> listener;
    private final ExecutorService executor =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final List<CompletableFuture<Void>> clients = new ArrayList<>();
    private final AtomicLong plannedRowCount = new AtomicLong();
    private final AtomicLong longTransactionCount = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private volatile boolean stopped;

    /** The offered row changes per second, the largest transaction in rows, and the number of connections. */
    public record Settings(int changeRate, int maximumRowCount, int clientCount) {}

    /** Starts the load. {@code listener} is called from several threads. */
    public PeakLoad(Database source, TransactionMix mix, Settings settings, Consumer<Commit> listener) {
        this(source, mix, settings, Transaction::executeOn, listener);
    }

    public PeakLoad(
            Database source,
            TransactionMix mix,
            Settings settings,
            Transaction.Runner runner,
            Consumer<Commit> listener) {
        this.runner = runner;
        this.source = source;
        this.mix = mix;
        this.settings = settings;
        this.listener = listener;
        for (int index = 0; index < settings.clientCount(); index++) {
            clients.add(CompletableFuture.runAsync(this::runClient, executor));
        }
    }

    /** Waits for the open transactions to commit, and throws if any transaction has failed. */
    @Override
    public void close() {
        stopped = true;
        executor.close();
        clients.forEach(CompletableFuture::join);
    }

    /** Opens a connection with the session settings of a load client. */
    public static Connection openClient(Database source) throws SQLException {
        Connection connection = source.connect();
        try (Statement statement = connection.createStatement()) {
            // Index scans lock rows in key order, so that two updates of the same rows cannot deadlock.
            statement.execute("SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off;"
                    + " SET plan_cache_mode = force_generic_plan; SET synchronous_commit = on");
        }
        return connection;
    }

    private void runClient() {
        try (Connection connection = openClient(source)) {
            while (!stopped) {
                Transaction transaction = mix.drawTransaction(settings.maximumRowCount());
                long dueNanos =
                        (long) (plannedRowCount.getAndAdd(transaction.rowCount()) * 1e9 / settings.changeRate());
                TimeUnit.NANOSECONDS.sleep(startNanos + dueNanos - System.nanoTime());
                long interval = dueNanos / LONG_TRANSACTION_INTERVAL_NANOS;
                boolean staysOpen = transaction.name().equals("place_order")
                        && longTransactionCount.getAndAccumulate(interval, Math::max) < interval;
                listener.accept(
                        staysOpen
                                ? executeWithDelay(connection, transaction, Duration.ofSeconds(1 + interval % 4))
                                : runner.runTransaction(transaction, connection));
                mix.recordCommit(transaction);
            }
        } catch (SQLException | InterruptedException e) {
            throw new IllegalStateException("a client of the peak load failed", e);
        }
    }

    private Commit executeWithDelay(Connection connection, Transaction transaction, Duration delay)
            throws SQLException, InterruptedException {
        connection.setAutoCommit(false);
        Commit open = runner.runTransaction(transaction, connection);
        Thread.sleep(delay);
        connection.commit();
        connection.setAutoCommit(true);
        return new Commit(
                open.transactionId(),
                Transaction.readClockMicros(),
                open.rowCount(),
                open.offices(),
                open.touchedLists());
    }
}
