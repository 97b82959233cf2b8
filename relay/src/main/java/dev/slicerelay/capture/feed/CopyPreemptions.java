package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.horizon.CatalogRecorder;
import dev.slicerelay.capture.horizon.PinnedHorizon;
import dev.slicerelay.source.LockWatchdog;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.RetryLimit;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long a feed's table copy waits for DDL, and how long DDL waits for the copy. The latter limit doubles with each
 * preempted copy of one definition, so that frequent DDL cannot prevent every copy from completing. Not thread-safe.
 */
final class CopyPreemptions {
    /** The staged changes and the lease on the journal are given up after this. */
    private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(10);

    private final RetryLimit retryLimit;
    private final Runnable copyListener;
    private final Consumer<SQLException> lockWaitListener;
    private long definitionId;
    private CatalogRecorder.@Nullable CompiledCatalog compiledCatalog;
    private Duration waitLimit = LockWatchdog.DEFAULT_WAIT_LIMIT;

    /** {@code lockWaitListener} is called after each second for which a table's lock has been unavailable. */
    CopyPreemptions(RetryLimit retryLimit, Runnable copyListener, Consumer<SQLException> lockWaitListener) {
        this.copyListener = copyListener;
        this.retryLimit = retryLimit;
        this.lockWaitListener = lockWaitListener;
    }

    /** States the feed's latest compilation, which later copies need not repeat. */
    void setCompiledCatalog(CatalogRecorder.CompiledCatalog compiled) {
        compiledCatalog = compiled;
    }

    /** Runs {@code copy} at a new pinned horizon, which has no lock but that of {@code awaited}. */
    <T> T runPinned(Source source, Optional<LeafRelation> awaited, PinnedHorizon.Reader<T> copy) throws SQLException {
        retryLimit.cancellationCheck().run();
        PinnedHorizon.Locker locker = (snapshot, writer) -> {
            if (awaited.isPresent()) {
                awaitLock(snapshot, writer, awaited.get());
            }
            return OptionalLong.empty();
        };
        try {
            return PinnedHorizon.runPinned(source, retryLimit, waitLimit, locker, compiledCatalog, pinned -> {
                if (pinned.getDefinition().id() != definitionId) {
                    definitionId = pinned.getDefinition().id();
                    resetWaitLimit();
                }
                copyListener.run();
                return copy.readHorizon(pinned);
            });
        } catch (LockWatchdog.PreemptedException e) {
            waitLimit = waitLimit.multipliedBy(2);
            throw e;
        }
    }

    /** Waits in the lock's queue, so that the lock is granted even between two transactions of a job that never pauses. */
    private void awaitLock(Connection snapshot, Connection writer, LeafRelation relation) throws SQLException {
        long deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
        String script = Sql.getResource(CopyPreemptions.class, "await-relation.sql");
        for (Optional<String> name = RelationNames.findAccessTarget(writer, relation.id());
                name.isPresent();
                name = RelationNames.findAccessTarget(writer, relation.id())) {
            try {
                Sql.executeScript(snapshot, String.format(Locale.ROOT, script, name.get()));
                return;
            } catch (SQLException e) {
                if (!Retries.isLockUnavailable(e)) {
                    throw e;
                }
            }
            snapshot.rollback();
            SQLException failure = Retries.createLockFailure(name.get().replaceFirst("^ONLY ", ""));
            retryLimit.cancellationCheck().run();
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw failure;
            }
            lockWaitListener.accept(failure);
        }
    }

    /** States that no copy is outstanding. */
    void resetWaitLimit() {
        waitLimit = LockWatchdog.DEFAULT_WAIT_LIMIT;
    }
}
