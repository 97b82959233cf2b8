package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions.ForeignKeys;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sqlite.TableOrder;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each table of a SQLite office in the {@link TableOrder} that suits it. Not thread-safe. */
final class TableOrders {
    private static final Logger LOG = LoggerFactory.getLogger(TableOrders.class);

    private final Dialect dialect;
    private final TableOrder order;
    private final long minRowCount;
    private final SqlConsumer<SqlAction> guard;
    private final SqlAction pollWrites;
    private long checkedCatalogVersion = -1;

    /**
     * Creates an instance for the write connection {@code dialect}.
     *
     * @param minRowCount the size of the smallest table in arrival order
     * @param guard runs an action whose failure makes the connection unusable
     * @param pollWrites looks for other connections' writes and for damage, before and after each change of order
     */
    TableOrders(Dialect dialect, long minRowCount, SqlConsumer<SqlAction> guard, SqlAction pollWrites) {
        this.guard = guard;
        this.pollWrites = pollWrites;
        this.dialect = dialect;
        this.minRowCount = minRowCount;
        order = new TableOrder(dialect);
    }

    /** Returns the ids of the tables that a delivery of about {@code rowCount} rows should create in arrival order. */
    Set<Long> findScatteredTables(Schema stored, Schema delivered, Iterable<Message.Chunk> chunks, long rowCount) {
        Set<Long> storedIds = stored.tables().stream().map(Table::id).collect(Collectors.toSet());
        return rowCount < minRowCount || delivered.tables().stream().allMatch(table -> storedIds.contains(table.id()))
                ? Set.of()
                : TableOrder.findScatteredTables(
                        delivered, chunks, table -> !storedIds.contains(table.id()), minRowCount);
    }

    /** Makes each change of order that is due. It follows a commit, so it does not throw. */
    void reviseOrders(Schema schema) {
        try {
            restoreKeyOrders(schema);
        } catch (SQLException e) {
            LOG.warn("Cannot change the storage order of a table, will retry: {}", dialect.describeError(e));
        }
    }

    /** Commits a rebuild of each table that {@link TableOrder#needsKeyOrder}. */
    void restoreKeyOrders(Schema schema) throws SQLException {
        if (dialect.getTransactions().hasConcurrentWriters()) {
            return;
        }
        long version = dialect.readCatalogVersion();
        if (version != checkedCatalogVersion && order.hasFullTextIndexes()) {
            LocalCatalog catalog = dialect.readCatalog();
            for (Table table : schema.tables()) {
                if (needsKeyOrder(table, catalog)) {
                    guard.accept(() -> restoreKeyOrder(table));
                }
            }
        }
        checkedCatalogVersion = version;
    }

    private boolean needsKeyOrder(Table table, LocalCatalog catalog) throws SQLException {
        LocalTable local = catalog.findTable(dialect.getTableName(table));
        return local != null && order.needsKeyOrder(table, local);
    }

    private void restoreKeyOrder(Table table) throws SQLException {
        try {
            dialect.getTransactions().beginTransaction(ForeignKeys.SUSPENDED, false);
            pollWrites.run();
            if (needsKeyOrder(table, dialect.readCatalog())) {
                order.restoreKeyOrder(table);
                dialect.getTransactions().commitTransaction();
                dialect.getWriteMonitor().recordSchemaCommit();
                pollWrites.run();
                LOG.info("Rebuilt table {} with its key as the rowid, for a full-text index", table.getDisplayName());
            }
        } catch (SQLException e) {
            if (dialect.classifyError(e) == Dialect.ErrorClass.TRANSIENT) {
                throw e;
            }
            LOG.warn(
                    "A full-text index reads table {} by rowid, which is not its key and cannot be changed: {}. Give the index a content_rowid.",
                    table.getDisplayName(),
                    dialect.describeError(e));
        } finally {
            dialect.getTransactions().rollbackTransaction();
        }
    }
}
