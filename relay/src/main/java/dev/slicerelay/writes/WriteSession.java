package dev.slicerelay.writes;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection that decides writes. It is opened on demand, and replaced together with its prepared statements. Not thread-safe. */
final class WriteSession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WriteSession.class);

    /** Offices choose the combinations of columns, and each statement takes memory at the source. */
    private static final int MAX_STATEMENT_COUNT = 500;

    private static final int NETWORK_TIMEOUT_MARGIN_MILLIS = 30_000;

    private final Source source;
    private final SourceRules.Cache cache;
    private final SliceHistory history;
    private final Lane lane;
    private @Nullable Open open;

    private record Open(Connection connection, SourceRules rules, AttemptPlanner planner, WriteRunner runner) {}

    /** No write is at fault: the source is unreachable, or cannot take writes. */
    static final class UnavailableException extends Exception {
        UnavailableException(Exception cause) {
            super("the source cannot take writes now: " + cause.getMessage(), cause);
        }
    }

    WriteSession(Source source, SourceRules.Cache cache, SliceHistory history, Lane lane) {
        this.source = source;
        this.cache = cache;
        this.history = history;
        this.lane = lane;
    }

    /**
     * Runs one transaction, and returns its epoch. Returns null, having decided nothing, if the rules or the catalog have changed.
     *
     * @throws SQLException if it is unknown which writes were decided
     */
    @Nullable
    Long decideWrites(List<DeviceBatch> batches) throws SQLException, UnavailableException {
        Open session = getOpenSession();
        try {
            session.planner.planBatches(batches);
            new WriteTransaction(session.connection, session.rules, session.planner, session.runner, batches)
                    .decideWrites();
            return session.rules.epoch();
        } catch (SQLException e) {
            close();
            // A failure may also come from a name that has changed.
            if (!SqlStates.isContention(e.getSQLState())) {
                cache.discardRules(session.rules);
            }
            if (Step.REFUSAL_STATE.equals(e.getSQLState())) {
                return null;
            }
            throw e;
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Returns the part of the last transaction's time that was due to the relay's lag, and not to its writes. */
    long getLastWaitNanos() {
        return open == null ? 0 : open.planner.getLastWaitNanos();
    }

    @SuppressWarnings("ReferenceEquality")
    private Open getOpenSession() throws UnavailableException {
        try {
            SourceRules rules = cache.getRules();
            if (open != null
                    && (open.rules != rules
                            || open.runner.getStatementCount() > MAX_STATEMENT_COUNT
                            || open.connection.isClosed())) {
                close();
            }
            if (open == null) {
                Connection connection = openConnection();
                open = new Open(
                        connection, rules, new AttemptPlanner(connection, rules, history), new WriteRunner(connection));
            }
            return open;
        } catch (SQLException | ConfigurationException e) {
            throw new UnavailableException(e);
        }
    }

    private Connection openConnection() throws SQLException {
        Connection connection = source.openConnection();
        try {
            Sql.executeScript(
                    connection,
                    WriteLog.getSql("session-settings.sql") + "; SET lock_timeout = " + lane.lockTimeoutMillis
                            + "; SET statement_timeout = " + lane.statementTimeoutMillis);
            connection.setNetworkTimeout(Runnable::run, lane.statementTimeoutMillis + NETWORK_TIMEOUT_MARGIN_MILLIS);
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    /** Ends the connection, which rolls back its transaction. The session stays usable. */
    @Override
    public void close() {
        if (open != null) {
            try {
                open.connection.close();
            } catch (SQLException e) {
                LOG.debug("Cannot close a connection for office writes", e);
            }
            open = null;
        }
    }
}
