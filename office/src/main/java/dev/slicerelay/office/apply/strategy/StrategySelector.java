package dev.slicerelay.office.apply.strategy;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions.ForeignKeys;
import dev.slicerelay.office.apply.dialect.Transactions.Workload;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;

/** Selects the fastest strategy that a delivery is eligible for. */
public final class StrategySelector {
    /** A scan validates this many rows in the time that the database needs to check the references of one. */
    public static final int SCANNED_ROWS_PER_CHECK = 50;

    public static final int MIN_BULK_ROW_COUNT = 10_000;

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

    /** Selects the strategy for the {@code rowCount} changes of {@code chunks} to an office of {@code storedRowCount} rows. */
    public ApplyStrategy selectStrategy(
            Schema schema,
            SchemaChange schemaChange,
            Iterable<Message.Chunk> chunks,
            long rowCount,
            long storedRowCount)
            throws SQLException {
        ApplyStrategy.Sql sql =
                rowCount >= MIN_BULK_ROW_COUNT && dialect.getBulkMode().hasTriggeredTable(schema, chunks)
                        ? new ApplyStrategy.Direct(true)
                        : selectSqlStrategy(schemaChange, rowCount, storedRowCount);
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

    public static Workload selectWorkload(ApplyStrategy.Sql strategy, SchemaChange schemaChange) {
        return switch (strategy) {
            case ApplyStrategy.Bulk _ -> Workload.LOAD;
            case ApplyStrategy.Direct direct
            when direct.firesManyTriggers() && schemaChange != SchemaChange.MIGRATION -> Workload.TRIGGERS;
            case ApplyStrategy.Direct _ -> schemaChange == SchemaChange.FIRST_SCHEMA ? Workload.LOAD : Workload.OTHER;
            case ApplyStrategy.Isolating _ -> Workload.OTHER;
        };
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
                : new ApplyStrategy.Direct(false);
    }
}
