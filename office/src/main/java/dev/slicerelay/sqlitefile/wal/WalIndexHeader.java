package dev.slicerelay.sqlitefile.wal;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** An immutable copy of the start of a wal-index. Without the write lock, a read can return an inconsistent one. */
public final class WalIndexHeader {
    /** The size of each of the two copies that describe the last commit. */
    static final int COPY_BYTES = 48;

    private static final int VERSION = 3_007_000;
    private static final int COMMIT_COUNT_OFFSET = 8;
    private static final int BIG_ENDIAN_OFFSET = 13;
    private static final int PAGE_SIZE_OFFSET = 14;
    private static final int FRAME_COUNT_OFFSET = 16;
    private static final int PAGE_COUNT_OFFSET = 20;
    private static final int FRAME_CHECKSUM_OFFSET = 24;
    private static final int SALT_OFFSET = 32;
    private static final int CHECKSUM_OFFSET = 40;
    private static final int CHECKPOINTED_FRAME_COUNT_OFFSET = 96;

    private final ByteBuffer content;

    private WalIndexHeader(byte[] bytes) {
        content = ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
    }

    public static WalIndexHeader readHeader(RandomAccessFile walIndex) throws IOException {
        return readHeader(new ReadAheadFile.CachedFile(walIndex));
    }

    public static WalIndexHeader readHeader(NativeFile walIndex) throws IOException {
        return readHeader(new ReadAheadFile.SharedFile(walIndex));
    }

    private static WalIndexHeader readHeader(ReadAheadFile.Source walIndex) throws IOException {
        byte[] bytes = new byte[CHECKPOINTED_FRAME_COUNT_OFFSET + Integer.BYTES];
        walIndex.readFully(0, bytes);
        return new WalIndexHeader(bytes);
    }

    /** {@code start} has the first bytes of a wal-index. */
    static WalIndexHeader parseHeader(ByteBuffer start) {
        return new WalIndexHeader(start.array());
    }

    public int getFrameCount() {
        return content.getInt(FRAME_COUNT_OFFSET);
    }

    /** Returns a lower bound if no frame has defined the page size yet. */
    public long getNextFrameEndOffset() {
        return FrameWriter.WAL_HEADER_BYTES + (getFrameCount() + 1L) * (FrameWriter.FRAME_HEADER_BYTES + getPageSize());
    }

    public int getCheckpointedFrameCount() {
        return content.getInt(CHECKPOINTED_FRAME_COUNT_OFFSET);
    }

    /** Returns false if a commit, a restart or a recovery of the WAL lies between the two headers. */
    public boolean hasSameCommit(WalIndexHeader other) {
        return Arrays.equals(getCopy(), other.getCopy());
    }

    int getPageSize() {
        int size = content.getChar(PAGE_SIZE_OFFSET);
        return size == 1 ? 65_536 : size;
    }

    int getPageCount() {
        return content.getInt(PAGE_COUNT_OFFSET);
    }

    ByteOrder getChecksumOrder() {
        return content.get(BIG_ENDIAN_OFFSET) == 0 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN;
    }

    WalChecksum getFrameChecksum() {
        return new WalChecksum(content.getInt(FRAME_CHECKSUM_OFFSET), content.getInt(FRAME_CHECKSUM_OFFSET + 4));
    }

    /** Returns both salts as one big-endian number. A restart of the WAL changes them. */
    public long getSalt() {
        return ByteBuffer.wrap(getCopy()).getLong(SALT_OFFSET);
    }

    byte[] getCopy() {
        byte[] copy = new byte[COPY_BYTES];
        content.get(0, copy);
        return copy;
    }

    /** Returns false if a writer was changing the header while it was read, or has died doing so. */
    boolean isConsistent() {
        WalChecksum checksum = computeChecksum();
        return content.slice(0, COPY_BYTES).equals(content.slice(COPY_BYTES, COPY_BYTES))
                && content.getInt(CHECKSUM_OFFSET) == checksum.getFirst()
                && content.getInt(CHECKSUM_OFFSET + 4) == checksum.getSecond();
    }

    void requireValid() throws IOException {
        if (content.getInt(0) != VERSION) {
            throw new IOException("the wal-index has version " + content.getInt(0) + ", expected " + VERSION);
        }
        if (!isConsistent()) {
            throw new IOException("the wal-index header is corrupt");
        }
        if (getFrameCount() <= 0 || getPageCount() <= 0) {
            throw new IOException(
                    "cannot append to a WAL of " + getFrameCount() + " frames and " + getPageCount() + " pages");
        }
    }

    /** Returns the header of the commit that follows this one. */
    WalIndexHeader createSuccessor(int frameCount, int pageCount, WalChecksum frameChecksum) {
        WalIndexHeader next = new WalIndexHeader(new byte[content.capacity()]);
        next.content
                .put(0, content, 0, content.capacity())
                .putInt(COMMIT_COUNT_OFFSET, content.getInt(COMMIT_COUNT_OFFSET) + 1)
                .putInt(FRAME_COUNT_OFFSET, frameCount)
                .putInt(PAGE_COUNT_OFFSET, pageCount)
                .putInt(FRAME_CHECKSUM_OFFSET, frameChecksum.getFirst())
                .putInt(FRAME_CHECKSUM_OFFSET + 4, frameChecksum.getSecond());
        WalChecksum checksum = next.computeChecksum();
        next.content.putInt(CHECKSUM_OFFSET, checksum.getFirst()).putInt(CHECKSUM_OFFSET + 4, checksum.getSecond());
        next.content.put(COPY_BYTES, next.getCopy());
        return next;
    }

    private WalChecksum computeChecksum() {
        int[] words = new int[CHECKSUM_OFFSET / Integer.BYTES];
        content.asIntBuffer().get(words);
        WalChecksum checksum = new WalChecksum(0, 0);
        checksum.addWords(words);
        return checksum;
    }
}
