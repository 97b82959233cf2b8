package dev.slicerelay.capture.horizon;

import dev.slicerelay.capture.Definitions;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.catalog.TableFingerprint;
import dev.slicerelay.capture.trigger.Triggers;
import dev.slicerelay.control.OfficeTracker;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.compile.Compilation;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.RetryLimit;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the first horizon after a change of the catalog, the rules or the server's run.
 *
 * <p>Every horizon refers to a {@link CatalogState} that is true in its snapshot. Other code appends a horizon only while
 * the latest state's checksum still matches. So no horizon exists at which the rules are invalid or a trigger is missing,
 * and all relays see each change at the same horizon.
 */
public final class CatalogRecorder {
    private static final String APPEND_STATE = Sql.getResource(CatalogRecorder.class, "append-catalog-state.sql");

    private CatalogRecorder() {}

    /** The definitions of the catalog that has {@code checksum}, whichever relay stores its state. */
    public record CompiledCatalog(long checksum, Definitions definitions) {
        public boolean isCurrent(Connection connection) throws SQLException {
            return CatalogState.findCurrentState(connection, checksum)
                    .filter(this::hasDefinitionsOf)
                    .isPresent();
        }

        /** Returns whether {@code state}, which has the id {@code stateId}, was stored for this catalog. */
        boolean isCatalogOf(Connection connection, long stateId, CatalogState state) throws SQLException {
            return hasDefinitionsOf(state)
                    && Sql.queryLong(
                                    connection,
                                    Sql.getResource(CatalogRecorder.class, "read-state-checksum.sql"),
                                    stateId)
                            == checksum;
        }

        private boolean hasDefinitionsOf(CatalogState state) {
            return state.definitionId() == definitions.active().id()
                    && Optional.ofNullable(state.pending())
                            .map(CatalogState::definitionId)
                            .equals(Optional.ofNullable(definitions.pending()).map(Definition::id));
        }
    }

    /** The arrays are in PostgreSQL's text form. */
    private record WatchedObjects(String relations, String types, long checksum) {}

    /** Repairs triggers and stores the current catalog state, unless the latest horizon already has it. */
    public static void recordCatalog(Source source, RetryLimit limit) throws SQLException {
        List<String> unreachedTables = new ArrayList<>();
        recordCatalog(source, limit, unreachedTables::addAll, _ -> {});
        dropTriggers(source, limit, unreachedTables);
    }

    public static void dropTriggers(Source source, RetryLimit limit, List<String> unreachedTables) throws SQLException {
        if (!unreachedTables.isEmpty()) {
            try (Connection writer = source.openConnection()) {
                new Triggers(writer, limit).dropTriggersUnlessLocked(unreachedTables);
            }
        }
    }

    /** Leaves {@link #dropTriggers}, which waits for table locks, to {@code unreachedTableListener}. */
    public static void recordCatalog(
            Source source,
            RetryLimit limit,
            Consumer<List<String>> unreachedTableListener,
            Consumer<CompiledCatalog> compilationListener)
            throws SQLException {
        // No horizon is appended meanwhile, and a new connection would first have to fill its catalog caches.
        try (Connection connection = source.getConnection()) {
            Triggers triggers = new Triggers(connection, limit);
            boolean recorded = false;
            while (!recorded) {
                recorded = Retries.retryConflicts(limit.timeout(), _ -> {
                    connection.setAutoCommit(false);
                    connection.rollback();
                    Sql.executeScript(connection, Sql.getResource(CatalogRecorder.class, "begin-catalog-snapshot.sql"));
                    return appendState(connection, triggers, unreachedTableListener, compilationListener);
                });
            }
        }
    }

