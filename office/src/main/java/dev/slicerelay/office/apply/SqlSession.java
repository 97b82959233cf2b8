package dev.slicerelay.office.apply;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.CoreStatement;

/** A JDBC connection with a bounded cache of prepared statements. Not thread-safe. */
final class SqlSession implements AutoCloseable {
    private static final int MAX_CACHED_STATEMENTS = 192;
    private static final int FETCH_SIZE = 1000;

    private final Connection connection;
    private final LinkedHashMap<String, PreparedStatement> statements = new LinkedHashMap<>(16, 0.75f, true);

    /** Converts the current row of a result. */
    @FunctionalInterface
    interface RowMapper<T> {
        T mapRow(ResultSet result) throws SQLException;
    }

    /** A consumer that uses a database. */
    @FunctionalInterface
    interface SqlConsumer<T> {
        void accept(T value) throws SQLException;
    }

    /** An action that uses a database. */
    @FunctionalInterface
    interface SqlAction {
        void run() throws SQLException;
    }

    SqlSession(Connection connection) {
        this.connection = connection;
    }

    Connection getConnection() {
        return connection;
    }

    /** Returns a cached statement, which the caller must not close. */
    PreparedStatement prepareStatement(String sql) throws SQLException {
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
    void executeSql(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Executes the statements of a resource, which blank lines separate. */
    void executeScript(String resource) throws SQLException {
        for (String sql : SqlText.loadResource(resource).split(";\\R\\R", -1)) {
            executeSql(sql);
        }
    }

    int executeUpdate(String sql, @Nullable Object... parameters) throws SQLException {
        return bindParameters(sql, parameters).executeUpdate();
    }

    <T> List<T> queryList(String sql, RowMapper<T> mapper, @Nullable Object... parameters) throws SQLException {
        List<T> rows = new ArrayList<>();
        try (ResultSet result = bindParameters(sql, parameters).executeQuery()) {
            while (result.next()) {
                rows.add(mapper.mapRow(result));
            }
        }
        return rows;
    }

    long queryLong(String sql, @Nullable Object... parameters) throws SQLException {
        return queryList(sql, result -> result.getLong(1), parameters).getFirst();
    }

    boolean hasRows(String sql, @Nullable Object... parameters) throws SQLException {
        return !queryList(sql + " LIMIT 1", result -> true, parameters).isEmpty();
    }

    /** Streams a result of any size. */
    void scanRows(String sql, SqlConsumer<ResultSet> consumer) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(FETCH_SIZE);
            try (ResultSet result = statement.executeQuery(sql)) {
                while (result.next()) {
                    consumer.accept(result);
                }
            }
        }
    }

    /** Returns the cached statement for {@code sql} with {@code parameters} set. */
    PreparedStatement bindParameters(String sql, @Nullable Object... parameters) throws SQLException {
        PreparedStatement statement = prepareStatement(sql);
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
