package dev.slicerelay.office.apply.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.io.KeepAliveSocketFactory;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.PostgresUrl;
import dev.slicerelay.model.SessionProbe;
import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.dialect.Backend;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutor;

/** A PostgreSQL database. The writer's session holds an advisory lock, which keeps out a second office process. */
public final class PostgresBackend implements Backend {
    private static final long LOCK_KEY = Hashing.hashBytes("slicerelay office".getBytes(UTF_8));

    /** Held while the lock passes to the writer's next connection, so that a waiting process which acquires it in between gives it up. */
    private static final long TRANSFER_LOCK_KEY = LOCK_KEY + 1;

    private static final Set<String> CONFIGURATION_ERRORS = Set.of("28000", "28P01", "3D000");

    private final Surrogates surrogates = new Surrogates();

    private final PostgresUrl url;
    private final ServerWatchdog watchdog;
    private volatile boolean sessionVerified;
    private volatile @Nullable SqlSession writerSession;

    public PostgresBackend(PostgresUrl url) {
        this.url = url;
        watchdog = new ServerWatchdog(url);
    }

    @Override
    public Dialect openWriter() throws SQLException {
        try {
            Dialect writer = openConnection(this::openWriterConnection);
            writerSession = writer.getSession();
            return writer;
        } catch (SQLException e) {
            if (TableLocks.LOCK_NOT_AVAILABLE.equals(e.getSQLState())) {
                throw new ConfigurationException("another office process is using the database " + url, e);
            }

            throw e;
        }
    }

    private Connection openWriterConnection(@Nullable Connection previous) throws SQLException {
        Connection connection;
        try (previous) {
            connection = openConfiguredConnection(
                    "SET slicerelay.applying = on; SET slicerelay.guarding = on; SELECT pg_advisory_lock("
                            + (previous == null ? LOCK_KEY : TRANSFER_LOCK_KEY) + ")");
        }
        try {
            new SqlSession(connection)
                    .executeSql(
                            previous == null
                                    ? "SET LOCAL lock_timeout = 100; SELECT pg_advisory_xact_lock(" + TRANSFER_LOCK_KEY
                                            + ")"
                                    : "SELECT pg_advisory_lock(" + LOCK_KEY + "); SELECT pg_advisory_unlock("
                                            + TRANSFER_LOCK_KEY + ")");
            connection.commit();
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    @Override
    public Dialect openReader() throws SQLException {
        return openConnection(_ -> openConfiguredConnection(
                "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY"));
    }

    @Override
    public void invalidateFunctions() {
        SqlSession session = writerSession;
        if (session != null) {
            session.markFunctionsStale();
        }
    }

    @Override
    public void recordProgress() {
        watchdog.recordAnswer();
    }

    @Override
    public void close() {
        watchdog.close();
    }

    private SqlSession openSession(Properties properties) throws SQLException {
        try {
            return new SqlSession(watchdog.openConnection(properties));
        } catch (SQLException e) {
            if (CONFIGURATION_ERRORS.contains(String.valueOf(e.getSQLState()))) {
                throw new ConfigurationException("cannot open office database " + url + ": " + e.getMessage(), e);
            }
            throw e;
        }
    }

    private Dialect openConnection(SqlSession.ConnectionFactory factory) throws SQLException {
        SqlSession session = new SqlSession(factory);
        try {
            session.getConnection().setAutoCommit(true);
            int moneyFractionDigits = (int) session.queryLong("SELECT scale(0::money::numeric)");
            session.getConnection().setAutoCommit(false);
            return new PostgresDialect(session, new PostgresValueCodec(surrogates, moneyFractionDigits));
        } catch (SQLException e) {
            session.close();
            throw e;
        }
    }

    private Connection openConfiguredConnection(String setupSql) throws SQLException {
        Properties properties = url.properties();
        properties.putIfAbsent("ApplicationName", "slicerelay office");
        // With binary transfer, getString returns the driver's text form instead of the server's.
        properties.setProperty("binaryTransfer", "false");
        // The driver would enable it for these types regardless.
        properties.setProperty("binaryTransferDisable", "POINT,BOX");
        KeepAliveSocketFactory.configureDriver(properties);
        properties.setProperty("preferQueryMode", "extended");
        properties.setProperty("prepareThreshold", "1");
        SqlSession session = openSession(properties);
        try {
            if (!sessionVerified) {
                SessionProbe.requireOwnSession(session.getConnection(), () -> watchdog.openConnection(properties));
                sessionVerified = true;
            }
            QueryExecutor executor =
                    session.getConnection().unwrap(BaseConnection.class).getQueryExecutor();
            for (BinaryType type : BinaryType.values()) {
                executor.addBinarySendOid(type.arrayOid);
            }
            session.executeScript("postgres/session");
            if (session.hasRows("SELECT 1 FROM pg_policy")) {
                RowSecurity.readState(session, List.of()).updateSetting(session);
            }
            session.executeSql(setupSql);
            session.getConnection().setAutoCommit(false);
            return session.getConnection();
        } catch (SQLException | ConfigurationException e) {
            session.close();
            throw e;
        }
    }
}
