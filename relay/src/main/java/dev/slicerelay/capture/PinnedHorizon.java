package dev.slicerelay.capture;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.LockWatchdog;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * An open repeatable-read transaction whose snapshot is a horizon. It locks the captured tables against TRUNCATE and
 * rewrites, which are not MVCC-safe, under a {@link LockWatchdog}. Not thread-safe.
 */
public final class PinnedHorizon {
    /** After so many lost races for the next horizon number, polling relays are asked to leave it free. */
    private static final int FAILURES_BEFORE_RESERVATION = 3;

    private final Connection connection;
    private final LockWatchdog watchdog;
    private final Horizon horizon;

    private final Definitions definitions;
    private CatalogState state;
    private Definition definition;
    private String lockStatement;

    private PinnedHorizon(Connection connection, LockWatchdog watchdog, Horizon horizon, String lockStatement)
            throws SQLException {
        this.watchdog = watchdog;
        this.connection = connection;
        this.horizon = horizon;
        this.lockStatement = lockStatement;
        state = CatalogState.findState(connection, horizon.catalogStateId()).orElseThrow();
        definitions = Compilations.compileRules(connection).getDefinitions();
        definition = definitions.active();
        if (definition.id() != state.definitionId()) {
            throw new ConfigurationException("another release of slicerelay compiled the installed rules differently;"
                    + " use one release for all relays, and run its init command");
        }
    }

    /** Work that reads the source at a pinned horizon. */
    @FunctionalInterface
    public interface Reader<T> {
        T readHorizon(PinnedHorizon pinned) throws SQLException, IOException;
    }

    /** Runs {@code reader} at a new horizon. Its queries have no timeout. */
    public static <T> T runPinned(Source source, Reader<T> reader) throws SQLException {
        return runPinned(source, Horizons.COMMAND_RETRY_LIMIT, LockWatchdog.DEFAULT_WAIT_LIMIT, pinned -> {
            pinned.connection.setNetworkTimeout(Runnable::run, 0);
            return reader.readHorizon(pinned);
        });
    }

    static <T> T runPinned(Source source, RetryLimit retryLimit, Duration waitLimit, Reader<T> reader)
            throws SQLException {
        Connection snapshot = CaptureConnections.openSnapshotConnection(source);
        return LockWatchdog.runWatched(source, snapshot, waitLimit, watchdog -> {
            try {
                return reader.readHorizon(pinHorizon(source, snapshot, watchdog, retryLimit));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static PinnedHorizon pinHorizon(
            Source source, Connection snapshot, LockWatchdog watchdog, RetryLimit retryLimit) throws SQLException {
        try (Connection writer = source.openConnection()) {
            Installation.readRules(writer);
            return Retries.retryConflicts(retryLimit.timeout(), failureCount -> {
                if (Horizons.readCandidate(writer).isEmpty()) {
                    CatalogRecorder.recordCatalog(source, retryLimit);
                }
                try {
                    return pinSnapshot(snapshot, watchdog, writer, failureCount >= FAILURES_BEFORE_RESERVATION);
                } catch (SQLException e) {
                    if (Retries.isConflict(e)) {
                        snapshot.rollback();
                    }
                    throw e;
                }
            });
        }
    }

    private static PinnedHorizon pinSnapshot(
            Connection snapshot, LockWatchdog watchdog, Connection writer, boolean reservesNumber) throws SQLException {
        record Locks(long catalogStateId, String statement) {}
        // NOWAIT, because waiting for one table while holding another could make a migration fail with a deadlock.
        Locks locks = Sql.queryOneRow(
                writer,
                Sql.getResource(PinnedHorizon.class, "build-lock-statement.sql"),
                row -> new Locks(row.getLong(1), row.getString(2)));
        // LOCK takes no snapshot, so the transaction's snapshot is later than the locks.
        Sql.executeScript(snapshot, "SAVEPOINT locks;" + locks.statement());
        if (reservesNumber) {
            Sql.executeUpdate(writer, Sql.getResource(PinnedHorizon.class, "reserve-horizon.sql"));
        }
        Horizon horizon;
        try {
            horizon = Horizons.appendCandidate(
                    writer,
                    Horizons.readCandidate(snapshot)
                            .filter(candidate -> candidate.catalogStateId() == locks.catalogStateId())
                            .orElseThrow(() ->
                                    Retries.createConflict("the catalog changed while the tables were being locked")));
        } finally {
            if (reservesNumber) {
                Sql.executeUpdate(writer, Sql.getResource(PinnedHorizon.class, "cancel-reservation.sql"));
            }
        }
        return new PinnedHorizon(snapshot, watchdog, horizon, locks.statement());
    }

    public Position getPosition() {
        return horizon.position();
    }

    public Definition getDefinition() {
        return definition;
    }

    /** Returns the transaction's connection. The caller may create temporary tables, and must not end the transaction. */
    public Connection getConnection() {
        return connection;
    }

    /** Makes later calls refer to {@code definitionId}, or throws a conflict unless that is the active or the pending one. */
    void selectDefinition(long definitionId) throws SQLException {
        state = state.selectDefinition(definitionId)
                .orElseThrow(() -> Retries.createConflict("the rules or the schema changed again"));
        definition = definitions.findDefinition(definitionId).orElseThrow();
    }

    Horizon getHorizon() {
        return horizon;
    }

    CatalogState getCatalogState() {
        return state;
    }

    /**
     * Returns the SQL that gives another transaction this snapshot and these locks. Without its own locks, that
     * transaction could wait behind DDL that waits for this one: a deadlock that PostgreSQL cannot detect.
     */
    String exportSnapshot() throws SQLException {
        // A subtransaction cannot export its snapshot.
        Sql.executeScript(connection, "RELEASE SAVEPOINT locks");
        return Sql.queryOneRow(
                        connection,
                        Sql.getResource(PinnedHorizon.class, "export-snapshot.sql"),
                        row -> row.getString(1))
                + lockStatement;
    }

    /** Releases the locks on all relations except {@code leafIds}, which belong to the tables {@code tableIds}. */
    void restrictLocks(long[] tableIds, long[] leafIds, Connection autocommitted) throws SQLException {
        // Locks can only be released together. The checksums show whether DDL has run before they are taken again.
        List<String> statements = Sql.queryRows(
                connection,
                Sql.getResource(PinnedHorizon.class, "build-leaf-lock-statements.sql"),
                row -> row.getString(1),
                (Object) leafIds);
        lockStatement = String.join(";", statements);
        Sql.executeScript(connection, "ROLLBACK TO SAVEPOINT locks;" + lockStatement);
        String query = Sql.getResource(PinnedHorizon.class, "compute-table-checksum.sql");
        if (!Sql.queryRows(connection, query, row -> row.getLong(1), tableIds, leafIds)
                .equals(Sql.queryRows(autocommitted, query, row -> row.getLong(1), tableIds, leafIds))) {
            throw Retries.createConflict("a table changed before its copy at horizon " + horizon.getNumber());
        }
    }

    LockWatchdog getWatchdog() {
        return watchdog;
    }
}
