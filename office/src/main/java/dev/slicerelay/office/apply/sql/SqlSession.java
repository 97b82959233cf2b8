package dev.slicerelay.office.apply.sql;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.io.Statements;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.CoreStatement;

/** A JDBC connection with a bounded cache of prepared statements. Not thread-safe. */
public final class SqlSession implements AutoCloseable {
    private static final int MAX_CACHED_STATEMENTS = 192;
    private static final int FETCH_ROW_COUNT = 512;

    private final @Nullable ConnectionFactory connectionFactory;
    private final LinkedHashMap<String, PreparedStatement> statements = new LinkedHashMap<>(16, 0.75f, true);
    private Connection connection;
    private boolean hasStaleFunctions;

    /** Opens a configured connection. */
    @FunctionalInterface
    public interface ConnectionFactory {
        /** Closes {@code previous}, if any, also on a failure. */
        Connection openConnection(@Nullable Connection previous) throws SQLException;
    }

    /** A consumer that uses a database. */
    @FunctionalInterface
    public interface SqlConsumer<T> {
        void accept(T value) throws SQLException;
    }

    /** An action that uses a database. */
    @FunctionalInterface
    public interface SqlAction {
        void run() throws SQLException;
    }

    public SqlSession(Connection connection) {
        this.connection = connection;
        connectionFactory = null;
    }

    /** Opens a session that supports {@link #replaceConnection}. */
    public SqlSession(ConnectionFactory connectionFactory) throws SQLException {
        this.connectionFactory = connectionFactory;
        connection = connectionFactory.openConnection(null);
    }

    /** Records that the server may have compiled functions for this connection with column types that no longer apply. */
    public void markFunctionsStale() {
        hasStaleFunctions = true;
    }

    /** Returns whether {@link #markFunctionsStale} was called since the last poll. */
    public boolean pollStaleFunctions() {
        boolean result = hasStaleFunctions;
        hasStaleFunctions = false;
        return result;
    }

    /** Replaces the connection by a new one. If that fails, the session stays closed. */
    public void replaceConnection() throws SQLException {
        statements.clear();
        connection = Objects.requireNonNull(connectionFactory).openConnection(connection);
    }

    public Connection getConnection() {
        return connection;
    }

    /** Returns a cached statement, which the caller must not close. */
    public PreparedStatement prepareStatement(String sql) throws SQLException {
        PreparedStatement statement = statements.get(sql);
        // The SQLite driver finalizes a statement after most errors, and isClosed does not show that.
        if (statement == null || (statement instanceof CoreStatement sqlite && sqlite.pointer.isClosed())) {
            statement = connection.prepareStatement(sql);
            statements.put(sql, statement);
            if (statements.size() > MAX_CACHED_STATEMENTS) {
                statements.pollFirstEntry().getValue().close();
            }
        }
        return statement;
    }

    /** Executes {@code sql} without caching it. */
    public void executeSql(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Executes the statements of a resource, which blank lines separate. */
    public void executeScript(String resource) throws SQLException {
        executeStatements(SqlText.loadResource(resource));
    }

    /** Executes the statements of {@code script}, which blank lines separate. */
    public void executeStatements(String script) throws SQLException {
        for (String sql : script.split(";\\R\\R", -1)) {
            executeSql(sql);
        }
    }

    public int executeUpdate(String sql, @Nullable Object... parameters) throws SQLException {
        PreparedStatement statement = bindParameters(sql, parameters);
        int rowCount = statement.executeUpdate();
        if (parameters.length > 0) {
            // The cached statement would keep a large image on the heap.
            statement.clearParameters();
        }
        return rowCount;
    }

    public <T> List<T> queryList(String sql, RowMapper<T> mapper, @Nullable Object... parameters) throws SQLException {
        return Statements.queryRows(prepareStatement(sql), mapper, parameters);
    }

    public long queryLong(String sql, @Nullable Object... parameters) throws SQLException {
        return queryList(sql, result -> result.getLong(1), parameters).getFirst();
    }

    public boolean hasRows(String sql, @Nullable Object... parameters) throws SQLException {
        return !queryList(sql + " LIMIT 1", result -> true, parameters).isEmpty();
    }

    /** Streams any number of rows. They must be small, because the driver may buffer {@link #FETCH_ROW_COUNT}. */
    public void scanRows(String sql, SqlConsumer<ResultSet> consumer) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(FETCH_ROW_COUNT);
            try (ResultSet result = statement.executeQuery(sql)) {
                while (result.next()) {
                    consumer.accept(result);
                }
            }
        }
    }

    /** Returns the cached statement for {@code sql} with {@code parameters} set. */
    public PreparedStatement bindParameters(String sql, @Nullable Object... parameters) throws SQLException {
        PreparedStatement statement = prepareStatement(sql);
        Statements.bindParameters(statement, parameters);
        return statement;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
