package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions.ForeignKeys;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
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
    private long checkedCatalogVersion = -1;

    /** {@code minRowCount} is the size of the smallest table in arrival order. */
    TableOrders(Dialect dialect, long minRowCount) {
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

    /** Returns whether the catalog has changed since {@link #restoreKeyOrders}. */
    boolean isCatalogUnchecked() throws SQLException {
        return !dialect.getTransactions().hasConcurrentWriters()
                && dialect.readCatalogVersion() != checkedCatalogVersion;
    }

    /** Commits a rebuild of each table that {@link TableOrder#needsKeyOrder}. {@code pollWrites} runs before and after each. */
    void restoreKeyOrders(Schema schema, SqlAction pollWrites) throws SQLException {
        long version = dialect.readCatalogVersion();
        if (order.hasFullTextIndexes()) {
            LocalCatalog catalog = dialect.readCatalog();
            for (Table table : schema.tables()) {
                if (needsKeyOrder(table, catalog)) {
                    restoreKeyOrder(table, pollWrites);
                }
            }
        }
        checkedCatalogVersion = version;
    }

    private boolean needsKeyOrder(Table table, LocalCatalog catalog) throws SQLException {
        LocalTable local = catalog.findTable(dialect.getTableName(table));
        return local != null && order.needsKeyOrder(table, local);
    }

    private void restoreKeyOrder(Table table, SqlAction pollWrites) throws SQLException {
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
