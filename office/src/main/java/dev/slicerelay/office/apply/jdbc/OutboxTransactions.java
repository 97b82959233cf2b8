package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.changelog.ChangeLog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.outbox.OutboxObjects;
import dev.slicerelay.office.apply.outbox.SettledWrites;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transactions of the writer's connection that change only the office's own tables. No other transaction may be open. */
final class OutboxTransactions {
    private static final Logger LOG = LoggerFactory.getLogger(OutboxTransactions.class);

    private final Dialect dialect;
    private final SqlAction pollWrites;
    private final SqlConsumer<SqlAction> runOrInvalidate;
    private final SettledWrites settledWrites;

    interface Change {
        /** Returns whether it has written anything. */
        boolean apply() throws SQLException;
    }

    OutboxTransactions(Dialect dialect, SqlAction pollWrites, SqlConsumer<SqlAction> runOrInvalidate) {
        this.dialect = dialect;
        this.pollWrites = pollWrites;
        this.runOrInvalidate = runOrInvalidate;
        settledWrites = new SettledWrites(dialect.getSession());
    }

    /** Precedes the first load, because a page merge creates only replicated tables and views. */
    void createTables(Schema schema) throws SQLException {
        if (ReceiptTable.findTable(schema).isPresent()) {
            commitChange(new OutboxObjects(dialect, null, schema)::createTables);
        }
    }

    /** Precedes each transaction that leads from {@code stored} to {@code next}. */
    void prepareChangeLog(ChangeLog log, @Nullable Schema stored, Schema next, long commitCount) throws SQLException {
        if (log.needsPreparation(next)) {
            try {
                commitChange(() -> log.prepareTables(stored, next, commitCount));
            } catch (SQLException e) {
                log.invalidateTables();
                throw e;
            }
        }
    }

    long settleWrites() throws SQLException {
        try {
            if (settledWrites.hasUnsettledReceipts()) {
                commitChange(settledWrites::settleWrites);
            }
            return settledWrites.readSettledNumber();
        } finally {
            runOrInvalidate.accept(dialect.getTransactions()::rollbackTransaction);
        }
    }

    void markLostWrites(List<Position> epochEnds) throws SQLException {
        commitChange(() -> {
            boolean hasSettled = settledWrites.settleWrites();
            int lostCount = settledWrites.markLostWrites(epochEnds);
            if (lostCount > 0) {
                LOG.info("The source may have lost {} of this office's writes, which will be sent again", lostCount);
            }
            return hasSettled || lostCount > 0;
        });
    }

    /** The caller handles a failure, after which the transaction may be open. It is for a change whose loss does no harm. */
    void commitUnchecked(Change change) throws SQLException {
        commitChange(change, SqlAction::run);
    }

    private void commitChange(Change change, SqlConsumer<SqlAction> runCommit) throws SQLException {
        dialect.getTransactions().beginTransaction();
        if (!dialect.getTransactions().hasConcurrentWriters()) {
            // The write monitor attributes the first commit after a poll to this connection.
            pollWrites.run();
        }
        boolean hasWritten = change.apply();
        runCommit.accept(dialect.getTransactions()::commitTransaction);
        // The monitor would skip another connection's commit in place of one that has written nothing.
        if (hasWritten) {
            dialect.getWriteMonitor().recordCommit();
        }
    }

    private void commitChange(Change change) throws SQLException {
        try {
            commitChange(change, runOrInvalidate);
        } catch (SQLException | RuntimeException e) {
            runOrInvalidate.accept(dialect.getTransactions()::rollbackTransaction);
            throw e;
        }
    }
}
