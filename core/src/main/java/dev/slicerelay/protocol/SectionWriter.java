package dev.slicerelay.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.slicerelay.model.ByteWriter;
import java.util.EnumMap;
import java.util.Map;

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
    private final Map<Content, ZstdCompressCtx> compressors = new EnumMap<>(Content.class);
    // Both are offsets in columns.
    private int sectionStart;
    private int frameStart;
    private int sectionColumnCount;
    private boolean isTransformed;
    private int assemblyBytes;

    /** What a frame has. */
    private enum Content {
        /** Repeated sequences are likely. */
        SEQUENCES,
        /** Each byte is a value of its own, and a match other than a run is chance. */
        SYMBOLS,
        RANDOM_BYTES
    }

    /** A state within the current section. */
    record Mark(int columnBytes, int frameBytes, int frameStart) {}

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
        isTransformed = false;
        assemblyBytes = 0;
        return columns;
    }

    /** Declares that the bytes from {@code offset} on have other statistics than those before. */
    void endPart(int offset) {
        endPart(offset, Content.SEQUENCES);
    }

    /** Like {@link #endPart}, for a part in which sequences other than runs repeat only by chance. */
    void endSymbols(int offset) {
        endPart(offset, Content.SYMBOLS);
    }

    private void endPart(int offset, Content content) {
        if (offset - frameStart >= MIN_FRAME_BYTES) {
            writeFrame(offset, endsWithRandomBytes(offset) ? Content.RANDOM_BYTES : content);
        }
    }

    /** Like {@link #endPart}, for byte strings. */
    void endText(int offset) {
        if (offset - frameStart >= MIN_FRAME_BYTES) {
            writeFrame(offset, Content.SEQUENCES);
        }
    }

    Mark markPosition() {
        return new Mark(columns.size(), frames.size(), frameStart);
    }

    /** Discards the bytes since {@code mark}. */
    void rewindTo(Mark mark) {
        columns.truncateBytes(mark.columnBytes);
        frames.truncateBytes(mark.frameBytes);
        frameStart = mark.frameStart;
    }

    /** Returns about the compressed size of the bytes since {@code mark}. */
    int measureSince(Mark mark) {
        return frames.size() - mark.frameBytes + columns.size() - frameStart - (mark.columnBytes - mark.frameStart);
    }

    /** Returns the compressed size of the first {@code length} bytes of {@code text}. */
    int measureText(byte[] text, int length) {
        int offset = frames.size();
        compressBytes(text, 0, length, Content.SEQUENCES);
        int frameLength = frames.size() - offset;
        frames.truncateBytes(offset);
        return frameLength;
    }

    boolean canAssemble(long byteCount) {
        return byteCount + StringFields.PADDING_BYTES <= PayloadSections.MAX_ASSEMBLY_BYTES - assemblyBytes;
    }

    int getAssemblyBytes() {
        return assemblyBytes;
    }

    /** Records a transformed column that takes the next {@code byteCount} bytes of the assembly area. */
    void markTransformed(int byteCount) {
        isTransformed = true;
        assemblyBytes += byteCount;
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
        boolean isCompressed = payload.size() > 1 || isTransformed;
        if (isCompressed && sectionColumnCount > 0) {
            writeSection();
        }
        if (isTransformed) {
            payload.getArray()[0] = ChunkCodec.TRANSFORMED_TAG;
            payload.writeVarint(assemblyBytes);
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
            writeFrame(columns.size(), Content.SEQUENCES);
        }
        payload.writeVarint(sectionColumnCount);
        payload.writeVarint(columns.size() - sectionStart);
        payload.writeVarint(frames.size());
        payload.writeRaw(frames.getArray(), 0, frames.size());
        frames.clear();
        sectionStart = columns.size();
        sectionColumnCount = 0;
    }

    private static ZstdCompressCtx createCompressor(Content content) {
        ZstdCompressCtx compressor = new ZstdCompressCtx();
        return switch (content) {
            case SEQUENCES -> compressor.setLevel(COMPRESSION_LEVEL);
            case SYMBOLS ->
                compressor.setLevel(COMPRESSION_LEVEL).setMinMatch(7).setHashLog(6);
            case RANDOM_BYTES -> compressor.setLevel(RANDOM_BYTES_LEVEL);
        };
    }

    private void writeFrame(int endOffset, Content content) {
        compressBytes(columns.getArray(), frameStart, endOffset - frameStart, content);
        frameStart = endOffset;
    }

    private void compressBytes(byte[] source, int sourceOffset, int length, Content content) {
        int maxLength = (int) Zstd.compressBound(length);
        int offset = frames.allocateBytes(maxLength);
        ZstdCompressCtx compressor = compressors.computeIfAbsent(content, SectionWriter::createCompressor);
        frames.truncateBytes(offset
                + compressor.compressByteArray(frames.getArray(), offset, maxLength, source, sourceOffset, length));
    }
}
