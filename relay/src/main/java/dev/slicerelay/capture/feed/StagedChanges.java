package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.RowSink;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * A sequence of row changes, which goes to a temporary file beyond a limit. A sink gets them only once they are complete,
 * because an interrupted batch would need a rebuild. Only calls of {@link #acceptRows} may overlap.
 */
final class StagedChanges implements RowSink, TableCopier.BlockConsumer, AutoCloseable {
    private static final int MAX_HEAP_BYTES = 16 << 20;
    private static final int BLOCK_BYTES = 256 << 10;
    private static final Operation[] OPERATIONS = Operation.values();

    private final SpillBuffer storage;
    private final Runnable cancellationCheck;
    private final List<SpillBuffer.Handle> blocks = new ArrayList<>();
    private ByteWriter openBlock = new ByteWriter();

    private enum Operation {
        UPSERT,
        PATCH,
        DELETE,
        REPLACE
    }

    StagedChanges(Path spillDirectory, Runnable cancellationCheck) {
        storage = new SpillBuffer(spillDirectory, MAX_HEAP_BYTES);
        this.cancellationCheck = cancellationCheck;
    }

    @Override
    public void upsertRow(int table, int partition, byte[] image) {
        addChange(Operation.UPSERT, table, partition, image);
    }

    @Override
    public void patchRow(int table, int partition, byte[] image, BitSet keptColumns) {
        ByteWriter encoded = new ByteWriter();
        encoded.writeBytes(image);
        encoded.writeBytes(keptColumns.toByteArray());
        addChange(Operation.PATCH, table, partition, encoded.toByteArray());
    }

    @Override
    public void deleteRow(int table, int partition, byte[] key) {
        addChange(Operation.DELETE, table, partition, key);
    }

    @Override
    public void replacePartitions(int table, Set<Integer> partitions) {
        ByteWriter encoded = new ByteWriter();
        encoded.writeList(partitions, partition -> encoded.writeSigned(partition));
        addChange(Operation.REPLACE, table, UNPARTITIONED, encoded.toByteArray());
    }

    @Override
    public void acceptRows(int table, int partition, List<byte[]> images) {
        cancellationCheck.run();
        ByteWriter block = new ByteWriter();
        images.forEach(image -> writeChange(block, Operation.UPSERT, table, partition, image));
        synchronized (blocks) {
            flushBlock();
            blocks.add(storage.writeBytes(block.toByteArray()));
        }
    }

    private void addChange(Operation operation, int table, int partition, byte[] bytes) {
        writeChange(openBlock, operation, table, partition, bytes);
        if (openBlock.size() >= BLOCK_BYTES) {
            flushBlock();
        }
    }

    private static void writeChange(ByteWriter block, Operation operation, int table, int partition, byte[] bytes) {
        block.writeByte(operation.ordinal());
        block.writeVarint(table);
        block.writeSigned(partition);
        block.writeBytes(bytes);
    }

    private void flushBlock() {
        if (openBlock.size() > 0) {
            blocks.add(storage.writeBytes(openBlock.toByteArray()));
            openBlock = new ByteWriter();
        }
    }

    /** Passes on the changes of {@code tables}, in their order. */
    void emitChanges(RowSink sink, BitSet tables) {
        flushBlock();
        for (SpillBuffer.Handle block : blocks) {
            cancellationCheck.run();
            for (ByteReader input = new ByteReader(storage.readBytes(block)); input.hasRemaining(); ) {
                emitChange(input, sink, tables);
            }
        }
    }

    private static void emitChange(ByteReader input, RowSink sink, BitSet tables) {
        Operation operation = input.readEnum(OPERATIONS);
        int table = (int) input.readVarint();
        int partition = (int) input.readSigned();
        byte[] bytes = input.readBytes();
        if (!tables.get(table)) {
            return;
        }
        switch (operation) {
            case UPSERT -> sink.upsertRow(table, partition, bytes);
            case PATCH -> {
                ByteReader patch = new ByteReader(bytes);
                sink.patchRow(table, partition, patch.readBytes(), BitSet.valueOf(patch.readBytes()));
            }
            case DELETE -> sink.deleteRow(table, partition, bytes);
            case REPLACE -> {
                ByteReader partitions = new ByteReader(bytes);
                sink.replacePartitions(table, Set.copyOf(partitions.readList(() -> (int) partitions.readSigned())));
            }
        }
    }

    @Override
    public void close() {
        storage.close();
    }
}
