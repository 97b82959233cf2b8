package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.Operation;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and writes batches of rows. Each write returns the number of rows that it affected. */
public interface RowStatements {
    /** The start of the message with which a write fails if the action of a foreign key has changed a row. */
    String ACTION_MESSAGE = "referenced by a row that a foreign key action would change";

    /** One operation on {@code rows}, which are keys for a delete. Only an update has {@code columns}. */
    record TableWrite(BoundTable table, Operation operation, List<Integer> columns, RowBatch rows) {}

    /** An update or delete of {@code table}, which is null for a local one. */
    record TableStatement(@Nullable BoundTable table, String sql, List<@Nullable Object> parameters) {}

    /** Receives the row that a {@link Lookup} found for the input row at {@code rowIndex}. */
    @FunctionalInterface
    interface MatchConsumer {
        void accept(int rowIndex, ResultSet result) throws SQLException;
    }

    /** Receives the refusal of the input row at {@code rowIndex}. See {@link Dialect.ErrorClass#CONFLICT}. */
    @FunctionalInterface
    interface RefusalConsumer {
        void accept(int rowIndex, String message, boolean isConflict);
    }

    ValueCodec getCodec();

    /**
     * Keeps the statements of local triggers from changing the replicated rows and columns of {@code tables} in this
     * transaction. No column may be altered afterwards.
     */
    void guardReplicatedValues(List<BoundTable> tables) throws SQLException;

    /** Makes each write of this transaction fail with {@link #ACTION_MESSAGE} if a foreign key to its table changes a row. */
    void guardActions(BoundSchema schema) throws SQLException;

    /** As {@link #guardActions}, for a migration's deletes from {@code tables}. A database that suspends its foreign keys needs none. */
    default void guardMigration(List<Table> tables) throws SQLException {}

    /** Runs {@code action}, which writes none of {@code tables}, and keeps its triggers from changing their replicated values. */
    default void runGuarded(List<BoundTable> tables, SqlAction action) throws SQLException {
        guardReplicatedValues(tables);
        action.run();
    }

    /** Runs {@code update} of {@code table}, and keeps its rules from changing replicated values. */
    default void runUpdate(BoundTable table, SqlAction update) throws SQLException {
        update.run();
    }

    int insertRows(BoundTable table, RowBatch rows) throws SQLException;

    /** Inserts {@code rows} with an expression for each of some local columns, in which the input row has the alias {@code p}. */
    int insertWithLocalValues(BoundTable table, Map<String, String> expressionsByColumn, RowBatch rows)
            throws SQLException;

    /** Returns the column list, {@code clause} and the select list of the statement of {@link #insertWithLocalValues}. */
    static String formatInsertLists(BoundTable table, String clause, Map<String, String> expressionsByColumn) {
        List<String> names = List.copyOf(expressionsByColumn.keySet());
        String columns = SqlText.joinEach(table.getWritableColumns(), ", ", table::getSqlColumn);
        return " (" + columns + ", " + SqlText.quoteNames(names) + ") " + clause + " SELECT " + columns + ", "
                + String.join(", ", expressionsByColumn.values());
    }

    /** Evaluates {@code expression} for each of {@code rows}, whose {@code columns} it can read under the alias {@code p}. */
    void evaluateExpression(String expression, List<Lookup.Match> columns, RowBatch rows, MatchConsumer consumer)
            throws SQLException;

    /**
     * Inserts by the fastest means. A conflict or refusal may leave some or all of the rows uninserted
     * with no error. After an error, the transaction must be rolled back.
     */
    int loadRows(BoundTable table, RowBatch rows, boolean hasSecondaryIndexes) throws SQLException;

    int updateRows(BoundTable table, List<Integer> columns, RowBatch rows) throws SQLException;

    /** Returns whether a large delivery is faster in statements of several chunks. */
    default boolean prefersLargeBatches() {
        return false;
    }

    /** Returns whether {@link #runWithoutChecks} runs its action. */
    default boolean canIgnoreChecks() {
        return false;
    }

    /** Runs {@code action} with CHECK constraints suspended, or does nothing if the database cannot suspend them. */
    default void runWithoutChecks(SqlAction action) throws SQLException {}

    /** Returns whether {@link #replaceRows} is supported for {@code table}, and fires no trigger. */
    default boolean canReplaceRows(BoundTable table) throws SQLException {
        return false;
    }

    /** Updates all the rows that {@code source} passes to its argument at once, so that they may exchange unique values. */
    default void replaceRows(BoundTable table, SqlConsumer<SqlConsumer<RowBatch>> source) throws SQLException {
        throw new UnsupportedOperationException("canReplaceRows is false");
    }

    /** Returns the start of an UPDATE statement of {@code table}, which must be guarded if it has triggers. */
    default String formatUpdatePrefix(BoundTable table) {
        return "UPDATE " + table.getRowSource();
    }

    /** Locks the stored rows with {@code keys} without waiting. Returns the indexes of those that another transaction has locked. */
    default BitSet tryLockRows(BoundTable table, RowBatch keys) throws SQLException {
        return new BitSet();
    }

    int deleteRows(BoundTable table, RowBatch keys) throws SQLException;

    /** Runs {@code writes} in their order, so that no foreign key between their rows fails or acts. Foreign keys must be deferred. */
    int writeTogether(List<TableWrite> writes) throws SQLException;

    /**
     * Runs {@code statements}, which have distinct tables and children first, so that no foreign key between them fails or acts. Local
     * triggers can change no other replicated table. Returns the row count of the last one.
     */
    int executeTogether(List<TableStatement> statements) throws SQLException;

    default boolean writesTogetherInOneStatement() {
        return false;
    }

    /**
     * Reports the message and index of rows that a write would refuse, as far as that is cheaper than one attempt for each
     * row. It changes nothing, and need not find every refusal. {@code columns} are those of an update.
     */
    default void probeRefusals(
            BoundTable table, Operation operation, List<Integer> columns, RowBatch rows, RefusalConsumer consumer)
            throws SQLException {}

    /**
     * Executes a write that is joined with {@code rows} on {@code matches}. {@code prefix} ends where an item of the FROM clause
     * is expected, and {@code suffix} follows the WHERE condition.
     */
    int executeForMatches(String prefix, List<Lookup.Match> matches, String suffix, RowBatch rows) throws SQLException;

    void findMatches(Lookup lookup, RowBatch rows, MatchConsumer consumer) throws SQLException;

    /** Returns the number of {@code rows}, which are distinct, for which {@code lookup} finds a row. One with several may count for each. */
    default long countMatches(Lookup lookup, RowBatch rows) throws SQLException {
        long[] count = new long[1];
        findMatches(lookup, rows, (_, _) -> count[0]++);
        return count[0];
    }

    /** Streams the images of a query for all columns of {@code table}, with one row in memory. A failure may close the connection. */
    void scanImages(Schema schema, int table, String sql, Consumer<byte[]> consumer) throws SQLException;

    /** Scans for a row that violates {@code key}. A database that validates and enforces every key returns false. */
    boolean hasUndetectedOrphan(LocalCatalog.LocalForeignKey key) throws SQLException;

    /** Returns the size of the parts in which to try a batch again that has failed. */
    int getRetryPartSize(int batchSize);
}
