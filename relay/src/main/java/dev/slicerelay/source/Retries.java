package dev.slicerelay.source;

import dev.slicerelay.io.Backoff;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Repeats work on the source that lost a race or timed out on a lock. */
public final class Retries {
    /** Serialization failure, deadlock, lock timeout and duplicate key. */
    private static final Set<String> CONTENTION_STATES = Set.of("40001", "40P01", "55P03", "23505");

    /** An undefined table or schema, which may have been renamed concurrently. */
    private static final Set<String> UNDEFINED_NAME_STATES = Set.of("42P01", "3F000");

    private static final Set<String> LOST_RACE_STATES = Set.of("40001", "23505");
    private static final int MIN_LOST_RACE_RETRIES = 8;
    private static final long INITIAL_BACKOFF_MILLIS = 8;
    private static final long MAX_BACKOFF_MILLIS = 1000;

    private Retries() {}

    @FunctionalInterface
    public interface Attempt<T> {
        T runAttempt(int failureCount) throws SQLException;
    }

    /** Returns the first successful result of {@code attempt}, or throws its last conflict after {@code timeout}. */
    public static <T> T retryConflicts(Duration timeout, Attempt<T> attempt) throws SQLException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int failureCount = 0; ; failureCount++) {
            try {
                return attempt.runAttempt(failureCount);
            } catch (SQLException e) {
                if (!isConflict(e)
                        || (System.nanoTime() - deadlineNanos >= 0 && failureCount >= getMinimumRetryCount(e))
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Backoff.computeJitteredDelay(
                    INITIAL_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS, failureCount, ThreadLocalRandom.current())));
        }
    }

    /** On a slow machine one attempt can outlast the timeout, although its retry would succeed at once. */
    private static int getMinimumRetryCount(SQLException conflict) {
        return isLostRace(conflict) ? MIN_LOST_RACE_RETRIES : 0;
    }

    /** Returns true if a concurrent transaction has committed first, so that a retry waits for nothing. */
    public static boolean isLostRace(SQLException error) {
        return LOST_RACE_STATES.contains(String.valueOf(error.getSQLState()));
    }

    public static boolean isLockUnavailable(SQLException error) {
        return "55P03".equals(error.getSQLState());
    }

    public static boolean isConflict(SQLException error) {
        return isContention(error) || UNDEFINED_NAME_STATES.contains(String.valueOf(error.getSQLState()));
    }

    public static boolean isContention(SQLException error) {
        return CONTENTION_STATES.contains(String.valueOf(error.getSQLState()));
    }

    public static SQLException createLockFailure(String relationName) {
        return new SQLException(
                "a source transaction has locked table " + relationName + ", which must be read", "55P03");
    }

    public static SQLException createConflict(String message) {
        return new SQLException(message, "40001");
    }
}
