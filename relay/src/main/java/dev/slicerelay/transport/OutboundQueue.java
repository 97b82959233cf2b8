package dev.slicerelay.transport;

import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.transport.PayloadFiles.PayloadFile;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Writes messages to a channel in order. A large chunk waits in a file, and is written as the peer reads. Owned by the channel's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports failures through the pipeline.
final class OutboundQueue {
    /** The size that a chunk of small rows can reach. */
    private static final int MAX_HEAP_BYTES = 512 * 1024;

    private final Channel channel;
    private final PayloadFiles payloadFiles;
    private final Queue<Part> parts = new ArrayDeque<>();

    /** The next block of the first part, if that is a file. */
    private int blockIndex;

    private long writtenBlockCount;

    private sealed interface Part {}

    private record HeapPart(byte[] bytes) implements Part {}

    private record FilePart(PayloadFile file) implements Part {}

    OutboundQueue(Channel channel, PayloadFiles payloadFiles) {
        this.channel = channel;
        this.payloadFiles = payloadFiles;
        channel.closeFuture().addListener(_ -> discardParts());
    }

    /** Queues the whole frame of {@code message}, or nothing if it throws. */
    void addMessage(Message message) {
        List<byte[]> frame = MessageCodec.encodeFrame(message);
        byte[] payload = frame.getLast();
        Part lastPart = message instanceof Message.Chunk && payload.length > MAX_HEAP_BYTES
                ? new FilePart(payloadFiles.openFile(payload))
                : new HeapPart(payload);
        frame.subList(0, frame.size() - 1).forEach(header -> parts.add(new HeapPart(header)));
        parts.add(lastPart);
        writeParts();
    }

    /** Writes the queued parts up to a file that fills the channel's buffer. It does not flush. */
    void writeParts() {
        while (!parts.isEmpty()) {
            switch (parts.element()) {
                case HeapPart part -> {
                    parts.remove();
                    writeBytes(part.bytes());
                }
                case FilePart(PayloadFile file) -> {
                    if (!channel.isWritable()) {
                        return;
                    }
                    byte[] block = readBlock(file);
                    if (++blockIndex == file.getBlockCount()) {
                        blockIndex = 0;
                        parts.remove();
                        file.close();
                    }
                    writtenBlockCount++;
                    writeBytes(block);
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
    private byte[] readBlock(PayloadFile file) {
        try {
            return file.readBlock(blockIndex);
        } catch (RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    private void writeBytes(byte[] bytes) {
        channel.write(Unpooled.wrappedBuffer(bytes), channel.voidPromise());
    }

    private void discardParts() {
        while (!parts.isEmpty()) {
            if (parts.remove() instanceof FilePart(PayloadFile file)) {
                file.close();
            }
        }
    }
}
