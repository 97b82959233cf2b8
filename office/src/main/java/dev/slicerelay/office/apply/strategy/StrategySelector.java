package dev.slicerelay.office.apply.strategy;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions.ForeignKeys;
import java.sql.SQLException;

/** Selects the fastest strategy that a delivery is eligible for. */
public final class StrategySelector {
    /** A scan validates this many rows in the time that the database needs to check the references of one. */
    public static final int SCANNED_ROWS_PER_CHECK = 50;

    private static final int MIN_BULK_ROW_COUNT = 10_000;

    private final Dialect dialect;
    private final long minMergedRowCount;

    /** How the schema of a delivery relates to the stored one. */
    public enum SchemaChange {
        NONE,
        FIRST_SCHEMA,
        MIGRATION
    }

    public StrategySelector(Dialect dialect, long minMergedRowCount) {
        this.minMergedRowCount = minMergedRowCount;
        this.dialect = dialect;
    }

    /** Selects the strategy for {@code rowCount} changes to an office of {@code storedRowCount} rows. */
    public ApplyStrategy selectStrategy(SchemaChange schemaChange, long rowCount, long storedRowCount)
            throws SQLException {
        ApplyStrategy.Sql sql = selectSqlStrategy(schemaChange, rowCount, storedRowCount);
        return rowCount >= minMergedRowCount ? new ApplyStrategy.PageMerge(sql) : sql;
    }

    /** Returns how the transaction of {@code strategy} enforces foreign keys. */
    public static ForeignKeys selectForeignKeys(ApplyStrategy.Sql strategy, SchemaChange schemaChange) {
        if (strategy == ApplyStrategy.Isolating.ORPHAN_SCAN) {
            return ForeignKeys.SCANNED;
        }
        // A migration may rebuild a table by dropping it, which would cascade.
        return strategy instanceof ApplyStrategy.Bulk || schemaChange == SchemaChange.MIGRATION
                ? ForeignKeys.SUSPENDED
                : ForeignKeys.ENFORCED;
    }

    /** Returns whether the transaction of {@code strategy} writes many rows without savepoints. */
    public static boolean isLoad(ApplyStrategy.Sql strategy, SchemaChange schemaChange) {
        return strategy instanceof ApplyStrategy.Bulk
                || (strategy instanceof ApplyStrategy.Direct && schemaChange == SchemaChange.FIRST_SCHEMA);
    }

    private ApplyStrategy.Sql selectSqlStrategy(SchemaChange schemaChange, long rowCount, long storedRowCount)
            throws SQLException {
        // PostgreSQL's bulk mode would stay on for the migration's later statements.
        boolean allowsBulk = schemaChange == SchemaChange.NONE
                || (schemaChange == SchemaChange.MIGRATION
                        && dialect.getBulkMode().canDropIndexes());
        return allowsBulk
                        && rowCount >= MIN_BULK_ROW_COUNT
                        && (dialect.getBulkMode().prefersProbes()
                                || rowCount >= storedRowCount / SCANNED_ROWS_PER_CHECK)
                        && dialect.getBulkMode().isAllowed()
                ? new ApplyStrategy.Bulk()
                : new ApplyStrategy.Direct();
    }
}
