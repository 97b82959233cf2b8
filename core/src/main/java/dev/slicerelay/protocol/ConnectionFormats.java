package dev.slicerelay.protocol;

import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.Message.AdminRequest;
import dev.slicerelay.protocol.Message.AdminResponse;
import dev.slicerelay.protocol.Message.Heartbeat;
import dev.slicerelay.protocol.Message.Hello;
import dev.slicerelay.protocol.Message.NewToken;
import dev.slicerelay.protocol.Message.Probe;
import dev.slicerelay.protocol.Message.Rejection;
import dev.slicerelay.protocol.Message.Welcome;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The formats of the messages that open, maintain and close a connection. */
final class ConnectionFormats {
    static final int HELLO_TYPE = 1;

    /** The types from {@link #HELLO_TYPE} to this one open a connection, and start with a protocol version. */
    static final int LAST_OPENING_TYPE = 3;

    static final List<MessageFormat<?>> FORMATS = List.of(
            new MessageFormat<>(HELLO_TYPE, Hello.class, ConnectionFormats::writeHello, ConnectionFormats::readHello),
            new MessageFormat<>(
                    2,
                    Probe.class,
                    (m, output) -> output.writeFields(output.getVersion(), m.minReadyMillis(), m.minAcceptedMicros()),
                    input -> new Probe(input.readInt(), input.readLong())),
            new MessageFormat<>(
                    3,
                    AdminRequest.class,
                    (m, output) -> output.writeFields(output.getVersion(), m.secret(), m.json()),
                    input -> new AdminRequest(input.readBytes(), input.readString())),
            new MessageFormat<>(
                    4,
                    AdminResponse.class,
                    (m, output) -> output.writeFields(m.json(), m.last()),
                    input -> new AdminResponse(input.readString(), input.readBoolean())),
            new MessageFormat<>(5, Welcome.class, ConnectionFormats::writeWelcome, ConnectionFormats::readWelcome),
            new MessageFormat<>(
                    6,
                    Rejection.class,
                    (m, output) ->
                            output.writeEnum(EnumCodes.REASON, m.reason()).writeFields(m.detail()),
                    input -> new Rejection(input.readEnum(EnumCodes.REASON), input.readString())),
            new MessageFormat<>(
                    7,
                    Heartbeat.class,
                    (m, output) -> output.writeFields(m.ready()),
                    input -> new Heartbeat(input.readBoolean())),
            new MessageFormat<>(40, Message.Ping.class, (_, _) -> {}, _ -> new Message.Ping()),
            new MessageFormat<>(
                    15,
                    NewToken.class,
                    (m, output) -> output.writeFields(m.token()),
                    input -> new NewToken(input.readString())));

    private ConnectionFormats() {}

    private static void writeHello(Hello hello, FieldWriter output) {
        output.writeFields(output.getVersion(), hello.officeId(), hello.secret())
                .writeRecord(hello.report(), ReportFormats::writeReport)
                .writeFields(hello.schemaHash(), hello.transferId(), hello.spooledChunkCount(), hello.processId())
                .writeEnum(EnumCodes.AVAILABILITY, hello.availability())
                .writeFields(hello.acceptedMicros(), hello.relayId());
        if (output.getVersion() == Version4Adapter.VERSION) {
            Version4Adapter.writeOffice(output);
        } else {
            output.writeRecord(hello.peer(), ConnectionFormats::writePeer)
                    .writeTagged(1, hello.progress(), DeliveryFormats::writeProgress);
        }
    }

    private static Hello readHello(FieldReader input) {
        return new Hello(
                input.readString(),
                input.readBytes(),
                input.readRecord(ReportFormats::readReport),
                input.readLong(),
                input.readLong(),
                input.readInt(),
                input.readLong(),
                input.readEnum(EnumCodes.AVAILABILITY),
                input.readLong(),
                input.readLong(),
                input.getVersion() == Version4Adapter.VERSION
                        ? Version4Adapter.readOffice(input)
                        : input.readRecord(ConnectionFormats::readPeer),
                input.readTagged(1, DeliveryFormats::readProgress).orElse(null));
    }

    private static void writeWelcome(Welcome welcome, FieldWriter output) {
        output.writeFields(
                Optional.ofNullable(welcome.schema()).map(SchemaCodec::encodeSchema),
                welcome.acceptedMicros(),
                welcome.relayId());
        if (output.getVersion() != Version4Adapter.VERSION) {
            output.writeRecord(welcome.peer(), ConnectionFormats::writePeer);
        }
    }

    private static Welcome readWelcome(FieldReader input) {
        Schema schema = input.readBoolean() ? SchemaCodec.decodeSchema(input.readBytes()) : null;
        return new Welcome(
                schema,
                input.readLong(),
                input.readLong(),
                input.getVersion() == Version4Adapter.VERSION
                        ? Version4Adapter.PEER
                        : input.readRecord(ConnectionFormats::readPeer));
    }

    static void writePeer(Peer peer, FieldWriter output) {
        List<String> names =
                peer.capabilities().stream().map(Capability::name).sorted().toList();
        output.writeFields(peer.protocolVersion(), names, peer.release(), peer.platform());
    }

    static Peer readPeer(FieldReader input) {
        int protocolVersion = input.readInt();
        List<String> names = input.readList(FieldReader::readString);
        return new Peer(
                Math.max(protocolVersion, input.getVersion()),
                Arrays.stream(Capability.values())
                        .filter(capability -> names.contains(capability.name()))
                        .collect(Collectors.toSet()),
                input.readString(),
                input.readString());
    }
}
