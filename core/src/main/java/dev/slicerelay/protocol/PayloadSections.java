package dev.slicerelay.protocol;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.MalformedDataException;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The separately compressed ranges of columns in a payload of {@link ChunkCodec}. An uncompressed payload is one section. */
final class PayloadSections {
    static final int MAX_ASSEMBLY_BYTES = 1 << 20;

    /** A Zstandard block has at least 4 bytes, and decodes to at most 128 KiB. */
    private static final int MAX_COMPRESSION_RATIO = 32 * 1024;

    private static final Queue<ZstdDecompressCtx> IDLE_CONTEXTS = new ConcurrentLinkedQueue<>();

    private final byte[] payload;
    private final byte[] decodedBytes;
    private final Section[] sectionsByColumn;
    private final AssemblyArea assemblyArea;

    /** The range of the decoded bytes, after all sections, in which {@link StringFields} assembles values. */
    record AssemblyArea(int offset, int length) {}

    /** {@code offset} and {@code length} are a range of the decoded bytes. {@code endColumn} is exclusive. */
    record Section(int firstColumn, int endColumn, int offset, int length, int frameOffset, int frameLength) {}

    PayloadSections(byte[] payload, int columnCount, ChunkBuffers buffers) {
        this.payload = payload;
        sectionsByColumn = new Section[columnCount];
        ByteReader input = new ByteReader(payload);
        int tag = input.readByte();
        if (tag == ChunkCodec.UNCOMPRESSED_TAG) {
            decodedBytes = payload;
            assemblyArea = new AssemblyArea(payload.length, 0);
            Arrays.fill(sectionsByColumn, new Section(0, columnCount, 1, payload.length - 1, 0, 0));
            return;
        }
        if (tag != ChunkCodec.COMPRESSED_TAG && tag != ChunkCodec.TRANSFORMED_TAG) {
            throw new MalformedDataException("a chunk's payload has the tag " + tag);
        }
        int offset = 0;
        for (int column = 0; column < columnCount; ) {
            Section section = readSection(input, column, offset);
            Arrays.fill(sectionsByColumn, column, section.endColumn, section);
            column = section.endColumn;
            offset += section.length;
        }
        assemblyArea =
                new AssemblyArea(offset, tag == ChunkCodec.TRANSFORMED_TAG ? input.readInt(MAX_ASSEMBLY_BYTES) : 0);
        if (input.hasRemaining()) {
            throw new MalformedDataException("trailing bytes after a chunk of " + columnCount + " columns");
        }
        decodedBytes = buffers.reserveBytes(offset + assemblyArea.length);
    }

    private Section readSection(ByteReader input, int firstColumn, int offset) {
        int columnCount = input.readInt(sectionsByColumn.length - firstColumn);
        int length = input.readInt(ChunkCodec.MAX_DECODED_BYTES - offset);
        int frameLength = input.readLength();
        int frameOffset = input.skip(frameLength);
        if (columnCount == 0 || frameLength == 0 || length / MAX_COMPRESSION_RATIO > frameLength) {
            throw new MalformedDataException("a chunk section has " + columnCount + " columns of " + length
                    + " bytes in frames of " + frameLength);
        }
        return new Section(firstColumn, firstColumn + columnCount, offset, length, frameOffset, frameLength);
    }

    /** Only the ranges that {@link #decompressSection} has returned are valid. */
    byte[] getDecodedBytes() {
        return decodedBytes;
    }

    AssemblyArea getAssemblyArea() {
        return assemblyArea;
    }

    Section decompressSection(int column) {
        Section section = sectionsByColumn[column];
        if (section.frameLength == 0) {
            return section;
        }
        ZstdDecompressCtx idle = IDLE_CONTEXTS.poll();
        ZstdDecompressCtx context = idle == null ? new ZstdDecompressCtx() : idle;
        try {
            int length = context.decompressByteArray(
                    decodedBytes, section.offset, section.length, payload, section.frameOffset, section.frameLength);
            if (length != section.length) {
                throw new MalformedDataException(
                        "a chunk section has " + length + " bytes, expected " + section.length);
            }
            return section;
        } catch (ZstdException e) {
            throw new MalformedDataException("chunk cannot be decompressed: " + e.getMessage(), e);
        } finally {
            IDLE_CONTEXTS.add(context);
        }
    }
}
