package dev.slicerelay.capture;

import dev.slicerelay.control.ControlLog;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.Compilation;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Recognizes a restore with {@code --clean} whose dump lacks the {@link RestoreMarker}. Such a restore drops all foreign keys of its
 * tables, then their triggers, then the tables, and only then creates or loads anything.
 */
final class RestoreSession {
    private RestoreSession() {}

    /** {@code relationId} is a table whose exclusive lock the session holds or awaits, or 0. */
    private record Session(int pid, long relationId, boolean isScript, boolean mayBeDropping) {}

    /**
     * The session that may have dropped a followed foreign key. It belongs to a restore of other tables if it ends its removals and
     * the captured relations still exist.
     */
    private record Evidence(int pid, long relationId, boolean isRelationDropped) {
        static final Evidence CONCLUSIVE = new Evidence(0, 0, false);
    }

    /** Returns the process ids of the restores that are not dropping objects. Only a later snapshot has all their removals. */
    static Set<Integer> listLoadingSessions(Connection connection) throws SQLException {
        return readSessions(connection).stream()
                .filter(session -> !session.mayBeDropping())
                .map(Session::pid)
                .collect(Collectors.toSet());
    }

    /**
     * Refuses a catalog that a restore has changed. New evidence commits the transaction of {@code snapshot}, so that it outlasts a
     * restore that is killed.
     *
     * @param target compiled from {@code bindings} in that transaction
     * @param loadingPids the result of {@link #listLoadingSessions} before that transaction
     */
    static void requireNoRestore(Connection snapshot, Compilation target, String bindings, Set<Integer> loadingPids)
            throws SQLException {
        String activeBindings = readActiveBindings(snapshot);
        boolean isNewLoss = target.lacksReferenceOf(bindings);
        if (isNewLoss || target.lacksReferenceOf(activeBindings)) {
            boolean keepsRelations = target.hasOnlyRelationsOf(bindings);
            Optional<Evidence> stored = findStoredEvidence(snapshot);
            Optional<Evidence> evidence = stored.filter(earlier ->
                    !(keepsRelations && (earlier.isRelationDropped() || loadingPids.contains(earlier.pid()))));
            if (hasStrippedTable(snapshot, target.listReferencingRelationIds(activeBindings))) {
                evidence = Optional.of(Evidence.CONCLUSIVE);
            } else if (evidence.isEmpty() && isNewLoss) {
                evidence = readSessions(snapshot).stream()
                        .filter(session ->
                                !keepsRelations || session.mayBeDropping() || !loadingPids.contains(session.pid()))
                        .findFirst()
                        .map(session -> session.isScript()
                                        || Compilation.listRelationIds(bindings).contains(session.relationId())
                                ? Evidence.CONCLUSIVE
                                : new Evidence(session.pid(), session.relationId(), false));
            }
            if (evidence.isPresent()) {
                if (!evidence.equals(stored)) {
                    Sql.executeUpdate(
                            snapshot,
                            getStatement("record-restore-session.sql"),
                            evidence.get().pid(),
                            evidence.get().relationId());
                    snapshot.commit();
                }
                throw createRefusal();
            }
        }
        if (hasRestoredTables(snapshot, target, bindings)) {
            requireAccepted(snapshot);
        }
        if (hasRestoredTables(snapshot, target, activeBindings)
                && ControlLog.open(snapshot).isFormat6()) {
            Sql.executeUpdate(snapshot, getStatement("suspend-restored-offices.sql"), target.bindings());
        }
    }

    /** As {@link #requireNoRestore}, but uses only the stored evidence, and writes nothing. */
    static void requireNoKnownRestore(Connection snapshot, Compilation target, String bindings) throws SQLException {
        if (findStoredEvidence(snapshot).isPresent()
                && (target.lacksReferenceOf(bindings) || target.lacksReferenceOf(readActiveBindings(snapshot)))) {
            throw createRefusal();
        }
        if (hasRestoredTables(snapshot, target, bindings)) {
            requireAccepted(snapshot);
        }
    }

    /** Returns whether all captured tables were replaced, or most were and not by a swap. */
    private static boolean hasRestoredTables(Connection snapshot, Compilation target, String bindings)
            throws SQLException {
        if (!target.replacesMostTablesOf(bindings)) {
            return false;
        }
        long[] newIds = target.listNewRelationIds(bindings).stream()
                .mapToLong(Long::longValue)
                .toArray();
        return newIds.length == target.identities().size()
                || !Sql.queryOneRow(
                        snapshot, getStatement("were-tables-swapped.sql"), row -> row.getBoolean(1), (Object) newIds);
    }

    private static ConfigurationException createRefusal() {
        return new ConfigurationException(
                "a restore has begun to drop the source's foreign keys; let it complete, or run \"slicerelay init\""
                        + " to confirm that they are gone");
    }

    private static List<Session> readSessions(Connection connection) throws SQLException {
        return Sql.queryRows(
                connection,
                getStatement("read-restore-sessions.sql"),
                row -> new Session(row.getInt(1), row.getLong(2), row.getBoolean(3), row.getBoolean(4)));
    }

    private static Optional<Evidence> findStoredEvidence(Connection snapshot) throws SQLException {
        return Sql.queryFirstRow(
                snapshot,
                getStatement("read-restore-evidence.sql"),
                row -> new Evidence(row.getInt(1), row.getLong(2), row.getBoolean(3)));
    }

    /** These still have a foreign key whose removal is pending. */
    private static String readActiveBindings(Connection snapshot) throws SQLException {
        return Sql.queryOneRow(snapshot, getStatement("read-active-bindings.sql"), row -> row.getString(1));
    }

    /** A migration that drops a table's foreign keys has no reason to drop its capture trigger. */
    private static boolean hasStrippedTable(Connection snapshot, long[] relationIds) throws SQLException {
        return Sql.queryOneRow(
                snapshot, getStatement("has-stripped-table.sql"), row -> row.getBoolean(1), (Object) relationIds);
    }

    private static String getStatement(String name) {
        return Sql.getResource(RestoreSession.class, name);
    }

    /** Refuses a catalog in which most captured tables have been replaced, unless accept-history has run since the latest horizon. */
    private static void requireAccepted(Connection snapshot) throws SQLException {
        if (Sql.queryOneRow(snapshot, getStatement("awaits-acceptance.sql"), row -> row.getBoolean(1))) {
            throw new ConfigurationException(
                    "every captured table was replaced, or most were, as by a restore, so offices may hold changes that the source has lost;"
                            + " copy what you need from them, and run \"slicerelay accept-history\"");
        }
    }
}