    /** Returns false if it created triggers instead, which only a later snapshot sees. */
    private static boolean appendState(
            Connection snapshot,
            Triggers triggers,
            Consumer<List<String>> unreachedTableListener,
            Consumer<CompiledCatalog> compilationListener)
            throws SQLException {
        Installation.StoredRules rules = Installation.readRules(snapshot);
        Installation.requireSameOrigin(snapshot);
        if (Horizons.readCandidate(snapshot).isPresent()) {
            return true;
        }
        RestoreMarker.requireMarker(snapshot);
        Compilations compilations = Compilations.compileRules(snapshot);
        CatalogState.Removals removals = RestoreGuard.checkCatalog(snapshot, compilations, rules.bindings());
        RestoreGuard.suspendFormat6Tokens(snapshot, compilations.getTarget());
        long[] tableIds = compilations.listRelationIds();
        List<String> uncapturedTables = Triggers.findUncapturedTables(snapshot, tableIds, false);
        if (!uncapturedTables.isEmpty()) {
            snapshot.setAutoCommit(true);
            triggers.createTriggers(uncapturedTables);
            return false;
        }
        Optional<CatalogState> latest = CatalogState.findLatestState(snapshot);
        Map<Long, TableFingerprint> previous =
                latest.map(CatalogState::indexTables).orElse(Map.of());
        Compilation pending = compilations.pending();
        DeliveryPolicy policy = readPolicy(snapshot, compilations, latest);
        CatalogState state = readState(
                snapshot,
                compilations.active(),
                previous,
                policy,
                removals,
                pending == null ? null : readState(snapshot, pending, previous, policy, null, null));
        List<String> unreachedTables = Triggers.findUnreachedTables(snapshot, tableIds);
        WatchedObjects watched = Sql.queryOneRow(
                snapshot,
                Sql.getResource(CatalogRecorder.class, "read-watched-objects.sql"),
                row -> new WatchedObjects(row.getString(1), row.getString(2), row.getLong(3)),
                tableIds,
                compilations.listVacantNames());
        compilationListener.accept(new CompiledCatalog(watched.checksum, compilations.getDefinitions()));
        OfficeTracker.Write officeStep = OfficeTracker.prepareCatalogStep(
                snapshot, compilations.getTarget().bindings());
        List<@Nullable Object> parameters = new ArrayList<>(Arrays.<@Nullable Object>asList(
                watched.relations,
                watched.types,
                watched.checksum,
                compilations.listVacantNames(),
                state.formatJson(),
                compilations.getTarget().bindings(),
                compilations.activeRules(),
                compilations.active().bindings(),
                pending == null ? null : pending.definition().id()));
        parameters.addAll(officeStep.parameters());
        List<String> statements = new ArrayList<>(List.of(APPEND_STATE, officeStep.sql()));
        WriteNames.addStatement(compilations.active(), statements, parameters);
        addStatementTables(snapshot, compilations.getTarget(), statements, parameters);
        Sql.executeUpdate(snapshot, String.join(";\n", statements) + ";\nCOMMIT", parameters.toArray());
        snapshot.setAutoCommit(true);
        unreachedTableListener.accept(unreachedTables);
        triggers.normalizeTriggers();
        return true;
    }

    /** Adds the statement that stores which tables have {@code capture: statement}. */
    private static void addStatementTables(
            Connection snapshot, Compilation target, List<String> statements, List<@Nullable Object> parameters)
            throws SQLException {
        if (SourceFormat.readFormat(snapshot).isAtLeast(SourceFormat.V7)) {
            statements.add(Sql.getResource(CatalogRecorder.class, "store-statement-tables.sql"));
            parameters.add(target.statementRelationIds().stream()
                    .mapToLong(Long::longValue)
                    .toArray());
        }
    }

    private static DeliveryPolicy readPolicy(
            Connection snapshot, Compilations compilations, Optional<CatalogState> latest) throws SQLException {
        DeliveryPolicy policy =
                PolicyReader.readPolicy(snapshot).withDeclarations(PolicyReader.readDeclarations(snapshot));
        // A resume waits for the activation, because the active definition may be the mistake that the pause withholds.
        return compilations.pending() == null
                ? policy
                : policy.withPausesOf(latest.map(CatalogState::policy).orElse(DeliveryPolicy.UNRESTRICTED))
                        .withDroppedKeyParentIds(compilations.droppedKeyParentIds());
    }

    private static CatalogState readState(
            Connection snapshot,
            Compilation compilation,
            Map<Long, TableFingerprint> previous,
            DeliveryPolicy policy,
            CatalogState.@Nullable Removals removals,
            @Nullable CatalogState pending)
            throws SQLException {
        List<TableFingerprint> tables = TableFingerprint.readFingerprints(snapshot, compilation.identities(), previous);
        return new CatalogState(
                compilation.definition().id(),
                tables,
                pending == null ? compilation.tablesAwaitingInit() : pending.tablesAwaitingInit(),
                pending == null ? compilation.columnsAwaitingInit() : pending.columnsAwaitingInit(),
                findEmptyPartitions(snapshot, tables, previous),
                policy,
                removals,
                pending);
    }

    /** Returns the ids of those partitions of {@code tables} that {@code previous} lacks and that have no row in the snapshot. */
    private static List<Long> findEmptyPartitions(
            Connection snapshot, List<TableFingerprint> tables, Map<Long, TableFingerprint> previous)
            throws SQLException {
        long[] newIds = tables.stream()
                .flatMap(table -> table.leaves().keySet().stream()
                        .filter(id -> !previous.getOrDefault(table.id(), table)
                                .leaves()
                                .containsKey(id)))
                .mapToLong(Long::longValue)
                .toArray();
        return newIds.length == 0 || !SourceFormat.readFormat(snapshot).isAtLeast(SourceFormat.V7)
                ? List.of()
                : Sql.queryRows(
                        snapshot,
                        Sql.getResource(CatalogRecorder.class, "list-empty-relations.sql"),
                        row -> row.getLong(1),
                        (Object) newIds);
    }
}
