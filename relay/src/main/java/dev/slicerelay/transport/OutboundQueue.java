package dev.slicerelay.transport;

import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.transport.PayloadFiles.PayloadFile;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Writes messages to a channel in order. A large chunk waits in a file, and is written as the peer reads. Owned by the channel's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports failures through the pipeline.
final class OutboundQueue {
    /** The size that a chunk of small rows can reach. */
    private static final int MAX_HEAP_BYTES = 512 * 1024;

    private final Channel channel;
    private final PayloadFiles payloadFiles;
    private final Queue<Part> parts = new ArrayDeque<>();

    /** The number of written bytes of the first part, if that is a file. */
    private int writtenFileBytes;

    private long writtenBlockCount;
    private Message.@Nullable ChunkPrefix chunkPrefix;

    private sealed interface Part {}

    private record HeapPart(byte[] bytes, int offset) implements Part {}

    private record FilePart(PayloadFile file, int offset) implements Part {}

    OutboundQueue(Channel channel, PayloadFiles payloadFiles) {
        this.channel = channel;
        this.payloadFiles = payloadFiles;
        channel.closeFuture().addListener(_ -> discardParts());
    }

    /** Queues the whole frame of {@code message}, or nothing if it throws. */
    void addMessage(Message message, int version) {
        List<byte[]> frame = MessageCodec.encodeFrame(message, version);
        byte[] payload = frame.getLast();
        int offset = message instanceof Message.Chunk ? countReceivedBytes(frame.getFirst(), payload) : 0;
        Part lastPart = message instanceof Message.Chunk && payload.length > MAX_HEAP_BYTES
                ? new FilePart(payloadFiles.openFile(payload), offset)
                : new HeapPart(payload, offset);
        List<byte[]> headers = offset > 0
                ? MessageCodec.encodeFrame(new Message.ChunkContinuation(), version)
                : frame.subList(0, frame.size() - 1);
        headers.forEach(header -> parts.add(new HeapPart(header, 0)));
        parts.add(lastPart);
        if (offset > 0 || message instanceof Message.Commit) {
            chunkPrefix = null;
        }
        writeParts();
    }

    /** Omits {@code prefix} from the first chunk that starts with it, if that precedes the next Commit. */
    void setChunkPrefix(Message.ChunkPrefix prefix) {
        chunkPrefix = prefix;
    }

    /** Returns how many bytes of {@code payload} the peer has from an earlier connection. */
    private int countReceivedBytes(byte[] header, byte[] payload) {
        Message.ChunkPrefix prefix = chunkPrefix;
        int headerLength = header.length - Integer.BYTES;
        if (prefix == null
                || prefix.frameLength() != headerLength + payload.length
                || prefix.byteCount() <= headerLength
                || prefix.byteCount() >= prefix.frameLength()) {
            return 0;
        }
        int byteCount = prefix.byteCount() - headerLength;
        String digest = Token.computeDigest(
                ByteBuffer.wrap(header, Integer.BYTES, headerLength), ByteBuffer.wrap(payload, 0, byteCount));
        return digest.equals(prefix.digest()) ? byteCount : 0;
    }

    /** Writes the queued parts up to a file that fills the channel's buffer. It does not flush. */
    void writeParts() {
        while (!parts.isEmpty()) {
            switch (parts.element()) {
                case HeapPart part -> {
                    parts.remove();
                    writeBytes(part.bytes(), part.offset());
                }
                case FilePart(PayloadFile file, int offset) -> {
                    if (!channel.isWritable()) {
                        return;
                    }
                    int blockIndex = (offset + writtenFileBytes) / PayloadFiles.BLOCK_BYTES;
                    int blockOffset = (offset + writtenFileBytes) % PayloadFiles.BLOCK_BYTES;
                    byte[] block = readBlock(file, blockIndex);
                    writtenFileBytes += block.length - blockOffset;
                    if (blockIndex == file.getBlockCount() - 1) {
                        writtenFileBytes = 0;
                        parts.remove();
                        file.close();
                    }
                    writtenBlockCount++;
                    writeBytes(block, blockOffset);
                }
            }
        }
    }

    boolean isEmpty() {
        return parts.isEmpty();
    }

    long getWrittenBlockCount() {
        return writtenBlockCount;
    }

    /** A frame that lacks a block cannot be followed by another, so a failure closes the channel. */
    private byte[] readBlock(PayloadFile file, int blockIndex) {
        try {
            return file.readBlock(blockIndex);
        } catch (RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    private void writeBytes(byte[] bytes, int offset) {
        channel.write(Unpooled.wrappedBuffer(bytes, offset, bytes.length - offset), channel.voidPromise());
    }

    private void discardParts() {
        while (!parts.isEmpty()) {
            if (parts.remove() instanceof FilePart(PayloadFile file, var _)) {
                file.close();
            }
        }
    }
}
