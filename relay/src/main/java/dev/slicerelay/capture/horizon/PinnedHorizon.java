package dev.slicerelay.capture.horizon;

import dev.slicerelay.capture.Definitions;
import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.catalog.TableFingerprint;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.CaptureConnections;
import dev.slicerelay.source.LockWatchdog;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.RetryLimit;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An open repeatable-read transaction whose snapshot is a horizon. It locks the tables that it reads against TRUNCATE and
 * rewrites, which are not MVCC-safe, under a {@link LockWatchdog}. Not thread-safe.
 */
public final class PinnedHorizon {
    /** After so many lost races for the next horizon number, polling relays are asked to leave it free. */
    private static final int FAILURES_BEFORE_RESERVATION = 3;

    private final Source source;
    private final Connection connection;
    private final LockWatchdog watchdog;

    private final Definitions definitions;
    /** The statement that has locked each relation since the savepoint {@code locks}. */
    private final Map<Long, String> lockStatements = new LinkedHashMap<>();

    private FeedPoint point;
    private @Nullable String importStatement;

    private PinnedHorizon(
            Source source,
            Connection connection,
            LockWatchdog watchdog,
            Horizon horizon,
            CatalogRecorder.@Nullable CompiledCatalog compiled)
            throws SQLException {
        this.watchdog = watchdog;
        this.connection = connection;
        this.source = source;
        CatalogState state =
                CatalogState.findState(connection, horizon.catalogStateId()).orElseThrow();
        definitions = compiled != null && compiled.isCatalogOf(connection, horizon.catalogStateId(), state)
                ? compiled.definitions()
                : Compilations.compileRules(connection).getDefinitions();
        point = new FeedPoint(horizon, definitions.active(), state);
        if (definitions.active().id() != state.definitionId()) {
            throw new ConfigurationException("another release of slicerelay compiled the installed rules differently;"
                    + " use one release for all relays, and run its init command");
        }
    }

    /** Work that reads the source at a pinned horizon. */
    @FunctionalInterface
    public interface Reader<T> {
        T readHorizon(PinnedHorizon pinned) throws SQLException, IOException;
    }

    /** Work on relations that {@link #lockRelations} has returned. */
    @FunctionalInterface
    public interface GroupReader {
        void readRelations(List<LeafRelation> locked) throws SQLException;
    }

    /** {@code limit} is the number of locks that all connections of one read may hold together. */
    private record LockUsage(int limit, int heldCount) {}

    /** Takes the locks that precede the snapshot. LOCK itself takes no snapshot. */
    @FunctionalInterface
    public interface Locker {
        /** Returns the id of the catalog state that the horizon must have, if the locks depend on it. */
        OptionalLong acquireLocks(Connection snapshot, Connection writer) throws SQLException;
    }

    /** Runs {@code reader}, with all captured tables locked, at a new horizon. Its queries have no timeout. */
    public static <T> T runPinned(Source source, Reader<T> reader) throws SQLException {
        return runPinned(
                source,
                Horizons.COMMAND_RETRY_LIMIT,
                LockWatchdog.DEFAULT_WAIT_LIMIT,
                (snapshot, writer) -> lockAllTables(source, snapshot, writer),
                null,
                pinned -> {
                    pinned.connection.setNetworkTimeout(Runnable::run, 0);
                    return reader.readHorizon(pinned);
                });
    }

    private static OptionalLong lockAllTables(Source source, Connection snapshot, Connection writer)
            throws SQLException {
        record Locks(long catalogStateId, String statement) {}
        recordChangedCatalog(source, writer, Horizons.COMMAND_RETRY_LIMIT);
        // NOWAIT, because waiting for one table while holding another could make a migration fail with a deadlock.
        Locks locks = Sql.queryOneRow(
                writer,
                Sql.getResource(PinnedHorizon.class, "build-lock-statement.sql"),
                row -> new Locks(row.getLong(1), row.getString(2)));
        Sql.executeScript(snapshot, locks.statement());
        return OptionalLong.of(locks.catalogStateId());
    }

