package dev.slicerelay.office;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.office.apply.StoredChunks;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.MessageCodec;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * A temporary file of chunks, which the operating system deletes even if the process is killed.
 *
 * <p>A chunk is two blocks: the message without its payload, and the payload. A block is a length, a CRC-32C and bytes.
 */
final class SpoolFile implements StoredChunks, AutoCloseable {
    /** Limits the native buffer that the JDK allocates, and then caches, for each file operation. */
    private static final int MAX_IO_BYTES = 128 * 1024;

    private static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;

    private final Path directory;
    private final FileChannel channel;
    /** One thread appends, while another may read the chunks that are complete. */
    private volatile long size;
    /** The position of each chunk. */
    private final List<Long> positions = Collections.synchronizedList(new ArrayList<>());

    SpoolFile(Path directory) {
        this.directory = directory;
        try {
            channel = FileOperations.openTemporaryFile(directory, "slicerelay", ".spool");
        } catch (IOException e) {
            throw wrapException(e);
        }
    }

    void appendChunk(Chunk chunk) {
        try {
            positions.add(size);
            appendBlock(MessageCodec.encodeMessage(replacePayload(chunk, new byte[0])));
            appendBlock(chunk.payload());
        } catch (IOException e) {
            throw wrapException(e);
        }
    }

    @Override
    public Iterator<Chunk> iterator() {
        return new ChunkReader(0);
    }

    @Override
    public Chunk readChunk(int index) {
        return new ChunkReader(positions.get(index)).next();
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw wrapException(e);
        }
    }

    private void appendBlock(byte[] bytes) throws IOException {
        appendBytes(ByteBuffer.allocate(BLOCK_HEADER_BYTES)
                .putInt(bytes.length)
                .putInt(FileOperations.computeChecksum(bytes, bytes.length))
                .array());
        appendBytes(bytes);
    }

    private void appendBytes(byte[] bytes) throws IOException {
        long start = size;
        for (int offset = 0; offset < bytes.length; ) {
            offset += channel.write(wrapSlice(bytes, offset), start + offset);
        }
        size = start + bytes.length;
    }

    private UncheckedIOException wrapException(IOException cause) {
        return new UncheckedIOException("cannot spool a delivery in " + directory + ": " + cause, cause);
    }

    private static ByteBuffer wrapSlice(byte[] bytes, int offset) {
        return ByteBuffer.wrap(bytes, offset, Math.min(MAX_IO_BYTES, bytes.length - offset));
    }

    private static Chunk replacePayload(Chunk chunk, byte[] payload) {
        return new Chunk(chunk.table(), chunk.operation(), chunk.changedColumns(), chunk.rowCount(), payload);
    }

    private final class ChunkReader implements Iterator<Chunk> {
        private long position;

        ChunkReader(long position) {
            this.position = position;
        }

        @Override
        public boolean hasNext() {
            return position < size;
        }

        @Override
        public Chunk next() {
            try {
                return replacePayload((Chunk) MessageCodec.decodeMessage(readBlock()), readBlock());
            } catch (IOException e) {
                throw wrapException(e);
            }
        }

        private byte[] readBlock() throws IOException {
            ByteBuffer header = ByteBuffer.wrap(readBytes(BLOCK_HEADER_BYTES));
            byte[] bytes = readBytes(header.getInt());
            if (header.getInt() != FileOperations.computeChecksum(bytes, bytes.length)) {
                throw new IOException("checksum mismatch before offset " + position);
            }
            return bytes;
        }

        private byte[] readBytes(int length) throws IOException {
            if (length < 0 || length > size - position) {
                throw new IOException("invalid block length " + length + " at offset " + position);
            }
            byte[] bytes = new byte[length];
            for (int offset = 0; offset < length; ) {
                int byteCount = channel.read(wrapSlice(bytes, offset), position + offset);
                if (byteCount < 0) {
                    throw new EOFException("the file ends at offset " + (position + offset) + ", expected " + size);
                }
                offset += byteCount;
            }
            position += length;
            return bytes;
        }
    }
}
