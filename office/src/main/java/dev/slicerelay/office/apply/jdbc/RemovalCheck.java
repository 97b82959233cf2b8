package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.RemovalRefusedException;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.TableLimit;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the row counts of the tables with a limit at the start and at the end of one transaction. */
final class RemovalCheck {
    private final Dialect dialect;
    private final Schema schema;
    private final Map<TableLimit, Long> initialCounts = new LinkedHashMap<>();

    /** Counts the rows before a transaction from {@code storedSchema} to {@code schema} has changed any. */
    RemovalCheck(Dialect dialect, @Nullable Schema storedSchema, Schema schema, List<TableLimit> limits)
            throws SQLException {
        this.dialect = dialect;
        this.schema = schema;
        if (storedSchema == null || limits.isEmpty()) {
            return;
        }
        LocalCatalog catalog = dialect.readCatalog();
        SchemaDiff diff = SchemaDiff.between(storedSchema, schema);
        for (TableLimit limit : limits) {
            int storedIndex = diff.getPreviousIndex(limit.table());
            if (storedIndex != SchemaDiff.ABSENT
                    && catalog.findTable(dialect.getTableName(storedSchema.getTable(storedIndex))) != null) {
                initialCounts.put(limit, countRows(storedSchema.getTable(storedIndex)));
            }
        }
    }

    /** Throws {@link RemovalRefusedException} if the transaction has shrunk a table by more than its limit. */
    void checkRemovals() throws SQLException {
        for (Map.Entry<TableLimit, Long> initial : initialCounts.entrySet()) {
            TableLimit limit = initial.getKey();
            long remainingCount = countRows(schema.getTable(limit.table()));
            long removedCount = initial.getValue() - remainingCount;
            if (remainingCount < limit.computeMinRemainingCount(removedCount)) {
                throw new RemovalRefusedException(
                        new Message.RemovalRefused(limit.table(), removedCount, initial.getValue()));
            }
        }
    }

    private long countRows(Table table) throws SQLException {
        return dialect.getSession()
                .queryLong("SELECT count(*) FROM " + dialect.readRowSource(dialect.getTableName(table)));
    }
}
