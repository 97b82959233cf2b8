package dev.slicerelay.capture;

import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Receives the row changes of a batch. The last call for a key decides, except that in a table with a
 * {@link dev.slicerelay.model.SyntheticKey} each call adds or removes one copy of a row.
 *
 * <p>An upsert after the {@link #deleteRow} of its key creates another row, unless the two have the same values.
 *
 * <p>Each row belongs to the partition of its last upsert. A partition is named by the 32 bits of its object id.
 */
public interface RowSink {
    /** The partition of every row of a table that is not partitioned. */
    int UNPARTITIONED = 0;

    /** Inserts or replaces a row. An image equal to the stored one changes at most its partition. */
    void upsertRow(int table, int partition, byte[] image);

    /** As {@link #upsertRow} for each of {@code images}, which have distinct keys. */
    default void upsertDistinctRows(int table, int partition, List<byte[]> images) {
        images.forEach(image -> upsertRow(table, partition, image));
    }

    /**
     * As {@link #upsertRow}, but the columns with the indexes {@code keptColumns} keep the values of the key's last image, even if this batch
     * has deleted that row. If there is none, a later call replaces or deletes the row. The table has no synthetic key.
     */
    void patchRow(int table, int partition, byte[] image, BitSet keptColumns);

    /** Deletes a row, if it exists and belongs to {@code partition}. */
    void deleteRow(int table, int partition, byte[] key);

    /** Deletes each row of {@code partitions} that is not upserted between this call and the commit. */
    void replacePartitions(int table, Set<Integer> partitions);
}
