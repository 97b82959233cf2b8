package dev.slicerelay.ledger.plan;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowColumns;
import dev.slicerelay.protocol.RowStub;
import dev.slicerelay.store.blocks.PackedBlock;
import dev.slicerelay.store.blocks.PackedColumn;
import dev.slicerelay.store.rows.RowCursor;
import dev.slicerelay.store.rows.RowImages;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.IntStream;

/** Encodes one chunk of inserts or deletes from stored versions. It copies packed rows column by column, and builds no image of them. */
public final class StoredChunkEncoder {
    /** A builder is several times as large as a chunk, so allocating one for each would flush the processor's caches. */
    private static final Deque<RowColumns.Builder> IDLE_BUILDERS = new ConcurrentLinkedDeque<>();

    private static final int PREFETCHED_ROW_COUNT = 1024;
    private static final int MAX_IDLE_BUILDER_BYTES = 4 << 20;

    private final Table table;
    private final int[] copiedColumns;
    private final RowImages images;
    private final RowCursor cursor;
    private final long[] addresses;
    private final RowColumns.Builder columns;
    private final int[] ranks = new int[PackedBlock.MAX_ROW_COUNT];
    private int rowCount;
    private long remainingBytes;

    private StoredChunkEncoder(Table table, Operation operation, RowImages images, long[] addresses, int maxBytes) {
        this.table = table;
        copiedColumns = operation == Operation.DELETE
                ? table.keyColumns().stream().mapToInt(Integer::intValue).toArray()
                : IntStream.range(0, table.columns().size()).toArray();
        this.images = images;
        this.addresses = addresses;
        cursor = new RowCursor(images, table.columns());
        columns = Objects.requireNonNullElseGet(IDLE_BUILDERS.poll(), RowColumns.Builder::new);
        columns.startRows(table.columns(), addresses.length);
        remainingBytes = maxBytes;
    }

    /**
     * Encodes the first versions at {@code addresses}, until they reach about {@code maxBytes} or a row that is sent alone. Returns
     * nothing if the first is such a row.
     */
    public static Optional<Message.Chunk> encodeChunk(
            Schema schema, int tableIndex, Operation operation, RowImages images, long[] addresses, int maxBytes) {
        Table table = schema.getTable(tableIndex);
        // A buffer for all rows would be mostly unused if they are wide.
        int maxRowCount = Math.min(
                addresses.length,
                Math.max(PackedBlock.MAX_ROW_COUNT, maxBytes / table.columns().size()));
        StoredChunkEncoder encoder =
                new StoredChunkEncoder(table, operation, images, Arrays.copyOf(addresses, maxRowCount), maxBytes);
        encoder.gatherRows(maxBytes);
        Optional<Message.Chunk> chunk = encoder.rowCount == 0
                ? Optional.empty()
                : Optional.of(ChunkCodec.encodeSelections(
                        table,
                        tableIndex,
                        operation,
                        null,
                        List.of(encoder.columns.selectFirstRows(encoder.rowCount))));
        if (encoder.columns.getByteCount() <= MAX_IDLE_BUILDER_BYTES) {
            IDLE_BUILDERS.push(encoder.columns);
        }
        return chunk;
    }

    private void gatherRows(int maxRowBytes) {
        for (int prefetchedCount = 0; rowCount < addresses.length && remainingBytes > 0; ) {
            if (rowCount >= prefetchedCount) {
                prefetchedCount = Math.min(addresses.length, rowCount + PREFETCHED_ROW_COUNT);
                images.prefetchImages(Arrays.copyOfRange(addresses, rowCount, prefetchedCount));
            }
            PackedBlock block = cursor.findBlock(addresses[rowCount]);
            if (block != null) {
                gatherBlockRows(block);
                continue;
            }
            if (images.getStoredBytes(addresses[rowCount]) > maxRowBytes) {
                return;
            }
            byte[] image = images.readImage(addresses[rowCount]);
            if (RowStub.needsStub(table, image)) {
                return;
            }
            columns.setImage(rowCount++, image);
            remainingBytes -= image.length;
        }
    }

    /** Adds the next rows that are all in {@code block}. Each counts with the size of its longest image. */
    private void gatherBlockRows(PackedBlock block) {
        long maxCount = Math.min(addresses.length - rowCount, Math.ceilDiv(remainingBytes, block.getMaxImageLength()));
        int count = RowCursor.findRanks(block, addresses, rowCount, rowCount + (int) maxCount, ranks);
        remainingBytes -= (long) count * block.getMaxImageLength();
        for (int index : copiedColumns) {
            PackedColumn column = block.getColumn(index);
            if (table.columns().get(index).kind().isLong()) {
                column.copyLongs(ranks, count, columns.getValues(), columns.getValueIndex(index, rowCount));
            } else {
                gatherByteStrings(column, index, count, count * block.getMaxImageLength() + PackedBlock.PADDING_BYTES);
            }
            if (column.getNulls() != 0) {
                long nulls = 0;
                for (int item = 0; item < count; item++) {
                    nulls |= ((column.getNulls() >>> ranks[item]) & 1) << item;
                }
                columns.markNulls(index, rowCount, nulls);
            }
        }
        rowCount += count;
    }

    private void gatherByteStrings(PackedColumn column, int index, int count, int maxByteCount) {
        ByteWriter strings = columns.getByteStrings();
        int end = strings.allocateBytes(maxByteCount);
        for (int item = 0; item < count; item++) {
            int start = end;
            end = column.isNull(ranks[item]) ? end : column.copyBytes(ranks[item], strings.getArray(), start);
            columns.setByteString(index, rowCount + item, start, end - start);
        }
        strings.truncateBytes(end);
    }
}
