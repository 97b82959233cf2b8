package dev.slicerelay.transport;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Decodes frames into messages. It rejects an oversized frame from its length alone. */
final class FrameDecoder extends ByteToMessageDecoder {
    private int maxBodyBytes = MessageCodec.MAX_OPENING_FRAME_BYTES;

    /** Until the opening message, only a rejection is sent, which is the same in all versions. */
    private int version = Message.VERSION;

    /** Returns the protocol version of the connection, in both directions. */
    int getVersion() {
        return version;
    }

    void setMaxBodyBytes(int byteCount) {
        maxBodyBytes = byteCount;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (input.readableBytes() < Integer.BYTES) {
            return;
        }
        try {
            int length = MessageCodec.checkFrameLength(input.getInt(input.readerIndex()), maxBodyBytes);
            if (input.readableBytes() >= Integer.BYTES + length) {
                byte[] body = new byte[length];
                input.skipBytes(Integer.BYTES).readBytes(body);
                Message message = MessageCodec.decodeMessage(body, version);
                version = MessageCodec.negotiateVersion(message, body, version);
                output.add(message);
            }
        } catch (MalformedDataException e) {
            input.skipBytes(input.readableBytes());
            throw e;
        }
    }
}
