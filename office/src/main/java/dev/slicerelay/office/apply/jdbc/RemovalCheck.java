package dev.slicerelay.office.apply.jdbc;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.RemovalRefusedException;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.protocol.Message.RemovalLimits;
import dev.slicerelay.protocol.Message.RemovalRefused;
import dev.slicerelay.protocol.TableLimit;
import dev.slicerelay.protocol.TableLimit.RowChanges;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@code max_removal_percent} for one transaction, from the row counts of a table at its start and its end. A retained row
 * has left the slice, so it is not counted.
 *
 * <p>Without a migration, only deletes remove rows. A table that would be within its limit even if every insert were refused is
 * therefore counted only that far, and the cost follows the size of the delivery.
 */
final class RemovalCheck {
    private final Dialect dialect;
    private final WorkExecutor executor;
    private final Schema schema;
    private final Map<TableLimit, Long> initialCounts = new LinkedHashMap<>();

    private RemovalCheck(Dialect dialect, WorkExecutor executor, Schema schema) {
        this.executor = executor;
        this.dialect = dialect;
        this.schema = schema;
    }

    /**
     * Counts the rows before a transaction from {@code storedSchema} to {@code schema} has changed any. Throws {@link
     * RemovalRefusedException} if it would remove a table with a limit.
     */
    static RemovalCheck beginCheck(
            Dialect dialect, WorkExecutor executor, @Nullable Schema storedSchema, Schema schema, RemovalLimits limits)
            throws SQLException {
        RemovalCheck check = new RemovalCheck(dialect, executor, schema);
        if (storedSchema == null || limits.equals(RemovalLimits.NONE)) {
            return check;
        } else if (!storedSchema.equals(schema)) {
            check.countBeforeMigration(storedSchema, limits);
            return check;
        }
        for (TableLimit limit : limits.limits()) {
            RowChanges changes = limit.changes();
            if (changes == null
                    ? check.hasTable(schema.getTable(limit.table()))
                    : !check.keepsEnoughRows(
                            limit,
                            changes.deleteCount(),
                            requireNonNullElse(limit.changesAfterResume(), changes)
                                    .deleteCount())) {
                check.initialCounts.put(limit, check.countRows(schema, limit.table(), Long.MAX_VALUE));
            }
        }
        return check;
    }

    /** Returns whether a page merge is within {@code limits}. It refuses no row, but it cannot count and then roll back. */
    static boolean allowsMerge(Dialect dialect, WorkExecutor executor, Schema schema, RemovalLimits limits)
            throws SQLException {
        RemovalCheck check = new RemovalCheck(dialect, executor, schema);
        for (TableLimit limit : limits.limits()) {
            RowChanges changes = limit.changes();
            long missingCount = check.countExceptions(limit.table(), "NOT present");
            if (changes == null
                    ? missingCount > 0
                    : !check.keepsEnoughRows(
                            limit,
                            countMaxRemovals(changes, missingCount),
                            countMaxRemovals(requireNonNullElse(limit.changesAfterResume(), changes), missingCount))) {
                return false;
            }
        }
        return true;
    }

    /** Throws {@link RemovalRefusedException} if the transaction has shrunk a table by more than its limit. */
    void checkRemovals() throws SQLException {
        for (Map.Entry<TableLimit, Long> initial : initialCounts.entrySet()) {
            TableLimit limit = initial.getKey();
            long remainingCount = countRows(schema, limit.table(), Long.MAX_VALUE);
            long removedCount = initial.getValue() - remainingCount;
            RowChanges later = limit.changesAfterResume();
            long limitedCount = later == null
                    ? removedCount
                    : Math.min(removedCount, countMaxRemovals(later, countExceptions(limit.table(), "NOT present")));
            if (remainingCount < limit.computeMinRemainingCount(limitedCount)) {
                throw new RemovalRefusedException(
                        new RemovalRefused(limit.table(), removedCount, initial.getValue(), null));
            }
        }
    }

    /** Returns by how many rows {@code changes} shrink a table if all of its {@code missingCount} rows are among their inserts. */
    private static long countMaxRemovals(RowChanges changes, long missingCount) {
        return changes.deleteCount() - Math.max(0, changes.insertCount() - missingCount);
    }

    private void countBeforeMigration(Schema storedSchema, RemovalLimits limits) throws SQLException {
        for (int index = 0; index < storedSchema.tables().size(); index++) {
            Table table = storedSchema.getTable(index);
            if (limits.removedTableIds().contains(table.id()) && hasTable(table)) {
                long rowCount = countRows(storedSchema, index, Long.MAX_VALUE);
                if (rowCount > 0) {
                    throw new RemovalRefusedException(
                            new RemovalRefused(0, rowCount, rowCount, table.getDisplayName()));
                }
            }
        }
        SchemaDiff diff = SchemaDiff.between(storedSchema, schema);
        for (TableLimit limit : limits.limits()) {
            int storedIndex = diff.getPreviousIndex(limit.table());
            if (storedIndex != SchemaDiff.ABSENT && hasTable(storedSchema.getTable(storedIndex))) {
                initialCounts.put(limit, countRows(storedSchema, storedIndex, Long.MAX_VALUE));
            }
        }
    }

    /** Returns whether enough rows stay after a removal of {@code removedCount}, of which {@code limitedCount} count towards the limit. */
    private boolean keepsEnoughRows(TableLimit limit, long removedCount, long limitedCount) throws SQLException {
        long minRemainingCount = limit.computeMinRemainingCount(limitedCount);
        long minCount = removedCount + minRemainingCount;
        return minRemainingCount == 0
                || minCount <= 0
                || !hasTable(schema.getTable(limit.table()))
                || countRows(schema, limit.table(), minCount) >= minCount;
    }

    /** Counts the rows of a table that are not retained. It may stop at {@code maxCount}. */
    private long countRows(Schema tableSchema, int table, long maxCount) throws SQLException {
        long retainedCount = countExceptions(table, "state = 'RETAINED'");
        String source = dialect.readRowSource(dialect.getTableName(tableSchema.getTable(table)));
        if (maxCount != Long.MAX_VALUE) {
            source = "(SELECT 1 FROM " + source + " LIMIT " + (maxCount + retainedCount) + ") AS counted";
        }
        return dialect.getSession().queryLong("SELECT count(*) FROM " + source) - retainedCount;
    }

    private long countExceptions(int table, String condition) throws SQLException {
        return dialect.getSession()
                .queryLong("SELECT count(*) FROM _slicerelay_exception WHERE table_index = ? AND " + condition, table);
    }

    private boolean hasTable(Table table) throws SQLException {
        LocalCatalog cached = executor.findCatalog(dialect.readCatalogVersion());
        return (cached == null ? dialect.readCatalog() : cached).findTable(dialect.getTableName(table)) != null;
    }
}
