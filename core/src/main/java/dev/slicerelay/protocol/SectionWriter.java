package dev.slicerelay.protocol;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.slicerelay.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Compresses the columns of one payload at a time into the sections that {@link PayloadSections} reads. Not thread-safe. */
final class SectionWriter {
    /** Shorter parts share a frame, whose header and code tables would outweigh them. A shorter payload is not compressed. */
    private static final int MIN_FRAME_BYTES = 1024;

    private static final int COMPRESSION_LEVEL = 1;

    /** At this level, Zstandard hardly looks for matches and does not count symbols. */
    private static final int RANDOM_BYTES_LEVEL = -1000;

    /** Of 256 uniformly random bytes, 162 are distinct on average, and of those with 7.5 bits of entropy 137. */
    private static final int MIN_RANDOM_DISTINCT_COUNT = 148;

    private static final int SAMPLE_BYTES = 256;
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private ByteWriter columns = new ByteWriter();
    private ByteWriter frames = new ByteWriter();
    private ByteWriter payload = new ByteWriter();
    private @Nullable ZstdCompressCtx compressor;
    private @Nullable ZstdCompressCtx randomBytesCompressor;
    // Both are offsets in columns.
    private int sectionStart;
    private int frameStart;
    private int sectionColumnCount;

    /** Returns the buffer to which the caller writes the columns. */
    ByteWriter startPayload() {
        columns.clear();
        columns.writeByte(ChunkCodec.UNCOMPRESSED_TAG);
        frames.clear();
        payload.clear();
        payload.writeByte(ChunkCodec.COMPRESSED_TAG);
        sectionStart = columns.size();
        frameStart = sectionStart;
        sectionColumnCount = 0;
        return columns;
    }

    /** Declares that the bytes from {@code offset} on have other statistics than those before. */
    void endPart(int offset) {
        if (offset - frameStart >= MIN_FRAME_BYTES) {
            writeFrame(offset, endsWithRandomBytes(offset));
        }
    }

    /** The low bytes of times, amounts and scattered ids do not compress. */
    private boolean endsWithRandomBytes(int endOffset) {
        long[] seenBytes = new long[(1 << Byte.SIZE) / Long.SIZE];
        byte[] bytes = columns.getArray();
        for (int offset = endOffset - SAMPLE_BYTES; offset < endOffset; offset++) {
            seenBytes[(bytes[offset] & 0xFF) >>> 6] |= 1L << bytes[offset];
        }
        int distinctCount = 0;
        for (long word : seenBytes) {
            distinctCount += Long.bitCount(word);
        }
        return distinctCount >= MIN_RANDOM_DISTINCT_COUNT;
    }

    void endColumn() {
        sectionColumnCount++;
        if (columns.size() - sectionStart >= MIN_FRAME_BYTES) {
            writeSection();
        }
    }

    byte[] finishPayload() {
        boolean isCompressed = payload.size() > 1;
        if (isCompressed && sectionColumnCount > 0) {
            writeSection();
        }
        byte[] result = (isCompressed ? payload : columns).toByteArray();
        if (columns.getArray().length > MAX_RETAINED_BYTES) {
            columns = new ByteWriter();
            frames = new ByteWriter();
            payload = new ByteWriter();
        }
        return result;
    }

    private void writeSection() {
        if (frameStart < columns.size()) {
            writeFrame(columns.size(), false);
        }
        payload.writeVarint(sectionColumnCount);
        payload.writeVarint(columns.size() - sectionStart);
        payload.writeVarint(frames.size());
        payload.writeRaw(frames.getArray(), 0, frames.size());
        frames.clear();
        sectionStart = columns.size();
        sectionColumnCount = 0;
    }

    private ZstdCompressCtx getCompressor(boolean isRandom) {
        if (isRandom && randomBytesCompressor == null) {
            randomBytesCompressor = new ZstdCompressCtx().setLevel(RANDOM_BYTES_LEVEL);
        } else if (!isRandom && compressor == null) {
            compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
        }
        return requireNonNull(isRandom ? randomBytesCompressor : compressor);
    }

    private void writeFrame(int endOffset, boolean isRandom) {
        int length = endOffset - frameStart;
        int maxLength = (int) Zstd.compressBound(length);
        int offset = frames.allocateBytes(maxLength);
        frames.truncateBytes(offset
                + getCompressor(isRandom)
                        .compressByteArray(
                                frames.getArray(), offset, maxLength, columns.getArray(), frameStart, length));
        frameStart = endOffset;
    }
}
