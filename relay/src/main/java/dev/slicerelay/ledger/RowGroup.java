package dev.slicerelay.ledger;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowStub;
import dev.slicerelay.store.RowImages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one table that get the same operation, named by address. Equal groups encode to equal chunks, whichever office
 * they were planned for.
 *
 * @param byKey true if {@code data} holds keys; false if it holds each address as a difference from the previous one,
 *     which an update follows with its old address
 */
public record RowGroup(int table, Operation operation, boolean byKey, int rowCount, ByteBuffer data) {
    /**
     * A row's image, or its key in a delete.
     *
     * @param oldImage the version that the office holds, if known
     */
    public record Entry(byte[] image, byte @Nullable [] oldImage) {}

    /** A row as {@code data} names it: by {@code key} with no address, or else by address. */
    record Reference(byte @Nullable [] key, long address, long oldAddress) {}

    /** Returns the row at {@code firstRow} and every {@code stride}th one after it. */
    List<Reference> readReferences(int firstRow, int stride) {
        ByteReader input = new ByteReader(data.array());
        List<Reference> references = new ArrayList<>(Math.ceilDiv(rowCount, stride));
        long address = RowImages.ABSENT;
        int nextRow = firstRow;
        for (int row = 0; nextRow < rowCount; row++) {
            byte[] key = byKey ? input.readBytes() : null;
            address += byKey ? 0 : input.readSigned();
            long oldAddress = operation == Operation.UPDATE ? input.readVarint() : RowImages.ABSENT;
            if (row == nextRow) {
                references.add(new Reference(key, address, oldAddress));
                nextRow += stride;
            }
        }
        return references;
    }

    /** Returns the stored size of the versions that {@link #readEntries} reads for the row at {@code rowIndex}. */
    public int getStoredBytes(RowImages images, int rowIndex) {
        if (byKey) {
            return 0;
        }
        ByteReader input = new ByteReader(data.array());
        long address = RowImages.ABSENT;
        long oldAddress = RowImages.ABSENT;
        for (int row = 0; row <= rowIndex; row++) {
            address += input.readSigned();
            oldAddress = operation == Operation.UPDATE ? input.readVarint() : RowImages.ABSENT;
        }
        return sumStoredBytes(images, address, oldAddress);
    }

    private static int sumStoredBytes(RowImages images, long address, long oldAddress) {
        return images.getStoredBytes(address)
                + (oldAddress == RowImages.ABSENT ? 0 : images.getStoredBytes(oldAddress));
    }

    /**
     * Reads the rows from {@code firstRow} on, until {@code maxBytes} or the row limit of a chunk is reached. A row
     * whose stored size exceeds {@code maxBytes}, or that needs a {@link RowStub}, is never added to other rows.
     */
    public List<Entry> readEntries(Schema schema, RowImages images, int firstRow, int maxBytes) {
        Table definition = schema.getTable(table);
        RowReader reader = new RowReader(definition.columns());
        List<Entry> entries = new ArrayList<>(rowCount - firstRow);
        long byteCount = 0;
        for (Reference row : readReferences(firstRow, 1)) {
            if (!entries.isEmpty() && !byKey && sumStoredBytes(images, row.address(), row.oldAddress()) > maxBytes) {
                break;
            }
            byte[] image = row.key() != null ? row.key() : images.readImage(row.address());
            if (operation == Operation.DELETE && !byKey) {
                image = RowWriter.encodeKey(definition, reader.wrap(image));
            }
            boolean needsStub = operation != Operation.DELETE && RowStub.needsStub(definition, image);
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
