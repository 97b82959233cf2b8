package dev.slicerelay.testkit;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.StringJoiner;

/** A PostgreSQL or SQLite database. Each method opens its own connection, and throws unchecked exceptions. */
public record Database(String jdbcUrl) {
    private static final String SQLITE_PREFIX = "jdbc:sqlite:";

    public static Database ofSqliteFile(Path file) {
        return new Database(SQLITE_PREFIX + file);
    }

    public boolean isSqlite() {
        return jdbcUrl.startsWith(SQLITE_PREFIX);
    }

    /** Returns the value for {@code --source} or {@code --database}: a JDBC URL or a SQLite file name. */
    public String getTarget() {
        return isSqlite() ? jdbcUrl.substring(SQLITE_PREFIX.length()) : jdbcUrl;
    }

    public Connection connect() throws SQLException {
        Properties properties = new Properties();
        if (isSqlite()) {
            properties.setProperty("busy_timeout", "60000");
        }
        return DriverManager.getConnection(jdbcUrl, properties);
    }

    /** Executes {@code sql}, which may hold several statements. PostgreSQL runs them as one transaction. */
    public void execute(String sql) {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            if (isSqlite()) {
                // sqlite-jdbc's execute stops after the first statement.
                statement.executeUpdate(sql);
            } else {
                statement.execute(sql);
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e.getMessage() + " in: " + sql, e);
        }
    }

    /** Returns each row of {@code sql} as its values joined by {@code |}, with SQL NULL as {@code null}. */
    public List<String> queryRows(String sql) {
        try (Connection connection = connect();
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
                    row.add(result.getString(index));
                }
                rows.add(row.toString());
            }
            return rows;
        } catch (SQLException e) {
            throw new IllegalStateException(e.getMessage() + " in: " + sql, e);
        }
    }

    public long queryLong(String sql) {
        return Long.parseLong(queryRows(sql).getFirst());
    }
}
