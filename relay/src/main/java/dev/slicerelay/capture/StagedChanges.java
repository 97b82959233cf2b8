package dev.slicerelay.capture;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A sequence of row changes, which goes to a temporary file beyond a limit. Not thread-safe. */
final class StagedChanges implements RowSink, AutoCloseable {
    private static final int MAX_HEAP_BYTES = 4 << 20;
    private static final int BLOCK_BYTES = 256 << 10;

    private final SpillBuffer storage;
    private final List<SpillBuffer.Handle> blocks = new ArrayList<>();
    private ByteWriter openBlock = new ByteWriter();

    StagedChanges(Path spillDirectory) {
        storage = new SpillBuffer(spillDirectory, MAX_HEAP_BYTES);
    }

    @Override
    public void upsertRow(int table, byte[] image) {
        addChange(table, true, image);
    }

    @Override
    public void deleteRow(int table, byte[] key) {
        addChange(table, false, key);
    }

    private void addChange(int table, boolean isUpsert, byte[] bytes) {
        openBlock.writeVarint(table);
        openBlock.writeBoolean(isUpsert);
        openBlock.writeBytes(bytes);
        if (openBlock.size() >= BLOCK_BYTES) {
            blocks.add(storage.writeBytes(openBlock.toByteArray()));
            openBlock = new ByteWriter();
        }
    }

    /** Passes on the changes of {@code tables}, in their order. */
    void emitChanges(RowSink sink, BitSet tables) {
        blocks.forEach(block -> emitBlock(storage.readBytes(block), sink, tables));
        emitBlock(openBlock.toByteArray(), sink, tables);
    }

    private static void emitBlock(byte[] block, RowSink sink, BitSet tables) {
        for (ByteReader input = new ByteReader(block); input.hasRemaining(); ) {
            int table = (int) input.readVarint();
            boolean isUpsert = input.readBoolean();
            byte[] bytes = input.readBytes();
            if (tables.get(table) && isUpsert) {
                sink.upsertRow(table, bytes);
            } else if (tables.get(table)) {
                sink.deleteRow(table, bytes);
            }
        }
    }

    @Override
    public void close() {
        storage.close();
    }
}
