package dev.slicerelay.capture.feed;

import dev.slicerelay.source.CaptureConnections;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides ranges of type {@code R} among several connections to the source, each with its own thread. */
final class ParallelRead<R> {
    private static final Logger LOG = LoggerFactory.getLogger(ParallelRead.class);
    private static final int MAX_CONNECTION_COUNT =
            Math.min(16, Runtime.getRuntime().availableProcessors());

    private final Source source;
    private final Queue<R> ranges;
    private final RangeReader<R> reader;

    @FunctionalInterface
    interface RangeReader<R> {
        void readRange(Connection connection, R range) throws SQLException;
    }

    /** Begins the transaction of an additional connection. */
    @FunctionalInterface
    interface TransactionStarter {
        void startTransaction(Connection connection) throws SQLException;
    }

    ParallelRead(Source source, List<R> ranges, RangeReader<R> reader) {
        this.source = source;
        this.ranges = new ConcurrentLinkedQueue<>(ranges);
        this.reader = reader;
    }

    /** Reads every range, on {@code connection} and others up to {@code connectionCount}. No read continues after the return. */
    void readRanges(Connection connection, long connectionCount, TransactionStarter starter) throws SQLException {
        try (ExecutorService executor = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("copy-", 1).factory())) {
            List<Future<?>> workers = new ArrayList<>();
            for (long index = 1; index < Math.min(connectionCount, MAX_CONNECTION_COUNT); index++) {
                workers.add(executor.submit(() -> {
                    runWorker(starter);
                    return true;
                }));
            }
            drainRanges(connection);
            for (Future<?> worker : workers) {
                worker.get();
            }
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case SQLException cause -> throw new SQLException(cause.getMessage(), cause.getSQLState(), e);
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e.getMessage(), e);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("a parallel read of the source was interrupted", e);
        }
    }

    /** A worker that gets no connection or no lock leaves its share to the others. */
    private void runWorker(TransactionStarter starter) throws SQLException {
        boolean started = false;
        try (Connection connection = CaptureConnections.openSnapshotConnection(source)) {
            starter.startTransaction(connection);
            started = true;
            drainRanges(connection);
        } catch (SQLException e) {
            if (started) {
                throw e;
            }
            LOG.info("Copying with one connection fewer: {}", e.getMessage());
        }
    }

    private void drainRanges(Connection connection) throws SQLException {
        try {
            Sql.executeScript(connection, Sql.getResource(ParallelRead.class, "copy-settings.sql"));
            for (R range = ranges.poll(); range != null; range = ranges.poll()) {
                reader.readRange(connection, range);
            }
        } finally {
            // After a failure, this stops the other threads.
            ranges.clear();
        }
    }
}
