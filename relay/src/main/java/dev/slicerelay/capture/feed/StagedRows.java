package dev.slicerelay.capture.feed;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of a background copy, which the capture thread passes to the sink in blocks. Several threads may add rows.
 */
final class StagedRows implements TableCopier.BlockConsumer, AutoCloseable {
    private static final int MAX_HEAP_BYTES = 16 << 20;

    private final SpillBuffer storage;

    private final List<Block> blocks = new ArrayList<>();

    private int emittedBlockCount;

    private record Block(int table, int partition, SpillBuffer.Handle images) {}

    StagedRows(Path spillDirectory) {
        storage = new SpillBuffer(spillDirectory, MAX_HEAP_BYTES);
    }

    @Override
    public void acceptRows(int table, int partition, List<byte[]> images) {
        ByteWriter output = new ByteWriter();
        output.writeList(images, output::writeBytes);
        synchronized (blocks) {
            blocks.add(new Block(table, partition, storage.writeBytes(output.toByteArray())));
        }
    }

    /** Passes on the next block. Returns its row count, or 0 at the end. */
    int emitBlock(TableCopier.BlockConsumer consumer) {
        if (emittedBlockCount == blocks.size()) {
            return 0;
        }
        Block block = blocks.get(emittedBlockCount++);
        ByteReader input = new ByteReader(storage.readBytes(block.images()));
        List<byte[]> images = input.readList(input::readBytes);
        consumer.acceptRows(block.table(), block.partition(), images);
        return images.size();
    }

    @Override
    public void close() {
        storage.close();
    }
}
