package dev.slicerelay.source;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.io.Statements;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Reads a user's table. The table's lock ends in the same round trip, so that a paused client cannot block DDL. */
public final class TableProbe {
    /** The SQLSTATE of a query that has exceeded its timeout. */
    public static final String QUERY_CANCELED_STATE = "57014";

    private TableProbe() {}

    /** The transaction stays usable after a failure. */
    public static <T> List<T> queryRows(Connection connection, String query, RowMapper<T> mapper) throws SQLException {
        if (connection.getAutoCommit()) {
            return Sql.queryUnprepared(connection, query, mapper);
        }
        String rollback = "ROLLBACK TO probe; RELEASE probe";
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            boolean hasRows = statement.execute(
                    "SAVEPOINT probe; SET LOCAL statement_timeout = '20s'; " + query + "; " + rollback);
            while (!hasRows) {
                hasRows = statement.getMoreResults();
            }
            try (ResultSet result = statement.getResultSet()) {
                return Statements.mapRows(result, mapper);
            }
        } catch (SQLException e) {
            if (!connection.isClosed()) {
                Sql.executeScript(connection, rollback);
            }
            throw e;
        }
    }
}
