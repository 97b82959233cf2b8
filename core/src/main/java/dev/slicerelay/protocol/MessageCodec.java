package dev.slicerelay.protocol;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.Message.Chunk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Converts messages to and from frame bodies. A frame is a 4-byte big-endian length followed by the body. The methods without a
 * {@code version} use {@link Message#VERSION}.
 */
public final class MessageCodec {
    /** The largest body that a relay accepts as the first frame of a connection. */
    public static final int MAX_OPENING_FRAME_BYTES = 16 * 1024;

    /** The largest body that a relay accepts from an authenticated office. */
    public static final int MAX_OFFICE_FRAME_BYTES = 1024 * 1024;

    /** The largest body that a relay accepts from an authenticated edge. */
    public static final int MAX_EDGE_FRAME_BYTES = 16 * 1024 * 1024;

    /** The largest body that an office accepts from a relay. */
    static final int MAX_RELAY_FRAME_BYTES = ChunkCodec.MAX_DECODED_BYTES + 1024 * 1024;

    private static final Map<Integer, MessageFormat<?>> FORMATS_BY_TYPE = indexFormats(MessageFormat::type);
    private static final Map<Class<?>, MessageFormat<?>> FORMATS_BY_CLASS = indexFormats(MessageFormat::messageClass);

    private MessageCodec() {}

    public static byte[] encodeMessage(Message message) {
        return encodeMessage(message, Message.VERSION);
    }

    /** Throws {@link IllegalArgumentException} if {@code version} lacks the message. */
    public static byte[] encodeMessage(Message message, int version) {
        MessageFormat<?> format = requireNonNull(FORMATS_BY_CLASS.get(message.getClass()));
        if (version == Version4Adapter.VERSION) {
            Version4Adapter.checkMessageType(format);
        }
        ByteWriter output = new ByteWriter(message instanceof Chunk chunk ? chunk.payload().length + 48 : 64);
        format.writeMessage(message, new FieldWriter(output, version));
        return output.toByteArray();
    }

    public static List<byte[]> encodeFrame(Message message) {
        return encodeFrame(message, Message.VERSION);
    }

    /** Returns the consecutive parts of a frame. A chunk's payload is not copied, since many connections share it. */
    public static List<byte[]> encodeFrame(Message message, int version) {
        if (message instanceof Chunk chunk) {
            ByteWriter header = new ByteWriter();
            header.writeByte(DeliveryFormats.CHUNK_TYPE);
            DeliveryFormats.writeChunkHeader(chunk, new FieldWriter(header, version));
            return List.of(prependLength(header.toByteArray(), chunk.payload().length), chunk.payload());
        }
        return List.of(prependLength(encodeMessage(message, version), 0));
    }

    /** Returns the body length that a frame declares, or throws {@link MalformedDataException}. */
    public static int checkFrameLength(int length, int maximum) {
        if (length < 1 || length > maximum) {
            throw new MalformedDataException(
                    "frame length " + Integer.toUnsignedString(length) + " is outside 1.." + maximum);
        }
        return length;
    }

    /**
     * Returns the version in which a relay continues a connection after {@code message}, whose frame had {@code body}. Only an opening
     * message changes it from {@code version}.
     */
    public static int negotiateVersion(Message message, byte[] body, int version) {
        if (message instanceof Message.Hello hello) {
            return Math.clamp(hello.peer().protocolVersion(), Message.MIN_VERSION, Message.VERSION);
        }
        ByteReader input = new ByteReader(body);
        return isOpeningType(input.readByte()) ? input.readInt(Message.VERSION) : version;
    }

    public static Message decodeMessage(byte[] body) {
        return decodeMessage(body, Message.VERSION);
    }

    /** Decodes a frame body, or throws {@link MalformedDataException}. An opening message has its own version. */
    public static Message decodeMessage(byte[] body, int version) {
        ByteReader input = new ByteReader(body);
        int type = input.readByte();
        long bodyVersion = isOpeningType(type) ? input.readVarint() : version;
        if (!VersionCheck.isSupported(bodyVersion)) {
            return VersionCheck.readUnsupportedMessage(type, bodyVersion, input);
        }
        MessageFormat<?> format = FORMATS_BY_TYPE.get(type);
        if (format == null) {
            throw new MalformedDataException("unknown message type " + type);
        }
        FieldReader fields = new FieldReader(input, (int) bodyVersion);
        Message message = format.reader().apply(fields);
        fields.finishMessage(type);
        return message instanceof Message.Hello hello && bodyVersion == Version4Adapter.VERSION
                ? Version4Adapter.checkHello(hello)
                : message;
    }

    private static boolean isOpeningType(int type) {
        return type >= ConnectionFormats.HELLO_TYPE && type <= ConnectionFormats.LAST_OPENING_TYPE;
    }

    private static <K> Map<K, MessageFormat<?>> indexFormats(Function<MessageFormat<?>, K> key) {
        return Stream.of(
                        AccessFormats.FORMATS,
                        ConnectionFormats.FORMATS,
                        DeliveryFormats.FORMATS,
                        FeedFormats.FORMATS,
                        ReportFormats.FORMATS,
                        WriteFormats.FORMATS,
                        ComparisonFormats.FORMATS)
                .flatMap(List::stream)
                .collect(Collectors.toUnmodifiableMap(key, format -> format));
    }

    private static byte[] prependLength(byte[] bytes, int followingLength) {
        return ByteBuffer.allocate(Integer.BYTES + bytes.length)
                .putInt(bytes.length + followingLength)
                .put(bytes)
                .array();
    }
}
