package dev.slicerelay.transport;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Decodes frames into messages. It rejects an oversized frame from its length alone. */
final class FrameDecoder extends ByteToMessageDecoder {
    private int maxBodyBytes = MessageCodec.MAX_OPENING_FRAME_BYTES;

    void allowOfficeFrames() {
        maxBodyBytes = MessageCodec.MAX_OFFICE_FRAME_BYTES;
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
                output.add(MessageCodec.decodeMessage(body));
            }
        } catch (MalformedDataException e) {
            input.skipBytes(input.readableBytes());
            throw e;
        }
    }
}