    private static void recordChangedCatalog(Source source, Connection writer, RetryLimit retryLimit)
            throws SQLException {
        if (Horizons.readCandidate(writer).isEmpty()) {
            CatalogRecorder.recordCatalog(source, retryLimit);
        }
    }

    /** {@code compiled} saves a compilation if the horizon has its catalog. */
    public static <T> T runPinned(
            Source source,
            RetryLimit retryLimit,
            Duration waitLimit,
            Locker locker,
            CatalogRecorder.@Nullable CompiledCatalog compiled,
            Reader<T> reader)
            throws SQLException {
        Connection snapshot = CaptureConnections.openSnapshotConnection(source);
        return LockWatchdog.runWatched(source, snapshot, waitLimit, watchdog -> {
            try {
                return reader.readHorizon(pinHorizon(source, snapshot, watchdog, retryLimit, locker, compiled));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static PinnedHorizon pinHorizon(
            Source source,
            Connection snapshot,
            LockWatchdog watchdog,
            RetryLimit retryLimit,
            Locker locker,
            CatalogRecorder.@Nullable CompiledCatalog compiled)
            throws SQLException {
        try (Connection writer = source.openConnection()) {
            Installation.readRules(writer);
            return Retries.retryConflicts(retryLimit.timeout(), failureCount -> {
                try {
                    OptionalLong stateId = locker.acquireLocks(snapshot, writer);
                    if (stateId.isEmpty()) {
                        recordChangedCatalog(source, writer, retryLimit);
                    }
                    // A feed delivers nothing meanwhile, and a retry would lose its position in a lock's queue.
                    boolean reservesNumber = stateId.isEmpty() || failureCount >= FAILURES_BEFORE_RESERVATION;
                    return new PinnedHorizon(
                            source,
                            snapshot,
                            watchdog,
                            appendSnapshot(snapshot, writer, stateId, reservesNumber),
                            compiled);
                } catch (SQLException e) {
                    if (Retries.isConflict(e)) {
                        snapshot.rollback();
                    }
                    throw e;
                }
            });
        }
    }

    private static Horizon appendSnapshot(
            Connection snapshot, Connection writer, OptionalLong stateId, boolean reservesNumber) throws SQLException {
        if (reservesNumber) {
            Sql.executeUpdate(writer, Sql.getResource(PinnedHorizon.class, "reserve-horizon.sql"));
        }
        try {
            return Horizons.appendCandidate(
                    writer,
                    Horizons.readCandidate(snapshot)
                            .filter(candidate ->
                                    candidate.catalogStateId() == stateId.orElse(candidate.catalogStateId()))
                            .orElseThrow(() ->
                                    Retries.createConflict("the catalog changed while the tables were being locked")));
        } finally {
            if (reservesNumber) {
                Sql.executeUpdate(writer, Sql.getResource(PinnedHorizon.class, "cancel-reservation.sql"));
            }
        }
    }

    public Position getPosition() {
        return point.horizon().position();
    }

    public Definition getDefinition() {
        return point.definition();
    }

    /** Returns the transaction's connection. The caller may create temporary tables, and must not end the transaction. */
    public Connection getConnection() {
        return connection;
    }

    /** Makes later calls refer to {@code definitionId}, or throws a conflict unless that is the active or the pending one. */
    public void selectDefinition(long definitionId) throws SQLException {
        CatalogState state = point.state()
                .selectDefinition(definitionId)
                .orElseThrow(() -> Retries.createConflict("the rules or the schema changed again"));
        point = new FeedPoint(
                point.horizon(), definitions.findDefinition(definitionId).orElseThrow(), state);
    }

    public FeedPoint getPoint() {
        return point;
    }

    /** Locks {@code relations} in as few groups as the server's lock table allows. The last group stays locked. */
    public void readInGroups(List<LeafRelation> relations, GroupReader reader) throws SQLException {
        int groupSize = readLockUsage().limit();
        for (int start = 0; start < relations.size(); start += groupSize) {
            if (relations.size() > groupSize && !lockStatements.isEmpty()) {
                releaseLocks();
            }
            reader.readRelations(
                    lockRelations(relations.subList(start, Math.min(relations.size(), start + groupSize))));
        }
    }

    /** Returns how many connections, this one included, can hold its locks without filling the server's lock table. */
    public int computeMaxConnectionCount() throws SQLException {
        LockUsage usage = readLockUsage();
        return Math.max(1, usage.limit() / usage.heldCount());
    }

    private LockUsage readLockUsage() throws SQLException {
        return Sql.queryOneRow(
                connection,
                Sql.getResource(PinnedHorizon.class, "read-lock-usage.sql"),
                row -> new LockUsage(row.getInt(1), row.getInt(2)));
    }

    /** Returns those of {@code relations} that it has locked without waiting, and that no DDL has changed since the snapshot. */
    public List<LeafRelation> lockRelations(List<LeafRelation> relations) throws SQLException {
        if (importStatement == null) {
            // A subtransaction cannot export its snapshot.
            importStatement = Sql.queryOneRow(
                    connection, Sql.getResource(PinnedHorizon.class, "export-snapshot.sql"), row -> row.getString(1));
            Sql.executeScript(connection, "SAVEPOINT locks");
        }
        Sql.queryRows(
                        connection,
                        Sql.getResource(PinnedHorizon.class, "lock-available-relations.sql"),
                        row -> Map.entry(row.getLong(1), row.getString(2)),
                        (Object) relations.stream().mapToLong(LeafRelation::id).toArray())
                .forEach(lock -> lockStatements.put(lock.getKey(), lock.getValue()));
        List<LeafRelation> locked = relations.stream()
                .filter(relation -> lockStatements.containsKey(relation.id()))
                .toList();
        List<Long> pinnedChecksums = readChecksums(connection, locked);
        try (Connection peer = source.getPeerConnection(connection)) {
            List<Long> checksums = readChecksums(peer, locked);
            return IntStream.range(0, locked.size())
                    .filter(index -> checksums.get(index).equals(pinnedChecksums.get(index)))
                    .mapToObj(locked::get)
                    .toList();
        }
    }

    private static List<Long> readChecksums(Connection connection, List<LeafRelation> relations) throws SQLException {
        return Sql.queryRows(
                connection,
                Sql.getResource(PinnedHorizon.class, "compute-leaf-checksums.sql"),
                row -> row.getLong(1),
                relations.stream().mapToLong(LeafRelation::id).toArray(),
                relations.stream().mapToLong(LeafRelation::rootId).toArray());
    }

    /** Releases the locks of all {@link #lockRelations} calls. PostgreSQL cannot release a single one. */
    public void releaseLocks() throws SQLException {
        Sql.executeScript(connection, "ROLLBACK TO SAVEPOINT locks");
        lockStatements.clear();
    }

    /**
     * Gives the next transaction of {@code other} this snapshot and these locks. Without its own locks, that transaction could
     * wait behind DDL that waits for this one: a deadlock that PostgreSQL cannot detect.
     */
    public void shareSnapshot(Connection other) throws SQLException {
        watchdog.addSession(other);
        Sql.executeScript(other, importStatement + String.join(";", new LinkedHashSet<>(lockStatements.values())));
    }

    /** Follows a read, because output functions use the latest enum labels and composite types, whatever the snapshot is. */
    public void requireUnchangedTypes(List<LeafRelation> relations) throws SQLException {
        for (int index :
                relations.stream().mapToInt(LeafRelation::table).distinct().toArray()) {
            TableFingerprint table = point.state().tables().get(index);
            if (table.typeVersions().isEmpty()) {
                continue;
            }
            try (Connection peer = source.getPeerConnection(connection)) {
                if (!TableFingerprint.readTypeVersions(peer, table.id()).containsAll(table.typeVersions())) {
                    throw Retries.createConflict("a column's type was altered during a table copy");
                }
            }
        }
    }
}
