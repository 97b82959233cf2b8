package dev.slicerelay.capture.feed;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** One partition of a {@link NetChange} on disk. The file disappears when it is closed or the process ends. */
final class SpillFile implements Closeable {
    private static final int BLOCK_BYTES = 15 << 10;

    private final FileChannel channel;
    private ByteWriter block = new ByteWriter();
    private final IntArrayList blockLengths = new IntArrayList();
    private long entryCount;
    private long byteCount;

    /** Entries that one thread encodes, and another appends. */
    static final class EncodedEntries {
        private final ByteWriter output = new ByteWriter();
        private int entryCount;

        void addEntry(int table, byte[] image, long count) {
            writeEntry(output, table, image, count);
            entryCount++;
        }
    }

    SpillFile(Path directory) throws IOException {
        channel =
                FileOperations.openTemporaryFile(FileOperations.createPrivateDirectories(directory), "batch", ".spill");
    }

    long getEntryCount() {
        return entryCount;
    }

    /** Returns the size of the entries, without those of the last block. */
    long getByteCount() {
        return byteCount;
    }

    void appendEntry(int table, byte[] image, long count) throws IOException {
        writeEntry(block, table, image, count);
        finishEntries(1);
    }

    synchronized void appendEntries(EncodedEntries entries) throws IOException {
        block.writeRaw(entries.output.getArray(), 0, entries.output.size());
        finishEntries(entries.entryCount);
    }

    private static void writeEntry(ByteWriter output, int table, byte[] image, long count) {
        output.writeVarint(table);
        output.writeBytes(image);
        output.writeSigned(count);
    }

    private void finishEntries(int addedCount) throws IOException {
        entryCount += addedCount;
        if (block.size() >= BLOCK_BYTES) {
            writeBlock();
        }
    }

    private void writeBlock() throws IOException {
        Channels.newOutputStream(channel).write(block.getArray(), 0, block.size());
        blockLengths.add(block.size());
        byteCount += block.size();
        // A buffer that one large image has grown is not retained.
        block = block.size() > 2 * BLOCK_BYTES ? new ByteWriter() : block;
        block.clear();
    }

    void replayEntries(NetChange target) throws IOException {
        writeBlock();
        DataInputStream input = new DataInputStream(Channels.newInputStream(channel.position(0)));
        for (int index = 0; index < blockLengths.size(); index++) {
            byte[] bytes = new byte[blockLengths.getInt(index)];
            input.readFully(bytes);
            ByteReader entries = new ByteReader(bytes);
            while (entries.hasRemaining()) {
                target.addImage((int) entries.readVarint(), entries.readBytes(), entries.readSigned());
            }
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
