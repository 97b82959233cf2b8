package dev.slicerelay.source;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.postgresql.util.PSQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a long read once DDL has waited too long for its table locks, because every writer of the table queues behind
 * that DDL. The watchdog is one statement that loops in the server, so it also acts for a paused or unreachable client.
 */
public final class LockWatchdog {
    public static final Duration DEFAULT_WAIT_LIMIT = Duration.ofMillis(250);

    private static final Logger LOG = LoggerFactory.getLogger(LockWatchdog.class);
    private static final String WATCH_LOCKS = Sql.getResource(LockWatchdog.class, "watch-locks.sql");
    private static final int ADVISORY_LOCK_CLASS = 0x736c7277;
    private static final String PREEMPTED_STATE = "40001";
    private static final int RESULT_TIMEOUT_SECONDS = 2;

    private final int readerId = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    /** The cause of the preemption, or nothing if the read has ended otherwise. */
    private final CompletableFuture<Optional<PSQLException>> result = new CompletableFuture<>();

    private LockWatchdog() {}

    /** A read that holds table locks. */
    @FunctionalInterface
    public interface Read<T> {
        T runRead(LockWatchdog watchdog) throws SQLException;
    }

    /** The watchdog has ended the read's sessions. The read may be retried. */
    public static final class PreemptedException extends SQLException {
        private PreemptedException(PSQLException cause) {
            super(requireNonNull(cause.getServerErrorMessage()).getMessage(), PREEMPTED_STATE, cause);
        }
    }

    /** Runs {@code read} and closes {@code connection}, which has autocommit off and no open transaction. */
    public static <T> T runWatched(Source source, Connection connection, Duration waitLimit, Read<T> read)
            throws SQLException {
        LockWatchdog watchdog = new LockWatchdog();
        try (connection) {
            watchdog.addSession(connection);
            Connection watcher = source.openConnection();
            Thread.ofPlatform().name("lock-watchdog").daemon().start(() -> watchdog.watchLocks(watcher, waitLimit));
            return read.runRead(watchdog);
        } catch (SQLException | RuntimeException e) {
            Optional<PSQLException> cause = watchdog.result
                    .completeOnTimeout(Optional.empty(), RESULT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
            if (cause.isPresent()) {
                PreemptedException preempted = new PreemptedException(cause.get());
                preempted.addSuppressed(e);
                throw preempted;
            }
            throw e;
        }
    }

    /** Makes another connection part of the read until it is closed. It has autocommit off and no open transaction. */
    public void addSession(Connection connection) throws SQLException {
        Sql.executeUpdate(connection, "SELECT pg_advisory_lock_shared(?, ?)", ADVISORY_LOCK_CLASS, readerId);
        connection.rollback();
    }

    private void watchLocks(Connection watcher, Duration waitLimit) {
        try (watcher) {
            watcher.setNetworkTimeout(Runnable::run, 0);
            Sql.executeScript(
                    watcher,
                    String.format(Locale.ROOT, WATCH_LOCKS, ADVISORY_LOCK_CLASS, readerId, waitLimit.toMillis()));
        } catch (SQLException e) {
            if (e instanceof PSQLException error && PREEMPTED_STATE.equals(e.getSQLState())) {
                result.complete(Optional.of(error));
            } else if (!Source.isConnectionFailure(e)) {
                LOG.warn("Cannot release table locks to waiting DDL: {}", e.getMessage());
            }
        }
        result.complete(Optional.empty());
    }
}
