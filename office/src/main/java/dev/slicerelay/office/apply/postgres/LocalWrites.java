package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.dialect.WriteMonitor;
import dev.slicerelay.office.apply.sql.SqlSession;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.postgresql.util.PSQLState;

/** The table in which a statement trigger records that another session has written a replicated table. */
final class LocalWrites implements WriteMonitor {
    /** Frequent deliveries share one round trip for each such interval. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SqlSession session;
    private boolean hasPolled;
    private boolean committedSincePoll;
    private long lastPollNanos = System.nanoTime() - POLL_INTERVAL_NANOS;

    LocalWrites(SqlSession session) {
        this.session = session;
    }

    /** Creates the table and the trigger function, unless both exist. */
    private void installTable() throws SQLException {
        if (session.hasRows(
                "SELECT 1 WHERE to_regclass('_slicerelay_local_write') IS NULL OR to_regproc('_slicerelay_notify') IS NULL")) {
            PostgresSchemaStatements.createStateObjects(session, "postgres/notify-function");
        }
    }

    @Override
    public void recordCommit() {
        committedSincePoll = true;
    }

    /** No transaction may be open. An earlier writer may have consumed the record of a write, so the first call returns true. */
    @Override
    public boolean pollWrites(Schema schema) throws SQLException {
        boolean isDue = !committedSincePoll || System.nanoTime() - lastPollNanos >= POLL_INTERVAL_NANOS;
        committedSincePoll = false;
        if (!isDue) {
            return false;
        }
        lastPollNanos = System.nanoTime();
        boolean isFirstPoll = !hasPolled;
        if (isFirstPoll) {
            installTable();
        }
        boolean hasWrites = consumeWrites();
        session.getConnection().commit();
        hasPolled = true;
        return hasWrites || isFirstPoll;
    }

    /** Also returns true if the table was dropped, with whatever it had recorded. */
    private boolean consumeWrites() throws SQLException {
        try {
            return session.executeUpdate("DELETE FROM _slicerelay_local_write") > 0;
        } catch (SQLException e) {
            if (!PSQLState.UNDEFINED_TABLE.getState().equals(e.getSQLState())) {
                throw e;
            }
            session.getConnection().rollback();
            installTable();
            return true;
        }
    }
}
