package dev.slicerelay.capture.trigger;

import dev.slicerelay.source.Retries;
import dev.slicerelay.source.RetryLimit;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The creation or removal of one table's trigger, repeated until it gets the table's lock. Not thread-safe.
 *
 * <p>New writers queue behind a waiting lock request, so an attempt has a short timeout. It succeeds if the transactions
 * that hold the table end within that timeout. After a failure, the change observes how long those transactions last. If
 * they keep overlapping, only a timeout of their own duration can succeed, and later attempts use that. One long
 * transaction raises no timeout: the next attempt follows its end.
 */
final class TriggerChange {
    private static final Logger LOG = LoggerFactory.getLogger(TriggerChange.class);
    private static final String READ_LOCK_HOLDERS = Sql.getResource(TriggerChange.class, "read-lock-holders.sql");
    private static final String READ_WRITER_TIMEOUT = Sql.getResource(TriggerChange.class, "read-writer-timeout.sql");
    private static final long INITIAL_LOCK_TIMEOUT_MILLIS = 250;
    private static final long MAX_LOCK_TIMEOUT_MILLIS = 3_000;
    private static final long ESCALATION_DELAY_MILLIS = 10_000;
    private static final long MAX_BACKOFF_MILLIS = 1_500;
    private static final long POLL_INTERVAL_MILLIS = 25;
    private static final long LOG_INTERVAL_MILLIS = 5_000;

    private final Connection connection;
    private final Operation operation;
    private final String tableName;
    private final long startNanos = System.nanoTime();

    /** The transactions that held the table at {@link #observedMillis} and still do. */
    private final Set<LockHolder> observedHolders = new HashSet<>();

    private long observedMillis;
    private long loggedMillis;

    enum Operation {
        CREATE("create-trigger.sql"),
        DROP("drop-trigger.sql"),
        DROP_DUPLICATES("drop-duplicate-triggers.sql");

        private final String sql;

        Operation(String resource) {
            sql = Sql.getResource(TriggerChange.class, resource);
        }
    }

    private record LockHolder(String virtualTransaction, int pid) {}

    /** {@code connection} is in autocommit mode. */
    TriggerChange(Connection connection, Operation operation, String tableName) {
        this.connection = connection;
        this.operation = operation;
        this.tableName = tableName;
    }

    /** Returns false if the lock was not obtained within {@code limit}. */
    boolean applyChange(RetryLimit limit) throws SQLException {
        long timeoutMillis = INITIAL_LOCK_TIMEOUT_MILLIS;
        while (!runAttempt(Math.min(timeoutMillis, readMaxLockTimeoutMillis()))) {
            limit.cancellationCheck().run();
            if (getElapsedMillis() >= limit.timeout().toMillis()
                    || Thread.currentThread().isInterrupted()) {
                return false;
            }
            if (getElapsedMillis() - loggedMillis >= LOG_INTERVAL_MILLIS) {
                loggedMillis = getElapsedMillis();
                LOG.info("Waiting for a lock on table {}, held by the process ids {}", tableName, readHolderPids());
            }
            long durationMillis = awaitObservedHolders().orElse(Long.MAX_VALUE);
            timeoutMillis = getElapsedMillis() >= ESCALATION_DELAY_MILLIS && durationMillis <= MAX_LOCK_TIMEOUT_MILLIS
                    ? Math.max(INITIAL_LOCK_TIMEOUT_MILLIS, durationMillis * 5 / 4)
                    : INITIAL_LOCK_TIMEOUT_MILLIS;
        }
        return true;
    }

    List<Integer> readHolderPids() throws SQLException {
        return readHolders().stream().map(LockHolder::pid).sorted().toList();
    }

    private boolean runAttempt(long timeoutMillis) throws SQLException {
        try {
            Sql.executeUpdate(connection, operation.sql, (int) timeoutMillis, tableName);
            return true;
        } catch (SQLException e) {
            if (!Retries.isConflict(e)) {
                throw e;
            }
            return false;
        }
    }

    /** Leaves a writer half of its own timeout. */
    private long readMaxLockTimeoutMillis() throws SQLException {
        long writerTimeoutMillis = Sql.queryLong(connection, READ_WRITER_TIMEOUT);
        return writerTimeoutMillis == 0
                ? MAX_LOCK_TIMEOUT_MILLIS
                : Math.min(MAX_LOCK_TIMEOUT_MILLIS, writerTimeoutMillis / 2);
    }

    /** Returns how many milliseconds the observed transactions lasted, or nothing if one outlasts a random backoff. */
    private OptionalLong awaitObservedHolders() throws SQLException {
        if (observedHolders.isEmpty()) {
            observedMillis = getElapsedMillis();
            observedHolders.addAll(readHolders());
        }
        long deadlineMillis =
                getElapsedMillis() + ThreadLocalRandom.current().nextLong(MAX_BACKOFF_MILLIS / 2, MAX_BACKOFF_MILLIS);
        do {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS));
            observedHolders.retainAll(readHolders());
        } while (!observedHolders.isEmpty() && getElapsedMillis() < deadlineMillis);
        return observedHolders.isEmpty() ? OptionalLong.of(getElapsedMillis() - observedMillis) : OptionalLong.empty();
    }

    private Set<LockHolder> readHolders() throws SQLException {
        return Set.copyOf(Sql.queryRows(
                connection,
                READ_LOCK_HOLDERS,
                row -> new LockHolder(row.getString(1), row.getInt(2)),
                tableName,
                operation != Operation.CREATE));
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
