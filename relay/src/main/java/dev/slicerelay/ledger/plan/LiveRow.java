package dev.slicerelay.ledger.plan;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.RowStub;
import dev.slicerelay.store.rows.RowImages;
import java.util.BitSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a recent batch, read once for all offices that it concerns. Immutable.
 *
 * @param sequence identifies the entry among those of all batches
 * @param table the index in the office schema
 * @param image the new version, or null if it is absent or needs more than a plain chunk
 * @param changedColumns the columns in which the two versions differ, or null if they were not compared
 */
@SuppressWarnings("ArrayRecordComponent")
record LiveRow(
        long sequence,
        int table,
        int row,
        long oldAddress,
        long newAddress,
        byte @Nullable [] image,
        @Nullable BitSet changedColumns) {
    /** No value of such a row is worth omitting from an update. */
    static final int MAX_IMAGE_BYTES = 1024;

    static LiveRow decodeEntry(
            Batch batch,
            int entry,
            Schema schema,
            int tableIndex,
            RowImages images,
            UnaryOperator<BitSet> columnInterner) {
        ChangeSet changes = batch.getChanges();
        Table table = schema.getTable(tableIndex);
        long oldAddress = changes.getOldAddress(entry);
        long newAddress = changes.getNewAddress(entry);
        byte[] image = readSmallImage(table, images, newAddress);
        byte[] oldImage = image == null || oldAddress == newAddress ? null : readSmallImage(table, images, oldAddress);
        BitSet changed = null;
        if (image != null && oldImage != null) {
            changed = new BitSet();
            new ColumnComparer(table).addChangedColumns(oldImage, image, changed);
        }
        return new LiveRow(
                batch.getFirstSequence() + entry,
                tableIndex,
                changes.getRow(entry),
                oldAddress,
                newAddress,
                image,
                changed == null ? null : columnInterner.apply(changed));
    }

    private static byte @Nullable [] readSmallImage(Table table, RowImages images, long address) {
        if (address == RowImages.ABSENT || images.getStoredBytes(address) > MAX_IMAGE_BYTES) {
            return null;
        }
        // A conversion may have added a long initial value.
        byte[] image = images.readImage(address);
        return image.length > MAX_IMAGE_BYTES || RowStub.needsStub(table, image) ? null : image;
    }
}
