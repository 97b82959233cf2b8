package dev.slicerelay.ledger.plan;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.store.rows.RowImages;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A group that lists its rows.
 *
 * @param byKey true if {@code data} holds keys. Otherwise it is an {@link AddressList}, or for an update each address as a difference from
 *     the previous one, followed by the old address.
 */
record ListedGroup(int table, Operation operation, boolean byKey, int rowCount, ByteBuffer data) implements RowGroup {
    @Override
    public List<Reference> readReferences(int firstRow) {
        if (hasOnlyAddresses()) {
            return Arrays.stream(readAddresses(firstRow, rowCount))
                    .mapToObj(address -> new Reference(null, address, RowImages.ABSENT))
                    .toList();
        }
        ByteReader input = new ByteReader(data.array());
        List<Reference> references = new ArrayList<>(rowCount - firstRow);
        long address = RowImages.ABSENT;
        for (int row = 0; row < rowCount; row++) {
            byte[] key = byKey ? input.readBytes() : null;
            address += byKey ? 0 : input.readSigned();
            long oldAddress = operation == Operation.UPDATE ? input.readVarint() : RowImages.ABSENT;
            if (row >= firstRow) {
                references.add(new Reference(key, address, oldAddress));
            }
        }
        return references;
    }

    /** Returns whether a row is one address. */
    boolean hasOnlyAddresses() {
        return !byKey && operation != Operation.UPDATE;
    }

    /** Returns the rows in [fromRow, toRow) of a group that {@link #hasOnlyAddresses}. */
    long[] readAddresses(int fromRow, int toRow) {
        return AddressList.readAddresses(data.array(), fromRow, toRow);
    }

    @Override
    public int getStoredBytes(RowImages images, int rowIndex) {
        if (byKey) {
            return 0;
        }
        if (hasOnlyAddresses()) {
            return images.getStoredBytes(readAddresses(rowIndex, rowIndex + 1)[0]);
        }
        ByteReader input = new ByteReader(data.array());
        long address = RowImages.ABSENT;
        long oldAddress = RowImages.ABSENT;
        for (int row = 0; row <= rowIndex; row++) {
            address += input.readSigned();
            oldAddress = input.readVarint();
        }
        return new Reference(null, address, oldAddress).getStoredBytes(images);
    }

    @Override
    public Optional<Chunk> gatherRows(Schema schema, RowImages images, int[] rowIndexes, int maxBytes) {
        if (!hasOnlyAddresses()) {
            return Optional.empty();
        }
        long[] all = readAddresses(0, rowCount);
        long[] addresses = Arrays.stream(rowIndexes)
                .limit(ChunkCodec.MAX_ROW_COUNT)
                .mapToLong(row -> all[row])
                .toArray();
        return StoredChunkEncoder.encodeChunk(schema, table, operation, images, addresses, maxBytes);
    }

    @Override
    public Optional<Chunk> gatherChunk(Schema schema, RowImages images, int firstRow, int maxBytes) {
        if (!hasOnlyAddresses()) {
            return Optional.empty();
        }
        long[] addresses = readAddresses(firstRow, Math.min(rowCount, firstRow + ChunkCodec.MAX_ROW_COUNT));
        return StoredChunkEncoder.encodeChunk(schema, table, operation, images, addresses, maxBytes);
    }
}
