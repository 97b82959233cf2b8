package dev.slicerelay.office.apply;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.protocol.DiscardedRows;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.RowSource;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An office's replicated tables, position and exceptions. One thread at a time calls it; only a {@link ComparisonSnapshot} may
 * be used concurrently. A method that fails throws {@link OfficeDatabaseException}, changes nothing and may be called
 * again: a lost database connection is reopened.
 */
public interface OfficeDatabase extends AutoCloseable {
    /** Returns the committed state, and checks for writes by other connections. It is cheap enough for every delivery. */
    OfficeReport getReport();

    /** Returns the schema of the last delivery, or null before the first. */
    @Nullable
    Schema getSchema();

    /**
     * Migrates to {@code schema}, applies {@code chunks} and stores the position, in one durable transaction. Fails if
     * the stored position is not {@code from}. The message of a failure becomes {@link OfficeReport#error}.
     *
     * @param to called after the last chunk, so a delivery can be applied while it streams in
     * @param chunks may be iterated several times. An exception from it rolls the transaction back and propagates.
     * @param expectedRowCount an estimate of the rows in {@code chunks}, which affects only speed
     */
    void applyDelivery(
            Schema schema, Position from, Supplier<Position> to, Iterable<Message.Chunk> chunks, long expectedRowCount);

    /** Sets what the next deliveries know about changed keys, by which local data follows its rows. The caller closes {@code keys}. */
    default void setDeliveredKeys(DeliveredKeys keys) {}

    /** Announces a delivery of about {@code rowCount} rows, so that the disk can work while it arrives. */
    default void expectDelivery(long rowCount) {}

    /** Returns whether a delivery of {@code rowCount} rows to the stored tables will probably be a page merge. */
    default boolean expectsPageMerge(long rowCount) {
        return false;
    }

    /** Returns why the last delivery was slower than it could have been, or an empty string, and forgets that. */
    default String pollSlowPath() {
        return "";
    }

    /** Sets the limits beyond which {@link #applyDelivery} throws {@link RemovalRefusedException}. */
    default void setRemovalLimits(Message.RemovalLimits limits) {}

    /** Makes {@link #applyDelivery} keep a copy of the values that its first {@code chunkCount} chunks overwrite. */
    default void setRepairChunkCount(int chunkCount) {}

    /** Makes each later transaction record its changes of {@code tableNames} in {@code slicerelay_change}. */
    default void setLoggedTables(List<String> tableNames) {}

    /**
     * Retries some of the parked, held and retained rows in one transaction. Returns true if the pass over all of them
     * needs another call; deliveries may be applied in between.
     */
    boolean retryExceptions();

    /** Returns, by display name of the table, the number of exceptions that commits have ended since the previous call. */
    default Map<String, Long> pollResolvedCounts() {
        return Map.of();
    }

    /**
     * Passes on the last delivered version of each row of {@code table} that it finds among {@code keys}, with the index of its
     * key. A local write may have altered the result.
     */
    default void readDeliveredRows(int table, List<byte[]> keys, ObjIntConsumer<byte[]> consumer) {}

    /** Returns a number that changes, during the life of this object, whenever the exception list does. */
    long getExceptionVersion();

    /** Returns up to {@code limit} exceptions after {@code cursor}, which is 0 for the first page. */
    ExceptionPage readExceptions(long cursor, int limit);

    /** Opens a read snapshot, before returning, of the office's rows projected on {@code schema}. */
    ComparisonSnapshot openComparison(Schema schema);

    /** Records that the last delivery has repaired whatever the preceding comparisons found. */
    default void confirmRepair() {}

    /** Stores that the rows include every commit before {@code time}, by this machine's clock. It ignores a locked database. */
    default void storeFreshness(Instant time) {}

    /** Opens the outbox, which exists while the schema has a {@link dev.slicerelay.model.ReceiptTable}. Any thread may call it. */
    default OutboxReader openOutbox() {
        throw new OfficeDatabaseException("the office database has no outbox");
    }

    /** Copies the receipts into the outbox. Returns which receipts the office no longer needs. */
    default Settlement settleWrites() {
        return Settlement.NONE;
    }

    /** Makes the writes whose receipts came from outside the history with {@code epochEnds} pending, from the next position on. */
    default void markLostWrites(List<Position> epochEnds) {}

    /** Erases the values of removed rows from a SQLite database's files, and closes its comparisons. It rewrites the file. */
    default void eraseRemovedValues() {}

    /** Returns whether a delivery blocks every local writer, and should therefore not wait for the network. */
    default boolean blocksLocalWriters() {
        return false;
    }

    @Override
    void close();

    /** One page of the exception list. */
    record ExceptionPage(List<ExceptionEntry> entries, long nextCursor, boolean last) {}

    /**
     * The office's rows overlaid with its exceptions: a parked or held insert or update is present with its pending
     * image, and a parked delete or retained row is absent. Any one thread may scan and close it.
     */
    interface ComparisonSnapshot extends RowSource, AutoCloseable {
        /** Leaves slow checks of the storage to audits, because a delivery waits for this comparison. */
        default void markAsReconciliation() {}

        /** Returns the stored rows that no scan visits, and that a migration to the comparison's schema discards. */
        default List<DiscardedRows> listDiscardedRows() {
            return List.of();
        }

        @Override
        void close();
    }
}
