package dev.slicerelay.source;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.io.Statements;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Sends several statements in one round trip. Unless they contain COMMIT, they form one transaction. Not thread-safe.
 *
 * <p>The driver waits between statements once it has had to ask the server for a parameter's type, so no parameter is null.
 */
public final class StatementPipeline implements AutoCloseable {
    private final Connection connection;
    private final StringJoiner sql = new StringJoiner(";\n");
    private final List<Object> parameters = new ArrayList<>();
    private @Nullable PreparedStatement statement;

    public StatementPipeline(Connection connection) {
        this.connection = connection;
    }

    public void addStatements(String statements, Object... statementParameters) {
        sql.add(statements);
        parameters.addAll(List.of(statementParameters));
    }

    /** Returns the result of the next query. The first call executes all statements, and fails if any of them does. */
    public <T> List<T> readRows(RowMapper<T> mapper) throws SQLException {
        boolean isQuery;
        if (statement == null) {
            statement = connection.prepareStatement(sql.toString());
            Statements.bindParameters(statement, parameters.toArray());
            isQuery = statement.execute();
        } else {
            isQuery = statement.getMoreResults();
        }
        while (!isQuery && statement.getUpdateCount() >= 0) {
            isQuery = statement.getMoreResults();
        }
        try (ResultSet result = statement.getResultSet()) {
            return Statements.mapRows(result, mapper);
        }
    }

    @Override
    public void close() throws SQLException {
        if (statement != null) {
            statement.close();
        }
    }
}
