package dev.slicerelay.office.apply.sqlite.session;

import dev.slicerelay.office.apply.sql.SqlSession;
import java.sql.SQLException;
import org.sqlite.JDBC;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteJDBCLoader;
import org.sqlite.SQLiteOpenMode;

/** Opens and rolls back SQLite connections, to an office database or to a temporary one. */
public final class SqliteSessions {
    /** Also the size of a sorted run in CREATE INDEX, which is faster when it fits a processor cache. */
    public static final int WRITER_CACHE_KIB = 1024;

    public static final int BUSY_TIMEOUT_MILLIS = 5000;

    private SqliteSessions() {}

    /** Opens a connection whose transactions are controlled by SQL statements alone. */
    public static SqlSession openSession(String location, String... setupStatements) throws SQLException {
        loadNativeLibrary();
        SQLiteConfig config = new SQLiteConfig();
        config.setBusyTimeout(BUSY_TIMEOUT_MILLIS);
        config.setGetGeneratedKeys(false);
        config.setOpenMode(SQLiteOpenMode.NOMUTEX);
        SqlSession session = new SqlSession(JDBC.createConnection(JDBC.PREFIX + location, config.toProperties()));
        try {
            // In auto-commit mode the driver tries BEGIN and COMMIT after every statement.
            session.getConnection().setAutoCommit(false);
            session.executeSql("COMMIT");
            for (String sql : setupStatements) {
                session.executeSql(sql);
            }
            return session;
        } catch (SQLException e) {
            session.close();
            throw e;
        }
    }

    /** The driver itself tries to extract its library only once, so it would never recover from a full disk. */
    private static void loadNativeLibrary() throws SQLException {
        try {
            SQLiteJDBCLoader.initialize();
        } catch (Exception e) {
            throw new SQLException("cannot load the native library of SQLite: " + e.getMessage(), e);
        }
    }

    /** An error may have ended the transaction already. SAVEPOINT then opens one, so that ROLLBACK always succeeds. */
    public static void rollbackSession(SqlSession session) throws SQLException {
        session.executeSql("SAVEPOINT _slicerelay");
        session.executeSql("ROLLBACK");
    }
}
