package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.io.FileOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/** Appends checksummed frames to a WAL, and reads their pages. Frame numbers start at 1. */
final class FrameWriter implements Closeable {
    static final int WAL_HEADER_BYTES = 32;
    static final int FRAME_HEADER_BYTES = 24;
    private static final int PAGE_COUNT_OFFSET = 4;
    static final int SALT_OFFSET = 8;
    static final int CHECKSUM_OFFSET = 16;

    private final WalFiles files;
    private final FileAppender appender;
    private final ReadAheadFile reader;
    private final int pageSize;
    private final int initialFrameCount;
    private final WalChecksum checksum;
    private final ByteOrder checksumOrder;
    private final byte[] headerBytes = new byte[FRAME_HEADER_BYTES];
    private final ByteBuffer frameHeader = ByteBuffer.wrap(headerBytes);
    private final IntBuffer headerWords;
    private final int[] words;
    private int frameCount;

    FrameWriter(WalFiles files, WalIndexHeader header) throws IOException {
        this.files = files;
        pageSize = header.getPageSize();
        checksum = header.getFrameChecksum();
        checksumOrder = header.getChecksumOrder();
        headerWords = frameHeader.duplicate().order(checksumOrder).asIntBuffer();
        words = new int[2 + pageSize / Integer.BYTES];
        initialFrameCount = header.getFrameCount();
        frameCount = initialFrameCount;
        readLastCommit(header);
        appender = new FileAppender(files.wal(), files.directWal(), getEndOffset(frameCount));
        reader = new ReadAheadFile(appender, pageSize, FileAppender.MAX_READ_BYTES);
    }

    /** Fills in the salts. A recovery would discard frames that do not continue the checksum in the file. */
    private void readLastCommit(WalIndexHeader header) throws IOException {
        if (files.wal().length() >= getEndOffset(frameCount)) {
            files.wal().seek(getEndOffset(frameCount - 1));
            files.wal().readFully(headerBytes);
        }
        int pageCount = frameHeader.getInt(PAGE_COUNT_OFFSET);
        if (pageCount < 1
                || pageCount > header.getPageCount()
                || frameHeader.getLong(SALT_OFFSET) != header.getSalt()
                || frameHeader.getInt(CHECKSUM_OFFSET) != checksum.getFirst()
                || frameHeader.getInt(CHECKSUM_OFFSET + 4) != checksum.getSecond()) {
            throw new IOException(
                    "frame " + frameCount + " of " + files.walPath() + " is not the wal-index's last commit");
        }
    }

    int getFrameCount() {
        return frameCount;
    }

    WalChecksum getChecksum() {
        return checksum;
    }

    private long getEndOffset(int frame) {
        return getEndOffset(frame, pageSize);
    }

    static long getEndOffset(int frame, int pageSize) {
        return WAL_HEADER_BYTES + (long) frame * (FRAME_HEADER_BYTES + pageSize);
    }

    void readPage(int frame, byte[] target) throws IOException {
        reader.readPage(getEndOffset(frame) - pageSize, target);
    }

    /**
     * {@code pageCount} is the size of the database in a commit frame, and 0 in any other. The frame is incomplete in the file
     * until a later call.
     */
    void appendFrame(int pageNumber, byte[] content, int pageCount) throws IOException {
        frameHeader.putInt(0, pageNumber).putInt(PAGE_COUNT_OFFSET, pageCount);
        words[0] = headerWords.get(0);
        words[1] = headerWords.get(1);
        // Under C1, a bulk copy and a loop over an int array are faster than a loop over the bytes.
        ByteBuffer.wrap(content).order(checksumOrder).asIntBuffer().get(0, words, 2, words.length - 2);
        checksum.addWords(words);
        frameHeader.putInt(CHECKSUM_OFFSET, checksum.getFirst()).putInt(CHECKSUM_OFFSET + 4, checksum.getSecond());
        appender.appendBytes(headerBytes, FRAME_HEADER_BYTES);
        appender.appendBytes(content, pageSize);
        frameCount++;
    }

    void flushFrames() throws IOException {
        appender.flushBytes();
    }

    void syncFrames() throws IOException {
        flushFrames();
        FileOperations.syncFile(files.walPath(), files.wal());
    }

    /** Frees the disk space of the appended frames, and makes a recovery stop before them. */
    void discardFrames() throws IOException {
        if (frameCount > initialFrameCount) {
            files.wal().setLength(getEndOffset(initialFrameCount));
        }
    }

    @Override
    public void close() {
        appender.close();
    }
}
