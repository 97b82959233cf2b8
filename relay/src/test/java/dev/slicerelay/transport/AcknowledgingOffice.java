package dev.slicerelay.transport;

import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.OfficeReport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiConsumer;

/** The least that a current office can do: it acknowledges each delivery at once, and decodes no row. */
final class AcknowledgingOffice extends ByteToMessageDecoder {
    /** A slice of this size is not audited during a benchmark. */
    private static final long REPORTED_ROW_COUNT = 1_000_000_000;

    /** The longest time between two messages to any office. A real office looks for another relay after 1.75 s. */
    static final LongAccumulator MAX_SILENCE_NANOS = new LongAccumulator(Math::max, 0);

    private final String officeId;
    private final long schemaHash;
    private final BiConsumer<Position, Position> commitListener;
    private Position position;
    private long lastMessageNanos = System.nanoTime();

    AcknowledgingOffice(
            String officeId, long schemaHash, Position position, BiConsumer<Position, Position> commitListener) {
        this.officeId = officeId;
        this.schemaHash = schemaHash;
        this.position = position;
        this.commitListener = commitListener;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        sendMessage(context, new Message.Hello(officeId, new byte[0], createReport(), schemaHash, 0, 0));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        MAX_SILENCE_NANOS.accumulate(System.nanoTime() - lastMessageNanos);
        lastMessageNanos = System.nanoTime();
        while (input.readableBytes() >= Integer.BYTES
                && input.readableBytes() >= Integer.BYTES + input.getInt(input.readerIndex())) {
            byte[] body = new byte[input.readInt()];
            input.readBytes(body);
            switch (MessageCodec.decodeMessage(body)) {
                case Message.Commit commit -> {
                    commitListener.accept(position, commit.to());
                    position = commit.to();
                    sendMessage(context, new Message.Ack(createReport()));
                }
                case Message.Heartbeat heartbeat -> sendMessage(context, heartbeat);
                case Message.Rejection rejection -> throw new IllegalStateException(rejection.detail());
                default -> {}
            }
        }
    }

    private OfficeReport createReport() {
        return new OfficeReport(position, REPORTED_ROW_COUNT, 0, 0, 0, List.of(), false, "");
    }

    private static void sendMessage(ChannelHandlerContext context, Message message) {
        var _ = context.writeAndFlush(
                Unpooled.wrappedBuffer(MessageCodec.encodeFrame(message).toArray(byte[][]::new)));
    }
}
