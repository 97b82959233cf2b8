package dev.slicerelay.capture.install;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.horizon.RestoreMarker;
import dev.slicerelay.capture.trigger.Triggers;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.catalog.VirtualColumns;
import dev.slicerelay.source.Migrations;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * Creates, migrates and drops the schema {@code slicerelay}.
 *
 * <p>One transaction reaches the current format from no schema, from an older format, and from the empty tables of a schema-only
 * dump. It runs the missing {@link Migrations}, and then replaces all functions. No script locks a user's table or waits for a writer.
 */
final class SourceSchema {
    static final int VERSION = SourceFormat.CURRENT.getVersion();

    private static final String SEPARATOR = "\n;\n";
    private static final String DUPLICATE_SCHEMA = "42P06";
    private static final List<String> FUNCTION_SCRIPTS = List.of(
            "create-segment-functions.sql",
            "create-transition-functions.sql",
            "create-trigger-functions.sql",
            "create-trigger-state-functions.sql",
            "create-trigger-change-functions.sql",
            "create-horizon-functions.sql",
            "create-copy-functions.sql",
            "create-write-functions.sql",
            "create-control-functions.sql");

    private SourceSchema() {}

    /** Does nothing if the schema has the current format. {@code connection} is in autocommit mode. */
    static void migrateSchema(Connection connection, Duration lockRetryTimeout) throws SQLException {
        int version = Installation.readVersion(connection);
        if (version == VERSION) {
            return;
        }
        if (version != Installation.NOT_INSTALLED) {
            requireNoOlderRelay(connection, version);
        }
        List<String> scripts = new ArrayList<>();
        if (!Installation.hasSchema(connection)) {
            requireCreatePrivilege(connection);
            scripts.add("CREATE SCHEMA slicerelay");
        }
        scripts.addAll(Migrations.listScripts(version));
        FUNCTION_SCRIPTS.forEach(name -> scripts.add(getScript(name)));
        scripts.add(VirtualColumns.INSTALLED.formatFunction());
        scripts.add(RestoreMarker.CREATION_SCRIPT);
        scripts.add(Sql.getResource(Triggers.class, "update-trigger-privileges.sql"));
        scripts.add(getScript("mark-objects.sql"));
        scripts.add(String.format(Locale.ROOT, getScript("store-format-version.sql"), VERSION));
        // Last, because its locks delay writers until the commit.
        scripts.add(getScript("protect-segments.sql"));
        runTransaction(connection, scripts, lockRetryTimeout);
    }

    /** Makes the role that owns the tables {@code tableIds} the schema's owner, in place of one of its members. */
    static void transferSchema(Connection connection, long[] tableIds, Duration lockRetryTimeout) throws SQLException {
        String script = String.format(Locale.ROOT, getScript("transfer-schema.sql"), Arrays.toString(tableIds));
        runTransaction(connection, List.of(script), lockRetryTimeout);
    }

    /**
     * Replaces each trigger function that a trigger on another role's table calls, since only that role can drop the trigger.
     * The tables {@code tableIds} then need new triggers, after which {@link #disableRetiredFunctions} must follow.
     */
    static void retireSharedFunctions(Connection connection, long[] tableIds, Duration lockRetryTimeout)
            throws SQLException {
        String script = getScript("retire-shared-functions.sql").replace("{table_ids}", Arrays.toString(tableIds));
        runTransaction(connection, List.of(script, getScript("mark-objects.sql")), lockRetryTimeout);
    }

    static void disableRetiredFunctions(Connection connection, Duration lockRetryTimeout) throws SQLException {
        runTransaction(connection, List.of(getScript("disable-retired-functions.sql")), lockRetryTimeout);
    }

    static void dropSchema(Connection connection, Duration lockRetryTimeout) throws SQLException {
        runTransaction(connection, List.of("DROP SCHEMA slicerelay CASCADE"), lockRetryTimeout);
    }

    /** An older relay that starts after this check stops at the next horizon, because the raise begins a new catalog state. */
    private static void requireNoOlderRelay(Connection connection, int version) throws SQLException {
        List<String> relays =
                Sql.queryRows(connection, getScript("read-older-relays.sql"), row -> row.getString(1), VERSION);
        if (!relays.isEmpty()) {
            throw new ConfigurationException("init would raise the source's format from version " + version + " to "
                    + VERSION + ", which these running relays cannot use: " + String.join(", ", relays)
                    + ". Nothing was changed. "
                    + (version < SourceFormat.V6.getVersion()
                            ? "Stop them"
                            : "Restart them with this release, one at a time")
                    + ", and then run init again");
        }
    }

    private static void requireCreatePrivilege(Connection connection) throws SQLException {
        if (!Sql.queryOneRow(connection, getScript("has-create-privilege.sql"), row -> row.getBoolean(1))) {
            throw new ConfigurationException(
                    "this role cannot create the schema slicerelay; GRANT CREATE ON DATABASE to it");
        }
    }

    /** Sends COMMIT with the statements, so that a paused client holds no lock. */
    private static void runTransaction(Connection connection, List<String> scripts, Duration lockRetryTimeout)
            throws SQLException {
        String transaction =
                String.join(SEPARATOR, getScript("begin-schema-change.sql"), String.join(SEPARATOR, scripts), "COMMIT");
        Retries.retryConflicts(lockRetryTimeout, _ -> {
            try {
                Sql.executeScript(connection, transaction);
                return true;
            } catch (SQLException e) {
                if (!connection.isClosed()) {
                    Sql.executeScript(connection, "ROLLBACK");
                }
                if (DUPLICATE_SCHEMA.equals(e.getSQLState())) {
                    throw new ConfigurationException(
                            "the source has a schema named slicerelay that init did not create; rename or drop it", e);
                }
                if (Retries.isConflict(e) && !Retries.isContention(e)) {
                    throw new ConfigurationException("cannot change the schema slicerelay: " + e.getMessage(), e);
                }
                throw e;
            }
        });
    }

    private static String getScript(String name) {
        return Sql.getResource(SourceSchema.class, name);
    }
}
