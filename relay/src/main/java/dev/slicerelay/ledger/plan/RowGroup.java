package dev.slicerelay.ledger.plan;

import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowStub;
import dev.slicerelay.store.rows.RowImages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Rows of one table that get the same operation. */
public sealed interface RowGroup permits ListedGroup, LiveGroup, SelectedGroup {
    /**
     * A row's image, or its key in a delete.
     *
     * @param oldImage the version that the office holds, if known
     */
    record Entry(byte[] image, byte @Nullable [] oldImage) {}

    /** A row, named by {@code key} with no address, or else by address. */
    record Reference(byte @Nullable [] key, long address, long oldAddress) {
        int getStoredBytes(RowImages images) {
            return images.getStoredBytes(address)
                    + (oldAddress == RowImages.ABSENT ? 0 : images.getStoredBytes(oldAddress));
        }
    }

    int table();

    Operation operation();

    /** Returns whether the rows are named by key instead of by address. */
    boolean byKey();

    int rowCount();

    /** Returns the rows from {@code firstRow} on. */
    List<Reference> readReferences(int firstRow);

    /**
     * Returns the ids of the rows from {@code firstRow} on: the first, and as many more as are stored in {@code maxBytes}, because an id is
     * read with its row. The group must not name them by key.
     */
    default int[] readRowIds(RowImages images, int firstRow, int maxBytes) {
        long[] addresses =
                readReferences(firstRow).stream().mapToLong(Reference::address).toArray();
        return Arrays.stream(addresses, 0, countRowsWithin(images, addresses, maxBytes))
                .mapToInt(images::getRowId)
                .toArray();
    }

    /** Counts the first versions at {@code addresses} that are stored in {@code maxBytes}, and at least one. */
    static int countRowsWithin(RowImages images, long[] addresses, int maxBytes) {
        long byteCount = 0;
        for (int index = 0; index < addresses.length; index++) {
            byteCount += images.getStoredBytes(addresses[index]);
            if (byteCount > maxBytes) {
                return Math.max(1, index);
            }
        }
        return addresses.length;
    }

    /** As {@link #gatherChunk}, for the rows with the ascending {@code rowIndexes}, of which there is at least one. */
    default Optional<Chunk> gatherRows(Schema schema, RowImages images, int[] rowIndexes, int maxBytes) {
        return Optional.empty();
    }

    /** Returns the stored size of the versions of the row at {@code rowIndex}, or 0 if the group has no large rows. */
    int getStoredBytes(RowImages images, int rowIndex);

    /** Encodes the rows from {@code firstRow} on, up to about {@code maxBytes}, if that is faster than from {@link #readEntries}. */
    Optional<Chunk> gatherChunk(Schema schema, RowImages images, int firstRow, int maxBytes);

    /**
     * Reads the rows from {@code firstRow} on, until {@code maxBytes} or the row limit of a chunk is reached. A row
     * whose stored size exceeds {@code maxBytes}, or that needs a {@link RowStub}, is never added to other rows.
     */
    default List<Entry> readEntries(Schema schema, RowImages images, int firstRow, int maxBytes) {
        Table definition = schema.getTable(table());
        RowReader reader = new RowReader(definition.columns());
        List<Entry> entries = new ArrayList<>(rowCount() - firstRow);
        long byteCount = 0;
        for (Reference row : readReferences(firstRow)) {
            if (!entries.isEmpty() && !byKey() && row.getStoredBytes(images) > maxBytes) {
                break;
            }
            byte[] image = row.key() != null ? row.key() : images.readImage(row.address());
            if (operation() == Operation.DELETE && !byKey()) {
                image = RowWriter.encodeKey(definition, reader.wrap(image));
            }
            boolean needsStub = operation() != Operation.DELETE && RowStub.needsStub(definition, image);
            if (needsStub && !entries.isEmpty()) {
                break;
            }
            byte[] oldImage = row.oldAddress() == RowImages.ABSENT ? null : images.readImage(row.oldAddress());
            entries.add(new Entry(image, oldImage));
            byteCount += (long) image.length + (oldImage == null ? 0 : oldImage.length);
            if (needsStub || byteCount >= maxBytes || entries.size() == ChunkCodec.MAX_ROW_COUNT) {
                break;
            }
        }
        return entries;
    }
}
