package dev.slicerelay.finvale;

import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import java.util.concurrent.Semaphore;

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
 *
 * <p>One thread draws and dispatches all transactions, because clients that shared the mix would queue for its monitor. As in
 * an application's connection pool, a transaction gets the most recently used idle connection.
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
    private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();
    private final Semaphore idleConnectionCount = new Semaphore(0);
    private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    private final Thread dispatcher;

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
        dispatcher = Thread.ofPlatform().name("load-dispatcher").daemon().start(this::runDispatcher);
    }

    /** Waits for the open transactions to commit, and throws if any transaction has failed. */
    @Override
    public void close() {
        dispatcher.interrupt();
        try {
            dispatcher.join();
            executor.close();
            for (Connection connection : idleConnections) {
                connection.close();
            }
        } catch (SQLException | InterruptedException e) {
            failure.compareAndSet(null, e);
        }
        if (failure.get() != null) {
            throw new IllegalStateException("the peak load failed", failure.get());
        }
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

    private void runDispatcher() {
        try {
            for (int index = 0; index < settings.clientCount(); index++) {
                releaseConnection(openClient(source));
            }
            dispatchTransactions();
        } catch (InterruptedException _) {
            // The load is closed.
        } catch (SQLException | RuntimeException e) {
            failure.compareAndSet(null, e);
        }
    }

    private void dispatchTransactions() throws InterruptedException {
        long startNanos = System.nanoTime();
        long plannedRowCount = 0;
        long lastLongInterval = 0;
        while (failure.get() == null) {
            Transaction transaction = mix.drawTransaction(settings.maximumRowCount());
            long dueNanos = (long) (plannedRowCount * 1e9 / settings.changeRate());
            plannedRowCount += transaction.rowCount();
            long interval = dueNanos / LONG_TRANSACTION_INTERVAL_NANOS;
            boolean staysOpen = transaction.name().equals("place_order") && lastLongInterval < interval;
            lastLongInterval = staysOpen ? interval : lastLongInterval;
            Duration commitDelay = Duration.ofSeconds(staysOpen ? 1 + interval % 4 : 0);
            TimeUnit.NANOSECONDS.sleep(startNanos + dueNanos - System.nanoTime());
            idleConnectionCount.acquire();
            executor.execute(() -> runTransaction(transaction, commitDelay));
        }
    }

    private void runTransaction(Transaction transaction, Duration commitDelay) {
        Connection connection = idleConnections.pop();
        try {
            listener.accept(
                    commitDelay.isZero()
                            ? runner.runTransaction(transaction, connection)
                            : executeWithDelay(connection, transaction, commitDelay));
            mix.recordCommit(transaction);
        } catch (SQLException | InterruptedException | RuntimeException e) {
            failure.compareAndSet(null, e);
        } finally {
            releaseConnection(connection);
        }
    }

    private void releaseConnection(Connection connection) {
        idleConnections.push(connection);
        idleConnectionCount.release();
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
