package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.io.FileOperations;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The latest WAL frame of each page: a sparse array with a direct-mapped cache of blocks, which spills to a temporary file. */
final class FrameTable implements Closeable {
    private static final int BLOCK_SHIFT = 10;
    private static final int BLOCK_LENGTH = 1 << BLOCK_SHIFT;
    private static final int BLOCK_BYTES = Integer.BYTES * BLOCK_LENGTH;

    /** 2 MiB, which cover 524,288 pages without a file. */
    private static final int CACHED_BLOCK_COUNT = 512;

    private final Path spillDirectory;
    private final int[][] blocks = new int[CACHED_BLOCK_COUNT][];
    private final int[] blockIndexes = new int[CACHED_BLOCK_COUNT];
    private final BitSet usedBlocks = new BitSet();
    private final ByteBuffer buffer = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.nativeOrder());
    private @Nullable FileChannel spillFile;

    FrameTable(Path spillDirectory) {
        this.spillDirectory = spillDirectory;
    }

    /** Returns 0 if the page has no frame. */
    int getFrame(int pageNumber) throws IOException {
        int blockIndex = pageNumber >>> BLOCK_SHIFT;
        return usedBlocks.get(blockIndex) ? getBlock(blockIndex)[pageNumber & (BLOCK_LENGTH - 1)] : 0;
    }

    void putFrame(int pageNumber, int frame) throws IOException {
        getBlock(pageNumber >>> BLOCK_SHIFT)[pageNumber & (BLOCK_LENGTH - 1)] = frame;
    }

    private int[] getBlock(int blockIndex) throws IOException {
        int slot = blockIndex & (CACHED_BLOCK_COUNT - 1);
        if (blocks[slot] == null || blockIndexes[slot] != blockIndex) {
            if (blocks[slot] != null) {
                writeBlock(blockIndexes[slot], blocks[slot]);
            }
            blocks[slot] = usedBlocks.get(blockIndex) ? readBlock(blockIndex, blocks[slot]) : clearBlock(blocks[slot]);
            blockIndexes[slot] = blockIndex;
            usedBlocks.set(blockIndex);
        }
        return blocks[slot];
    }

    private static int[] clearBlock(int @Nullable [] block) {
        if (block == null) {
            return new int[BLOCK_LENGTH];
        }
        Arrays.fill(block, 0);
        return block;
    }

    private void writeBlock(int blockIndex, int[] block) throws IOException {
        buffer.clear().asIntBuffer().put(block);
        while (buffer.hasRemaining()) {
            getSpillFile().write(buffer, (long) blockIndex * BLOCK_BYTES + buffer.position());
        }
    }

    private int[] readBlock(int blockIndex, int[] block) throws IOException {
        buffer.clear();
        while (buffer.hasRemaining()) {
            if (getSpillFile().read(buffer, (long) blockIndex * BLOCK_BYTES + buffer.position()) < 0) {
                throw new EOFException("the frame table has no block " + blockIndex);
            }
        }
        buffer.flip().asIntBuffer().get(block);
        return block;
    }

    private FileChannel getSpillFile() throws IOException {
        if (spillFile == null) {
            spillFile = FileOperations.openTemporaryFile(spillDirectory, ".slicerelay", ".frames");
        }
        return spillFile;
    }

    @Override
    public void close() throws IOException {
        if (spillFile != null) {
            spillFile.close();
        }
    }
}
