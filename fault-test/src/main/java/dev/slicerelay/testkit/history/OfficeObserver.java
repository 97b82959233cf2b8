package dev.slicerelay.testkit.history;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.oracle.OfficeStateReader;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads an office database again and again, as an application would, and appends each new state to a log file.
 *
 * <p>A state is its {@link TrackedRows} lines, then {@code state DIGEST LOAD_DIGEST TIME}. The line {@code restored}
 * marks that the test itself put an older database back.
 */
public final class OfficeObserver implements AutoCloseable {
    static final String STATE = "state ";
    static final String RESTORED = "restored";

    private final Database database;
    private final Predicate<String> isSkippedTable;
    private final Path logFile;
    private final TrackedRows trackedRows = new TrackedRows();
    private final CompletableFuture<Void> loop;
    private final Lock lock = new ReentrantLock(true);
    private final AtomicLong stateCount = new AtomicLong();
    private volatile boolean closed;
    private @Nullable OfficeStateReader reader;
    private String previousDigests = "";

    /** Starts to observe {@code database}, with a random pause of up to {@code maxInterval} between reads. */
    public OfficeObserver(Database database, Path logFile, Duration maxInterval) {
        this(database, _ -> false, logFile, maxInterval);
    }

    /** As above, but does not read the tables whose names match {@code isSkippedTable}. */
    public OfficeObserver(Database database, Predicate<String> isSkippedTable, Path logFile, Duration maxInterval) {
        this.isSkippedTable = isSkippedTable;
        this.database = database;
        this.logFile = logFile;
        // Ends a partial line that a killed observer may have left.
        FileTrees.appendLine(logFile, "");
        loop = CompletableFuture.runAsync(
                () -> {
                    while (!closed) {
                        observeState();
                        Polling.sleep(
                                Duration.ofNanos(ThreadLocalRandom.current().nextLong(maxInterval.toNanos())));
                    }
                    observeState();
                    closeReader();
                },
                Thread.ofPlatform().daemon().name("observer")::start);
    }

    public long getStateCount() {
        return stateCount.get();
    }

    /** Runs {@code restoreFiles} with no connection open. The next state may be older than the previous one. */
    public void restoreDatabase(Runnable restoreFiles) {
        lock.lock();
        try {
            closeReader();
            restoreFiles.run();
            FileTrees.appendLine(logFile, RESTORED);
            previousDigests = "";
        } finally {
            lock.unlock();
        }
    }

    private void observeState() {
        lock.lock();
        try {
            if (reader == null) {
                reader = new OfficeStateReader(database, isSkippedTable);
            }
            List<String> rows = new ArrayList<>();
            List<String> loadRows = new ArrayList<>();
            reader.readRows()
                    .forEach(row -> (row.startsWith(CommitRecorder.LOAD_TABLE + " ") ? loadRows : rows).add(row));
            String digests = TrackedRows.computeDigest(rows) + " " + TrackedRows.computeDigest(loadRows);
            if (!digests.equals(previousDigests)) {
                FileTrees.appendLine(
                        logFile, trackedRows.replaceRows(new HashSet<>(rows)) + STATE + digests + " " + Instant.now());
                previousDigests = digests;
                stateCount.incrementAndGet();
            }
        } catch (SQLException e) {
            // Reads fail while the office's server is down or a migration holds its locks.
            FileTrees.appendLine(
                    logFile,
                    "error " + Instant.now() + " "
                            + String.valueOf(e.getMessage()).replace('\n', ' '));
            closeReader();
        } finally {
            lock.unlock();
        }
    }

    private void closeReader() {
        try (OfficeStateReader _ = reader) {
            reader = null;
        } catch (SQLException e) {
            throw new IllegalStateException("Cannot close " + database.getTarget(), e);
        }
    }

    /** Records the final state and stops. */
    @Override
    public void close() {
        closed = true;
        loop.join();
    }
}
