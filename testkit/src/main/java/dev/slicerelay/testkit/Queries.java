package dev.slicerelay.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Plain JDBC statements on an open connection. */
public final class Queries {
    private static final int FETCH_SIZE = 10_000;

    private Queries() {}

    /** Receives a result set that is positioned on a row. */
    public interface ResultVisitor {
        void visitRow(ResultSet result) throws SQLException;
    }

    /** Runs statements on a connection. */
    public interface ConnectionAction {
        void run(Connection connection) throws SQLException;
    }

    /** Returns true for a lost connection, a server shutdown, a deadlock or a lock timeout. */
    public static boolean isTransient(SQLException failure) {
        return String.valueOf(failure.getSQLState()).matches("(08|40|57)...|55P03");
    }

    /** Converts the row on which a result set is positioned. */
    public interface RowMapper<T> {
        T mapRow(ResultSet result) throws SQLException;
    }

    /** Runs {@code sql} as a prepared statement and converts each row. */
    public static <T> List<T> queryRows(Connection connection, String sql, RowMapper<T> mapper, Object... parameters)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            try (ResultSet result = statement.executeQuery()) {
                List<T> rows = new ArrayList<>();
                while (result.next()) {
                    rows.add(mapper.mapRow(result));
                }
                return rows;
            }
        }
    }

    public static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Visits each row of {@code sql}. Inside a transaction the result is streamed. */
    public static void forEachRow(Connection connection, String sql, ResultVisitor visitor) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(FETCH_SIZE);
            try (ResultSet result = statement.executeQuery(sql)) {
                while (result.next()) {
                    visitor.visitRow(result);
                }
            }
        }
    }

    /** Returns the first column of each row of {@code sql}. */
    public static List<String> queryStrings(Connection connection, String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        forEachRow(connection, sql, result -> values.add(result.getString(1)));
        return values;
    }

    public static List<String> getStringList(ResultSet result, String columnName) throws SQLException {
        return List.of((String[]) result.getArray(columnName).getArray());
    }

    public static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quoteLiteral(String value) {
        return "'" + value.replace("'", "''") + "'";
    }

    /** Returns the text of the resource {@code name} in the package of {@code owner}. */
    public static String loadResource(Class<?> owner, String name) {
        try (InputStream input = requireNonNull(owner.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
