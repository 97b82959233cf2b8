package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates and drops the {@link ChildIndexes} of a {@link DatabaseWriter}, outside its transactions. Not thread-safe. */
final class ChildIndexer {
    private static final Logger LOG = LoggerFactory.getLogger(ChildIndexer.class);

    private final Dialect dialect;
    private final WorkExecutor executor;
    private final SqlAction pollWrites;
    private final SqlConsumer<SqlAction> guard;
    private boolean mayHaveIndexes = true;

    /** {@code pollWrites} looks for other connections' writes, and {@code guard} runs an action whose failure makes the connection unusable. */
    ChildIndexer(Dialect dialect, WorkExecutor executor, SqlAction pollWrites, SqlConsumer<SqlAction> guard) {
        this.dialect = dialect;
        this.executor = executor;
        this.pollWrites = pollWrites;
        this.guard = guard;
    }

    /** Commits each index by itself, so that its table lock ends before {@code work} of {@code rowCount} rows. */
    void createIndexes(TransactionWork work, @Nullable Schema storedSchema, long rowCount) throws SQLException {
        if (storedSchema == null
                || (work.schema().equals(storedSchema)
                        && (rowCount < ChildIndexes.MIN_SCAN_COUNT || executor.hasOnlyIndexedForeignKeys(rowCount)))) {
            return;
        }
        List<String> statements = List.of();
        try {
            LocalCatalog catalog = executor.findCatalog(dialect.readCatalogVersion());
            statements = new ChildIndexes(dialect, work, storedSchema.tables().size())
                    .listStatements(catalog == null ? dialect.readCatalog() : catalog);
        } catch (SQLException e) {
            LOG.debug("Cannot look for local foreign keys without an index", e);
        } finally {
            guard.accept(dialect.getTransactions()::rollbackTransaction);
        }
        for (String statement : statements) {
            dialect.getTransactions().beginTransaction();
            try {
                mayHaveIndexes = true;
                commitStatement(statement);
                LOG.debug("Indexed a local foreign key: {}", statement);
            } catch (SQLException e) {
                LOG.warn("A local foreign key slows removals, and {} failed: {}", statement, dialect.describeError(e));
                guard.accept(dialect.getTransactions()::rollbackTransaction);
            }
        }
    }

    /** In SQLite, an index would prevent an application's DROP COLUMN. It may follow a commit, so it does not throw. */
    void dropIndexes() {
        try {
            if (mayHaveIndexes && !dialect.getTransactions().hasConcurrentWriters()) {
                guard.accept(this::commitDrops);
            }
        } catch (SQLException e) {
            LOG.warn("Reopening the office database after a failure to drop an index: {}", dialect.describeError(e));
        }
    }

    private void commitDrops() throws SQLException {
        for (String name : dialect.getBulkMode().listBlockingIndexes(ChildIndexes.NAME_PREFIX)) {
            dialect.getTransactions().beginTransaction();
            commitStatement("DROP INDEX IF EXISTS " + SqlText.quoteName(name));
        }
        mayHaveIndexes = false;
    }

    private void commitStatement(String statement) throws SQLException {
        if (dialect.getTransactions().hasConcurrentWriters()) {
            // Local writers queue behind the lock request.
            dialect.getSession().executeSql("SET LOCAL lock_timeout = '2s'");
        } else {
            pollWrites.run();
        }
        dialect.getSession().executeSql(statement);
        dialect.getTransactions().commitTransaction();
        dialect.getWriteMonitor().recordCommit();
        executor.invalidateBinding();
    }
}
