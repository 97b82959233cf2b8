package dev.slicerelay.source;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.io.RowMapper;
import dev.slicerelay.io.Statements;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Runs statements on a connection to the source. */
public final class Sql {
    private static final Map<String, String> RESOURCES = new ConcurrentHashMap<>();

    private Sql() {}

    /** Returns the cached text of the resource {@code name} in the package of {@code owner}. */
    public static String getResource(Class<?> owner, String name) {
        return RESOURCES.computeIfAbsent(
                owner.getPackageName() + "/" + name, _ -> FileOperations.readResource(owner, name));
    }

    /** Runs one or more statements that have no parameters. */
    public static void executeScript(Connection connection, String script) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(script);
        }
    }

    /** Runs one statement and returns the number of rows that it changed, or -1 for a query. */
    public static int executeUpdate(Connection connection, String sql, @Nullable Object... parameters)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            Statements.bindParameters(statement, parameters);
            statement.execute();
            return statement.getUpdateCount();
        }
    }

    public static <T> List<T> queryRows(
            Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... parameters)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            return Statements.queryRows(statement, mapper, parameters);
        }
    }

    /** Runs a query that names a user's type or enum label. A prepared statement would keep the object ids of its first execution. */
    public static <T> List<T> queryUnprepared(Connection connection, String sql, RowMapper<T> mapper)
            throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            try (ResultSet result = statement.executeQuery(sql)) {
                return Statements.mapRows(result, mapper);
            }
        }
    }

    /** Runs a query that returns a row unless a restore has yet to load its table. */
    public static <T> T queryOneRow(
            Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... parameters)
            throws SQLException {
        List<T> rows = queryRows(connection, sql, mapper, parameters);
        if (rows.isEmpty()) {
            throw new SQLException("a query of the source returned no row, as it does during a restore", "02000");
        }
        return rows.getFirst();
    }

    public static long queryLong(Connection connection, String sql, @Nullable Object... parameters)
            throws SQLException {
        return queryOneRow(connection, sql, row -> row.getLong(1), parameters);
    }

    public static <T> Optional<T> queryFirstRow(
            Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... parameters)
            throws SQLException {
        return queryRows(connection, sql, mapper, parameters).stream().findFirst();
    }
}
