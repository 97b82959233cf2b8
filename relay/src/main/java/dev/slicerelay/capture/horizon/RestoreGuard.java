package dev.slicerelay.capture.horizon;

import dev.slicerelay.capture.Declaration;
import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.catalog.CatalogState.Removals;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.compile.Compilation;
import dev.slicerelay.rules.compile.DroppedKeys;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the two changes of the catalog with which a restore would destroy what offices hold, if its dump lacks the {@link
 * RestoreMarker}. The catalog cannot tell either from a migration, so each waits for a {@link Declaration#MIGRATION}.
 *
 * <p>Such a restore first drops foreign keys, which can take a table from the offices. That stays pending, and ends by itself when the keys
 * return. It then drops the tables and creates them again, the offices table among them. That blocks capture.
 */
public final class RestoreGuard {
    private RestoreGuard() {}

    /**
     * Returns null if no foreign key takes a table away, and throws a {@link ConfigurationException} if no horizon may have the catalog of
     * {@code snapshot}. It writes nothing.
     *
     * @param bindings those from which the target of {@code compilations} was compiled
     */
    public static @Nullable Removals checkCatalog(Connection snapshot, Compilations compilations, String bindings)
            throws SQLException {
        Optional<CatalogState> latest = CatalogState.findLatestState(snapshot);
        List<Declaration> earlier =
                latest.map(state -> state.policy().declarations()).orElse(List.of());
        boolean isDeclared = PolicyReader.readDeclarations(snapshot).stream()
                .anyMatch(declaration ->
                        declaration.kind().equals(Declaration.MIGRATION) && !earlier.contains(declaration));
        if (!isDeclared && hasRecreatedTables(snapshot, compilations.getTarget(), bindings)) {
            requireAcceptance(snapshot);
        }
        if (!SourceFormat.readFormat(snapshot).isAtLeast(SourceFormat.V7)) {
            requireNoFormat6Evidence(snapshot, compilations.getTarget());
            return null;
        }
        Map<Long, String> lostTables = findLostTables(snapshot, compilations.getTarget());
        Set<Long> earlierIds = latest.map(CatalogState::removals)
                .map(Removals::approvedTableIds)
                .orElse(Set.of());
        Set<Long> approvedIds = lostTables.keySet().stream()
                .filter(id -> isDeclared || earlierIds.contains(id))
                .collect(Collectors.toSet());
        List<String> awaitedTables = lostTables.entrySet().stream()
                .filter(table -> !approvedIds.contains(table.getKey()))
                .map(Map.Entry::getValue)
                .sorted()
                .toList();
        if (compilations.pending() != null) {
            return lostTables.isEmpty() ? null : new Removals(awaitedTables, approvedIds);
        }
        // A restore goes on to drop primary keys and tables. Whatever else cannot be pending is a migration.
        if (!awaitedTables.isEmpty() && hasLostKeyOrTable(snapshot, compilations.getTarget())) {
            throw new ConfigurationException(describeWait(awaitedTables));
        }
        return null;
    }

    /** Returns the names, by id, of the tables that {@code target} lacks after a removal of foreign keys which a restore could have made. */
    public static Map<Long, String> findLostTables(Connection connection, Compilation target) throws SQLException {
        return DroppedKeys.findLostTables(connection, readActiveBindings(connection), target);
    }

    public static String describeWait(List<String> tables) {
        return "a dropped foreign key takes " + (tables.size() == 1 ? "table " : "tables ") + String.join(", ", tables)
                + " from every office, as the start of a restore does; if it was a migration, run \"slicerelay declare migration\"";
    }

    /** On format 6, suspends the tokens whose ids a restore has returned to earlier branches. It writes in the transaction of {@code snapshot}. */
    static void suspendFormat6Tokens(Connection snapshot, Compilation target) throws SQLException {
        if (ControlLog.open(snapshot).isFormat6()
                && hasRecreatedTables(snapshot, target, readActiveBindings(snapshot))) {
            Sql.executeUpdate(
                    snapshot,
                    Sql.getResource(ControlLog.class, "format6/suspend-restored-offices.sql"),
                    target.bindings());
        }
    }

    /** Returns whether the offices table and another one were dropped and created again. A restore of fewer tables is an edit. */
    private static boolean hasRecreatedTables(Connection snapshot, Compilation target, String bindings)
            throws SQLException {
        Map<Long, Long> replacedIds = target.findReplacedRelations(bindings);
        long officesId = target.getRelationIds()[target.definition().officesTable()];
        if (replacedIds.size() < 2 || !replacedIds.containsKey(officesId)) {
            return false;
        }
        List<Long> recreatedIds = Sql.queryRows(
                snapshot,
                Sql.getResource(RestoreGuard.class, "list-recreated-tables.sql"),
                row -> row.getLong(1),
                replacedIds.keySet().stream().mapToLong(Long::longValue).toArray(),
                replacedIds.values().stream().mapToLong(Long::longValue).toArray());
        return recreatedIds.size() >= 2 && recreatedIds.contains(officesId);
    }

    private static boolean hasLostKeyOrTable(Connection snapshot, Compilation target) throws SQLException {
        String activeBindings = readActiveBindings(snapshot);
        return DroppedKeys.lacksPrimaryKey(snapshot, activeBindings)
                || !target.findReplacedRelations(activeBindings).isEmpty();
    }

    private static void requireAcceptance(Connection snapshot) throws SQLException {
        if (Sql.queryOneRow(
                snapshot, Sql.getResource(RestoreGuard.class, "awaits-acceptance.sql"), row -> row.getBoolean(1))) {
            throw new ConfigurationException(
                    "the offices table and others were dropped and created again, as by a restore, so offices may hold changes that"
                            + " the source has lost; copy what you need from them, and run \"slicerelay accept-history\"");
        }
    }

    private static void requireNoFormat6Evidence(Connection snapshot, Compilation target) throws SQLException {
        if (Sql.queryOneRow(
                        snapshot,
                        Sql.getResource(ControlLog.class, "format6/has-restore-evidence.sql"),
                        row -> row.getBoolean(1))
                && target.lacksReferenceOf(readActiveBindings(snapshot))) {
            throw new ConfigurationException(
                    "a restore has begun to drop the source's foreign keys; let it complete, or run \"slicerelay init\""
                            + " to confirm that they are gone");
        }
    }

    /** These still have a foreign key whose removal is pending. */
    private static String readActiveBindings(Connection connection) throws SQLException {
        return Sql.queryOneRow(
                connection, Sql.getResource(RestoreGuard.class, "read-active-bindings.sql"), row -> row.getString(1));
    }
}
