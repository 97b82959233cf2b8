package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
import java.util.List;

/** Writes with foreign keys suspended, which are then validated for whole tables, or for the written values. */
public interface BulkMode {
    /** Returns whether a transaction can suspend foreign keys, with no effect on readers or triggers. */
    boolean isAllowed() throws SQLException;

    /**
     * Returns whether {@code chunks} change a table with a trigger that {@link #isAllowed} has not ruled out. Its statements may need the
     * indexes that bulk mode drops.
     */
    default boolean hasTriggeredTable(Schema schema, Iterable<Message.Chunk> chunks) throws SQLException {
        return false;
    }

    /** Precedes the writes of a transaction in bulk mode. */
    default void beginWrites() throws SQLException {}

    /** Returns the indexes whose names start with {@code prefix}, if an index prevents an application's DROP COLUMN. */
    default List<String> listBlockingIndexes(String prefix) throws SQLException {
        return List.of();
    }

    /** Returns whether dropping an index in a transaction has no effect on readers. */
    default boolean canDropIndexes() {
        return true;
    }

    /** Returns whether looking up the written values costs less than {@link #hasOrphan}, however many they are. */
    default boolean prefersProbes() {
        return false;
    }

    /** Scans for a row that violates {@code key}, at the end of the transaction. */
    boolean hasOrphan(LocalCatalog.LocalForeignKey key) throws SQLException;
}
