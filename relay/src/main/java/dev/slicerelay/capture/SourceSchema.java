package dev.slicerelay.capture;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Creates the schema {@code slicerelay}, or migrates it in place.
 *
 * <p>The same scripts, in one transaction, reach the current version from no schema, from an older version, and from the
 * empty tables of a schema-only dump. So each script is idempotent and keeps existing rows. None locks a user's table or
 * an existing journal segment against writers.
 */
final class SourceSchema {
    static final int VERSION = 4;
    static final int NOT_INSTALLED = 0;

    private static final int OLDEST_MIGRATABLE_VERSION = 3;
    private static final List<String> SCRIPT_NAMES = List.of(
            "create-tables.sql",
            "create-trigger-functions.sql",
            "create-trigger-change-functions.sql",
            "create-horizon-functions.sql");

    private SourceSchema() {}

    /** Returns the format version or {@link #NOT_INSTALLED}, and refuses a version that cannot be migrated. */
    static int readVersion(Connection connection) throws SQLException {
        if (!Installation.hasSchema(connection)) {
            return NOT_INSTALLED;
        }
        int version = Sql.queryFirstRow(connection, getScript("read-format-version.sql"), row -> row.getInt(1))
                .orElse(NOT_INSTALLED);
        if (version != NOT_INSTALLED && (version < OLDEST_MIGRATABLE_VERSION || version > VERSION)) {
            throw new ConfigurationException("the source's slicerelay schema has format version " + version
                    + ", but this program reads version " + VERSION + "; use the release that installed it");
        }
        return version;
    }

    /** Does nothing if the schema has the current version. {@code connection} is in autocommit mode. */
    static void migrateSchema(Connection connection, List<String> extraScripts, Duration lockRetryTimeout)
            throws SQLException {
        if (readVersion(connection) == VERSION) {
            return;
        }
        List<String> scripts = new ArrayList<>(List.of("SET LOCAL lock_timeout = '200ms'"));
        if (!Installation.hasSchema(connection)) {
            scripts.add("CREATE SCHEMA slicerelay");
        }
        SCRIPT_NAMES.forEach(name -> scripts.add(getScript(name)));
        scripts.addAll(extraScripts);
        scripts.add(getScript("mark-objects.sql"));
        scripts.add(String.format(Locale.ROOT, getScript("store-format-version.sql"), VERSION));
        Retries.retryConflicts(lockRetryTimeout, _ -> {
            runTransaction(connection, scripts);
            return true;
        });
    }

    /** Sends COMMIT with the statements, so that a paused client holds no lock. */
    private static void runTransaction(Connection connection, List<String> scripts) throws SQLException {
        try {
            Sql.executeScript(connection, "BEGIN;\n" + String.join("\n;\n", scripts) + "\n;\nCOMMIT");
        } catch (SQLException e) {
            if (!connection.isClosed()) {
                Sql.executeScript(connection, "ROLLBACK");
            }
            switch (String.valueOf(e.getSQLState())) {
                case "42501" ->
                    throw new ConfigurationException(
                            "this role cannot create the schema slicerelay; GRANT CREATE ON DATABASE to it ("
                                    + e.getMessage() + ")",
                            e);
                case "42P06" ->
                    throw new ConfigurationException(
                            "the source has a schema named slicerelay that init did not create; rename or drop it", e);
                default -> throw e;
            }
        }
    }

    private static String getScript(String name) {
        return Sql.getResource(SourceSchema.class, name);
    }
}
