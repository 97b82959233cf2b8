package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.sqlitefile.PageSource;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a database as of its last commit, and the history that its WAL still has. The caller must be in a SQLite
 * transaction that began earlier, so that no checkpoint copies a later commit, and must finally call {@link #requireNoRestart}.
 */
public final class WalSnapshot implements PageSource {
    private static final int FILTER_MASK = (1 << 17) - 1;

    private final WalFiles files;
    private final WalIndexHeader header;
    private final WalPosition position;
    /** The low bits of the numbers in {@link #framePages}. */
    private final BitSet pageFilter = new BitSet(FILTER_MASK + 1);
    /** The page of each frame that no checkpoint has copied. */
    private int @Nullable [] framePages;

    public WalSnapshot(WalFiles files, WalIndexHeader header) {
        this.files = files;
        this.header = header;
        position = WalPosition.fromHeader(header);
    }

    @Override
    public int getPageCount() {
        return header.getPageCount();
    }

    @Override
    public int getPageSize() {
        return header.getPageSize();
    }

    /** Some frames of the WAL with {@code salt}. */
    public record Frames(long salt, BitSet numbers) {}

    /** Returns the pages that were written after {@code start}, or throws if the WAL may have lost some of them. */
    public BitSet listWrittenPages(WalPosition start, boolean skipsFirstCommit, Frames skippedFrames)
            throws IOException {
        FrameScan scan = new FrameScan(skipsFirstCommit, skippedFrames);
        boolean isSameLog = start.salt() == position.salt();
        if (start.frameCount() > 0 && !isSameLog) {
            if ((int) (position.salt() >> Integer.SIZE) != (int) (start.salt() >> Integer.SIZE) + 1) {
                throw new IOException("the WAL was deleted, or restarted more than once");
            }
            long walBytes = files.wal().length();
            int lastFrame = (int) ((walBytes - getFrameOffset(1)) / getFrameBytes());
            // A restart truncates the file to the journal_size_limit of the connection that commits.
            if (scan.scanFrames(start.salt(), start.frameCount() + 1, lastFrame) == lastFrame
                    && (walBytes != getFrameOffset(lastFrame + 1)
                            || readFrameHeader(lastFrame).getInt(Integer.BYTES) == 0)) {
                throw new IOException("the previous WAL was truncated after frame " + lastFrame);
            }
        }
        int firstFrame = isSameLog ? start.frameCount() + 1 : 1;
        if (scan.scanFrames(position.salt(), firstFrame, position.frameCount()) != position.frameCount()) {
            throw new IOException("the WAL does not end at frame " + position.frameCount());
        }

        // A restarted WAL is overwritten from its first frame on, so the frames after this one were intact if it is.
        if (start.frameCount() > 0) {
            ByteBuffer frame = readFrameHeader(start.frameCount());
            if (frame.getLong(FrameWriter.SALT_OFFSET) != start.salt()
                    || frame.getLong(FrameWriter.CHECKSUM_OFFSET) != start.frameChecksum()) {
                throw new IOException("frame " + start.frameCount() + " of the WAL was overwritten");
            }
        }
        return scan.pages;
    }

    private final class FrameScan {
        final BitSet pages = new BitSet();
        final Frames skippedFrames;
        boolean isSkipping;

        FrameScan(boolean skipsFirstCommit, Frames skippedFrames) {
            this.skippedFrames = skippedFrames;
            isSkipping = skipsFirstCommit;
        }

        /** Stops before the first frame with another salt, and returns the last frame that it has added. */
        int scanFrames(long salt, int firstFrame, int lastFrame) throws IOException {
            int frame = firstFrame;
            for (; frame <= lastFrame; frame++) {
                if (!isSkipping
                        && salt == skippedFrames.salt()
                        && skippedFrames.numbers().get(frame)) {
                    continue;
                }
                ByteBuffer fields = readFrameHeader(frame);
                if (fields.getLong(FrameWriter.SALT_OFFSET) != salt) {
                    break;
                }
                int pageNumber = fields.getInt(0);
                if (isSkipping) {
                    // Only a commit frame has a page count.
                    isSkipping = fields.getInt(Integer.BYTES) == 0;
                } else if (pageNumber > 0 && pageNumber <= header.getPageCount()) {
                    pages.set(pageNumber);
                }
            }
            return frame - 1;
        }
    }

    @Override
    public void readPage(int pageNumber, byte[] target) throws IOException {
        if (pageNumber < 1 || pageNumber > header.getPageCount()) {
            throw new IOException("cannot read page " + pageNumber + " of " + header.getPageCount());
        }
        int frame = findFrame(pageNumber);
        RandomAccessFile file = frame == 0 ? files.database() : files.wal();
        file.seek(
                frame == 0
                        ? (pageNumber - 1L) * getPageSize()
                        : getFrameOffset(frame) + FrameWriter.FRAME_HEADER_BYTES);
        file.readFully(target, 0, getPageSize());
    }

    /** A transaction that began when all frames were checkpointed does not prevent a restart. */
    public void requireNoRestart() throws IOException {
        if (position.frameCount() > 0) {
            header.requireValid();
        }
        if (WalIndexHeader.readHeader(files.walIndex()).getSalt() != position.salt()) {
            throw new IOException("the WAL was restarted while it was being read");
        }
    }

    /** Returns 0 if the database file has the page's latest version. */
    private int findFrame(int pageNumber) throws IOException {
        int[] pageNumbers = getFramePages();
        if (pageFilter.get(pageNumber & FILTER_MASK)) {
            for (int index = pageNumbers.length - 1; index >= 0; index--) {
                if (pageNumbers[index] == pageNumber) {
                    return position.frameCount() - (pageNumbers.length - 1 - index);
                }
            }
        }
        return 0;
    }

    private int[] getFramePages() throws IOException {
        if (framePages == null) {
            int firstFrame = Math.clamp(header.getCheckpointedFrameCount(), 0, position.frameCount()) + 1;
            int[] pageNumbers = new int[position.frameCount() + 1 - firstFrame];
            WalIndexReader.readFrames(
                    new ReadAheadFile.CachedFile(files.walIndex()),
                    firstFrame - 1,
                    position.frameCount(),
                    (pageNumber, frame) -> {
                        pageNumbers[frame - firstFrame] = pageNumber;
                        pageFilter.set(pageNumber & FILTER_MASK);
                    });
            framePages = pageNumbers;
        }
        return framePages;
    }

    private ByteBuffer readFrameHeader(int frame) throws IOException {
        return readBytes(files.wal(), getFrameOffset(frame), FrameWriter.FRAME_HEADER_BYTES);
    }

    private static ByteBuffer readBytes(RandomAccessFile file, long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        file.seek(offset);
        file.readFully(bytes);
        return ByteBuffer.wrap(bytes);
    }

    private long getFrameOffset(int frame) {
        return FrameWriter.WAL_HEADER_BYTES + (frame - 1L) * getFrameBytes();
    }

    private int getFrameBytes() {
        return FrameWriter.FRAME_HEADER_BYTES + getPageSize();
    }
}
