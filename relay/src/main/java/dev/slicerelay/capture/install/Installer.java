package dev.slicerelay.capture.install;

import dev.slicerelay.capture.Declaration;
import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.horizon.Activation;
import dev.slicerelay.capture.horizon.CatalogRecorder;
import dev.slicerelay.capture.horizon.Compilations;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.horizon.RestoreGuard;
import dev.slicerelay.capture.horizon.RestoreMarker;
import dev.slicerelay.capture.policy.Declarations;
import dev.slicerelay.capture.policy.OfficeTracking;
import dev.slicerelay.capture.status.Publications;
import dev.slicerelay.capture.trigger.Triggers;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.compile.Compilation;
import dev.slicerelay.rules.compile.RulesCompiler;
import dev.slicerelay.rules.compile.RulesRewriter;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.CaptureConnections;
import dev.slicerelay.source.LocalCommits;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.RetryLimit;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Creates, changes and removes capture in a source while its writers keep working. */
public final class Installer {
    private static final Duration LOCK_RETRY_TIMEOUT = Duration.ofMinutes(10);
    private static final RetryLimit RETRY_LIMIT = new RetryLimit(LOCK_RETRY_TIMEOUT);

    private final Source source;

    private record CompiledRules(String text, Compilation compilation) {}

    public Installer(Source source) {
        this.source = source;
    }

    /** Installs or replaces the rules, which take effect at one horizon, once relays have prepared them. Invalid rules change nothing. */
    public Definition install(RulesFile rules) throws SQLException {
        return install(rules, _ -> {});
    }

    /** As {@link #install(RulesFile)}. {@code impactCheck} runs before any change, and throws to prevent it. */
    public Definition install(RulesFile rules, Consumer<RulesImpact> impactCheck) throws SQLException {
        try (Connection connection = openExclusiveConnection()) {
            CompiledRules compiled = selectRules(rules);
            Compilation compilation = compiled.compilation();
            Publications.requireUnpublished(connection);
            impactCheck.accept(RulesImpact.readImpact(connection, compilation));
            if (Installation.readVersion(connection) == SourceFormat.V6.getVersion()
                    && Installation.findRules(connection).isPresent()
                    && !Installation.hasNewOrigin(connection)) {
                // The raise keeps the identities of format 6, which must then be current.
                OfficeTracking.tryTrackPresent(source);
            }
            // A restored dump of an older schema is migrated too, because accept-history needs format 6 or later.
            boolean hadReceiptTable = Installation.readVersion(connection) == SourceSchema.VERSION;
            SourceSchema.migrateSchema(connection, LOCK_RETRY_TIMEOUT);
            if (rules.hasWrites() && !hadReceiptTable) {
                compiled = selectRules(rules);
                compilation = compiled.compilation();
            }
            // The dry run of accept-history cannot compile bindings of version 1.
            if (Installation.hasNewOrigin(connection)
                    && Installation.findBindings(connection)
                            .filter(Compilation::lacksApprovedTables)
                            .isPresent()) {
                storeRules(connection, compiled, false);
            }
            Installation.requireSameOrigin(connection);
            createRestoreMarker(connection);
            // Triggers come first, so that relays keep delivering under the old rules while a table's lock is
            // unavailable.
            Triggers triggers = new Triggers(connection, RETRY_LIMIT);
            long[] tableIds = compilation.getRelationIds();
            SourceSchema.transferSchema(connection, tableIds, LOCK_RETRY_TIMEOUT);
            SourceSchema.retireSharedFunctions(connection, tableIds, LOCK_RETRY_TIMEOUT);
            triggers.createTriggers(Triggers.findUncapturedTables(connection, tableIds, false));
            boolean replacesRestoredRules = Sql.queryOneRow(
                    connection, Sql.getResource(Installer.class, "has-lost-rules.sql"), row -> row.getBoolean(1));
            if (Installation.findRules(connection).isPresent() && takesTablesFromOffices(compilation)) {
                Declarations.storeDeclaration(connection, Declaration.MIGRATION, "", "{}");
            }
            storeRules(connection, compiled, replacesRestoredRules);
            CatalogRecorder.recordCatalog(source, RETRY_LIMIT);
            // That state says which tables are to have statement triggers.
            List<String> outdatedTables = Triggers.findUncapturedTables(connection, tableIds, true);
            triggers.replaceTriggersUnlessLocked(outdatedTables);
            if (Activation.activateWithoutRelays(connection) || !outdatedTables.isEmpty()) {
                CatalogRecorder.recordCatalog(source, RETRY_LIMIT);
            }
            SourceSchema.disableRetiredFunctions(connection, LOCK_RETRY_TIMEOUT);
            triggers.dropTriggers(Triggers.findOtherCapturedTables(connection, readNeededTableIds()));
            triggers.normalizeTriggers();
            triggers.logIneligibleTables();
            return compilation.definition();
        }
    }

    /**
     * Returns the installed rules if {@code rules} repeats them to complete an upgrade or a move of the source. The operator has no
     * choice but to run that init, so it must neither approve a table nor refuse the rules that relays follow.
     */
    private Optional<CompiledRules> findRepeatedRules(RulesFile rules) throws SQLException {
        try (Connection snapshot = CaptureConnections.openSnapshotConnection(source)) {
            Installation.BoundText stored =
                    Installation.findBoundText(snapshot, false).orElse(null);
            if (stored == null
                    || stored.bindings() == null
                    || (Installation.readVersion(snapshot) == SourceSchema.VERSION
                            && CatalogState.findLatestState(snapshot).isPresent())
                    || !List.of(stored.text(), RulesRewriter.updateNames(snapshot, stored.text(), stored.bindings()))
                            .contains(rules.getText())) {
                return Optional.empty();
            }
            Compilation compilation = RulesCompiler.compile(
                    snapshot, RulesFile.parse(stored.text()), Compilation.upgradeBindings(stored.bindings()));
            return Optional.of(new CompiledRules(stored.text(), compilation));
        } catch (ConfigurationException _) {
            // The installed rules no longer fit, or their release had no approval.
            return Optional.empty();
        }
    }

