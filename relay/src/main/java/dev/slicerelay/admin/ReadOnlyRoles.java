package dev.slicerelay.admin;

import static dev.slicerelay.admin.MonitorFunction.SCHEMA;
import static dev.slicerelay.admin.SourceStateStore.loadStatement;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.io.Statements;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The roles that may run {@code status}, {@code wait} and {@code moves}. They get no privilege on the schema {@code slicerelay}, only on the
 * {@link MonitorFunction}s in a schema of their own, which exists while there is such a role.
 */
public final class ReadOnlyRoles {
    private static final long LOCK_KEY = "slicerelay grant".hashCode();

    private ReadOnlyRoles() {}

    /** Lets {@code source} use the functions, if its role is a read-only one. */
    public static void routeStatements(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            if (Sql.queryOneRow(connection, loadStatement("is-read-only-role.sql"), row -> row.getBoolean(1))) {
                source.routeStatements(MonitorFunction.listFunctions().stream()
                        .collect(Collectors.toMap(MonitorFunction::sql, MonitorFunction::formatCall)));
            }
        }
    }

    /** Returns all read-only roles, which now include {@code role}. */
    public static Set<String> grantRole(Source source, String role) throws SQLException {
        Installation.requireInstalled(source);
        try (Connection connection = source.getConnection()) {
            if (!SourceStateStore.hasMoveTables(connection)) {
                throw new ConfigurationException(
                        "read-only roles need source format 7; once every relay runs this release,"
                                + " raise the format with: slicerelay init --source URL --rules FILE");
            }
            boolean isOwner = Sql.queryFirstRow(
                            connection, loadStatement("has-owner-privileges.sql"), row -> row.getBoolean(1), role)
                    .orElseThrow(() ->
                            new ConfigurationException("role " + role + " does not exist; create it with: CREATE ROLE "
                                    + Statements.quoteIdentifier(role) + " LOGIN PASSWORD '...'"));
            if (isOwner) {
                throw new ConfigurationException("role " + role
                        + " has the privileges of the installation's owner, so it reads everything; use another role");
            }
        }
        return changeRoles(source, roles -> roles.add(role));
    }

    /** Returns the read-only roles that remain. */
    public static Set<String> revokeRole(Source source, String role) throws SQLException {
        Installation.requireInstalled(source);
        return changeRoles(source, roles -> {
            if (!roles.remove(role)) {
                throw new ConfigurationException("role " + role + " is not a read-only role; those are: "
                        + (roles.isEmpty() ? "none" : String.join(", ", roles)));
            }
        });
    }

    /** Replaces the functions, if there are any, by those of this release. */
    public static void updateFunctions(Source source) throws SQLException {
        changeExistingRoles(source, _ -> {});
    }

    public static void revokeAllRoles(Source source) throws SQLException {
        changeExistingRoles(source, Set::clear);
    }

    private static void changeExistingRoles(Source source, Consumer<Set<String>> change) throws SQLException {
        try (Connection connection = source.getConnection()) {
            if (findSchema(connection).filter(Map.Entry::getKey).isEmpty()) {
                return;
            }
        }
        var _ = changeRoles(source, change);
    }

    /** Returns whether {@code grant} has created the schema, and its roles. */
    private static Optional<Map.Entry<Boolean, List<String>>> findSchema(Connection connection) throws SQLException {
        return Sql.queryFirstRow(
                connection,
                loadStatement("read-monitor-schema.sql"),
                row -> Map.entry(
                        row.getBoolean(1), List.of((String[]) row.getArray(2).getArray())));
    }

    /** Recreates the schema in one transaction. */
    private static Set<String> changeRoles(Source source, Consumer<Set<String>> change) throws SQLException {
        try (Connection connection = source.openConnection()) {
            connection.setAutoCommit(false);
            Sql.executeScript(connection, "SELECT pg_advisory_xact_lock(" + LOCK_KEY + ")");
            Optional<Map.Entry<Boolean, List<String>>> schema = findSchema(connection);
            if (schema.isPresent() && !schema.get().getKey()) {
                throw new ConfigurationException(
                        "the source has a schema named " + SCHEMA + " that grant did not create; rename or drop it");
            }
            Set<String> roles = new TreeSet<>(schema.map(Map.Entry::getValue).orElse(List.of()));
            change.accept(roles);
            if (schema.isPresent()) {
                Sql.executeScript(connection, loadStatement("drop-monitor-schema.sql"));
            }
            if (!roles.isEmpty()) {
                createSchema(connection, roles);
            }
            connection.commit();
            return roles;
        }
    }

    private static void createSchema(Connection connection, Set<String> roles) throws SQLException {
        Sql.executeScript(connection, loadStatement("create-monitor-schema.sql"));
        for (MonitorFunction function : MonitorFunction.listFunctions()) {
            Sql.executeScript(
                    connection,
                    function.formatCreation(connection) + "; COMMENT ON FUNCTION " + SCHEMA + "." + function.name()
                            + " IS 'Created by slicerelay grant'");
        }
        String grantees = roles.stream().map(Statements::quoteIdentifier).collect(Collectors.joining(", "));
        Sql.executeScript(connection, loadStatement("revoke-default-privileges.sql"));
        Sql.executeScript(
                connection,
                "GRANT USAGE ON SCHEMA " + SCHEMA + " TO " + grantees + "; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA "
                        + SCHEMA + " TO " + grantees);
    }
}
