package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.io.FileOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Path;

/** Appends checksummed frames to a WAL through a buffer, and reads the page of any frame. Frame numbers start at 1. */
final class FrameWriter {
    private static final int WAL_HEADER_BYTES = 32;
    private static final int FRAME_HEADER_BYTES = 24;
    private static final int SALT_OFFSET = 8;
    private static final int CHECKSUM_OFFSET = 16;

    /** The JDK copies each write into memory from malloc, which maps new pages for 128 KiB or more. */
    private static final int BUFFER_BYTES = 120 * 1024;

    private final Path path;
    private final RandomAccessFile file;
    private final ReadAheadFile reader;
    private final int pageSize;
    private final int frameBytes;
    private final long salt;
    private final int initialFrameCount;
    private final WalChecksum checksum;
    private final byte[] bytes = new byte[BUFFER_BYTES];
    private final ByteBuffer buffer = ByteBuffer.wrap(bytes);
    private final IntBuffer bufferWords;
    private final int[] words;
    private int frameCount;
    private int writtenFrameCount;

    FrameWriter(WalFiles files, WalIndexHeader header) throws IOException {
        path = files.walPath();
        file = files.wal();
        pageSize = header.getPageSize();
        frameBytes = FRAME_HEADER_BYTES + pageSize;
        reader = new ReadAheadFile(file, WAL_HEADER_BYTES, frameBytes, pageSize);
        salt = header.getSalt();
        checksum = header.getFrameChecksum();
        bufferWords = buffer.duplicate().order(header.getChecksumOrder()).asIntBuffer();
        words = new int[2 + pageSize / Integer.BYTES];
        initialFrameCount = header.getFrameCount();
        frameCount = initialFrameCount;
        writtenFrameCount = initialFrameCount;
        requireLastCommit(header.getPageCount());
    }

    /** A recovery would discard frames that do not continue the checksum in the file. */
    private void requireLastCommit(int pageCount) throws IOException {
        if (file.length() >= getEndOffset(frameCount)) {
            file.seek(getEndOffset(frameCount - 1));
            file.readFully(bytes, 0, FRAME_HEADER_BYTES);
        }
        if (buffer.getInt(4) != pageCount
                || buffer.getLong(SALT_OFFSET) != salt
                || buffer.getInt(CHECKSUM_OFFSET) != checksum.getFirst()
                || buffer.getInt(CHECKSUM_OFFSET + 4) != checksum.getSecond()) {
            throw new IOException("frame " + frameCount + " of " + path + " is not the wal-index's last commit");
        }
    }

    int getFrameCount() {
        return frameCount;
    }

    WalChecksum getChecksum() {
        return checksum;
    }

    private long getEndOffset(int frame) {
        return WAL_HEADER_BYTES + (long) frame * frameBytes;
    }

    void readPage(int frame, byte[] target) throws IOException {
        if (frame > writtenFrameCount) {
            System.arraycopy(bytes, (frame - writtenFrameCount) * frameBytes - pageSize, target, 0, pageSize);
        } else {
            reader.readPage(frame - 1, writtenFrameCount, target);
        }
    }

    /** {@code pageCount} is the size of the database in a commit frame, and 0 in any other. */
    void appendFrame(int pageNumber, byte[] content, int pageCount) throws IOException {
        if ((frameCount - writtenFrameCount + 1) * frameBytes > BUFFER_BYTES) {
            flushFrames();
        }
        int offset = (frameCount - writtenFrameCount) * frameBytes;
        buffer.putInt(offset, pageNumber).putInt(offset + 4, pageCount).putLong(offset + SALT_OFFSET, salt);
        System.arraycopy(content, 0, bytes, offset + FRAME_HEADER_BYTES, pageSize);
        // Under C1, a bulk copy and a loop over an int array are faster than a loop over the buffer.
        bufferWords.get(offset / Integer.BYTES, words, 0, 2);
        bufferWords.get((offset + FRAME_HEADER_BYTES) / Integer.BYTES, words, 2, words.length - 2);
        checksum.addWords(words);
        buffer.putInt(offset + CHECKSUM_OFFSET, checksum.getFirst());
        buffer.putInt(offset + CHECKSUM_OFFSET + 4, checksum.getSecond());
        frameCount++;
    }

    void flushFrames() throws IOException {
        file.seek(getEndOffset(writtenFrameCount));
        file.write(bytes, 0, (frameCount - writtenFrameCount) * frameBytes);
        writtenFrameCount = frameCount;
    }

    void syncFrames() throws IOException {
        flushFrames();
        FileOperations.syncFile(path, file);
    }

    /** Frees the disk space of the appended frames, and makes a recovery stop before them. */
    void discardFrames() throws IOException {
        file.setLength(getEndOffset(initialFrameCount));
    }
}
