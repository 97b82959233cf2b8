package dev.slicerelay.capture;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of a table copy, kept from the sink until the copy is complete. A copy that DDL or a lost connection ends is
 * therefore repeated, whereas an interrupted batch would need a rebuild. Several threads may add rows.
 */
final class StagedRows implements TableCopier.BlockConsumer, AutoCloseable {
    private static final int MAX_HEAP_BYTES = 16 << 20;

    private final SpillBuffer storage;
    private final Runnable cancellationCheck;
    private final List<Block> blocks = new ArrayList<>();

    private int emittedBlockCount;

    private record Block(int table, SpillBuffer.Handle images) {}

    StagedRows(Path spillDirectory, Runnable cancellationCheck) {
        storage = new SpillBuffer(spillDirectory, MAX_HEAP_BYTES);
        this.cancellationCheck = cancellationCheck;
    }

    @Override
    public void acceptRows(int table, List<byte[]> images) {
        cancellationCheck.run();
        ByteWriter output = new ByteWriter();
        output.writeList(images, output::writeBytes);
        synchronized (blocks) {
            blocks.add(new Block(table, storage.writeBytes(output.toByteArray())));
        }
    }

    void emitRows(RowSink sink) {
        while (emitBlock((table, images) -> images.forEach(image -> sink.upsertRow(table, image))) > 0) {
            cancellationCheck.run();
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
        consumer.acceptRows(block.table(), images);
        return images.size();
    }

    @Override
    public void close() {
        storage.close();
    }
}