    /** With {@code isImmediate}, the rules are never pending, because the active ones must not deliver meanwhile. */
    private static void storeRules(Connection connection, CompiledRules compiled, boolean isImmediate)
            throws SQLException {
        Sql.executeUpdate(
                connection,
                Sql.getResource(Installer.class, "store-rules.sql") + ";\n"
                        + ControlLog.open(connection)
                                .formatAppend(Sql.getResource(Installer.class, "record-rules.sql")),
                compiled.text(),
                compiled.compilation().bindings(),
                compiled.compilation().definition().id(),
                isImmediate);
    }

    private static void createRestoreMarker(Connection connection) throws SQLException {
        Retries.retryConflicts(LOCK_RETRY_TIMEOUT, _ -> Sql.executeUpdate(connection, RestoreMarker.CREATION_SCRIPT));
    }

    private boolean takesTablesFromOffices(Compilation compilation) throws SQLException {
        try (Connection snapshot = CaptureConnections.openSnapshotConnection(source)) {
            return !RestoreGuard.findLostTables(snapshot, compilation).isEmpty();
        }
    }

    /** The active definition keeps its triggers while another is pending. */
    private long[] readNeededTableIds() throws SQLException {
        try (Connection snapshot = CaptureConnections.openSnapshotConnection(source)) {
            return Compilations.compileRules(snapshot).listRelationIds();
        }
    }

    /** Removes the triggers and the schema. Returns false if nothing was installed. */
    public boolean uninstall() throws SQLException {
        try (Connection connection = openExclusiveConnection();
                LocalCommits _ = LocalCommits.openScope(connection)) {
            if (!Installation.hasSchema(connection)) {
                return false;
            }
            List<String> foreignObjects = Sql.queryRows(
                    connection, Sql.getResource(Installer.class, "read-foreign-objects.sql"), row -> row.getString(1));
            if (!foreignObjects.isEmpty()) {
                throw new ConfigurationException(
                        "removing the schema slicerelay would also drop objects that init did not create;"
                                + " move or drop them first: " + String.join(", ", foreignObjects));
            }
            // Without rules, running relays stop instead of recreating the triggers.
            Sql.executeUpdate(connection, Sql.getResource(Installer.class, "clear-rules.sql"));
            new Triggers(connection, RETRY_LIMIT)
                    .dropTriggers(Triggers.findOtherCapturedTables(connection, new long[0]));
            SourceSchema.dropSchema(connection, LOCK_RETRY_TIMEOUT);
            return true;
        }
    }

    /** Makes the source's current content authoritative for offices whose positions belong to another history. */
    public void acceptHistory() throws SQLException {
        try (Connection connection = openExclusiveConnection()) {
            Installation.readRules(connection);
            createRestoreMarker(connection);
            String script = Sql.getResource(Installer.class, "accept-history.sql");
            Retries.retryConflicts(LOCK_RETRY_TIMEOUT, _ -> Sql.executeUpdate(connection, script));
        }
    }

    /** Compiles {@code rules} as {@link #install} would, and changes nothing. */
    public Compilation compileRules(RulesFile rules) throws SQLException {
        return selectRules(rules).compilation();
    }

    private CompiledRules selectRules(RulesFile rules) throws SQLException {
        Optional<CompiledRules> installed = findRepeatedRules(rules);
        if (installed.isPresent()
                && !(installed.get().compilation().tablesAwaitingInit().isEmpty()
                        && installed.get().compilation().columnsAwaitingInit().isEmpty())) {
            return installed.get();
        }
        try (Connection snapshot = CaptureConnections.openSnapshotConnection(source)) {
            // A former name in a repeated file may now denote another object.
            if (installed.isPresent()
                    && installed.get().text().equals(rules.getText())
                    && !RulesRewriter.updateNames(
                                    snapshot,
                                    rules.getText(),
                                    installed.get().compilation().bindings())
                            .equals(rules.getText())) {
                return installed.get();
            }
            return new CompiledRules(
                    rules.getText(),
                    RulesCompiler.rebind(
                            snapshot, rules, Installation.findBindings(snapshot).orElse(null)));
        } catch (ConfigurationException e) {
            return installed.orElseThrow(() -> e);
        }
    }

    /** Returns the login roles that can dump the rest of the database, but not the schema {@code slicerelay}. */
    public List<DumpRole> listAffectedDumpRoles() throws SQLException {
        try (Connection connection = source.getConnection()) {
            return Sql.queryRows(
                    connection,
                    Sql.getResource(Installer.class, "read-affected-dump-roles.sql"),
                    row -> new DumpRole(row.getString(1), row.getBoolean(2), row.getBoolean(3)));
        }
    }

    /** Opens a session that excludes other installers until it is closed. */
    private Connection openExclusiveConnection() throws SQLException {
        return Retries.retryConflicts(
                LOCK_RETRY_TIMEOUT,
                _ -> CaptureConnections.openConnection(source, Sql.getResource(Installer.class, "lock-installer.sql")));
    }
}
