package dev.slicerelay.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Release;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Message.Hello;
import dev.slicerelay.protocol.Message.Rejection.Reason;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class VersionNegotiationTest {
    private static final int VERSION_4 = Version4Adapter.VERSION;

    @Test
    void continuesInTheHighestCommonVersion() {
        assertThat(negotiateVersion(createHello(Peer.LOCAL), VERSION_4)).isEqualTo(VERSION_4);
        assertThat(negotiateVersion(createHello(Peer.LOCAL), Message.VERSION)).isEqualTo(Message.VERSION);
        assertThat(negotiateVersion(new Message.Probe(0), VERSION_4)).isEqualTo(VERSION_4);

        Peer laterOffice = new Peer(Message.VERSION + 1, Set.of(), "9.0.0", "linux-riscv64");
        assertThat(negotiateVersion(createHello(laterOffice), Message.VERSION)).isEqualTo(Message.VERSION);
        assertThat(Peer.LOCAL.negotiateWith(laterOffice)).isEqualTo(Peer.LOCAL);
    }

    @Test
    void namesTheStepForAClientThatIsTooNew() {
        byte[] body = MessageCodec.encodeMessage(createHello(Peer.LOCAL), Message.VERSION + 1);
        assertThatThrownBy(() -> MessageCodec.decodeMessage(body))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContainingAll("version " + (Message.VERSION + 1), "upgrade the relays first");
    }

    @Test
    void authenticatesAndRefusesOfficesBeforeThePreviousRelease() {
        byte[] body = MessageCodec.encodeMessage(createHello(Peer.LOCAL), VERSION_4);
        byte[] withoutFlag = Arrays.copyOf(body, body.length - 1);
        body[1] = 3;
        for (byte[] outdated : List.of(body, withoutFlag)) {
            Hello hello = (Hello) MessageCodec.decodeMessage(outdated);
            assertThat(hello.officeId()).isEqualTo("7");
            assertThat(hello.secret()).containsExactly(1, 2);
            assertThat(hello.availability()).isEqualTo(Hello.Availability.NEEDS_UPGRADE);
            assertThat(hello.report().error()).contains("upgrade slicerelay at this office to " + Release.VERSION);
        }
    }

    @Test
    void ignoresUnknownCapabilities() {
        ByteWriter body = new ByteWriter();
        new FieldWriter(body, Message.VERSION)
                .writeFields(5, false, 0, 0, Message.VERSION, List.of("LATER", "COMPARED_KEYS"), "9.0.0", "", 0);
        assertThat(((Message.Welcome) MessageCodec.decodeMessage(body.toByteArray()))
                        .peer()
                        .capabilities())
                .containsExactly(Capability.COMPARED_KEYS);
    }

    @Test
    void skipsUnknownTagsAndOmitsAllTagsInVersion4() {
        for (int version : List.of(VERSION_4, Message.VERSION)) {
            ByteWriter output = new ByteWriter();
            new FieldWriter(output, version)
                    .writeRecord(
                            "inner",
                            (text, record) ->
                                    record.writeFields(text).writeTagged(1, 11).writeTagged(2, "unknown"))
                    .writeFields(5)
                    .writeTagged(9, "unknown")
                    .writeTagged(1, 22)
                    .writeTagged(3, null);
            FieldReader input = new FieldReader(new ByteReader(output.toByteArray()), version);

            String inner = input.readRecord(record -> record.readString()
                    + record.readTagged(1, FieldReader::readInt).orElse(0));
            assertThat(inner).isEqualTo(version == VERSION_4 ? "inner0" : "inner11");
            assertThat(input.readInt()).isEqualTo(5);
            assertThat(input.readTagged(1, FieldReader::readInt).orElse(0)).isEqualTo(version == VERSION_4 ? 0 : 22);
            assertThat(input.readTagged(3, FieldReader::readInt)).isEmpty();
            input.finishMessage(0);
        }
    }

    @ParameterizedTest
    @EnumSource(Warning.Kind.class)
    void keepsTheTextOfEveryWarningInVersion4(Warning.Kind kind) {
        Message status = new Message.Status(createReport(List.of(new Warning(kind, "Text."))));
        Warning received = ((Message.Status)
                        MessageCodec.decodeMessage(MessageCodec.encodeMessage(status, VERSION_4), VERSION_4))
                .report()
                .warnings()
                .getFirst();
        assertThat(received.text()).endsWith("Text.");
        assertThat(received.kind() == kind || received.text().startsWith("[")).isTrue();
    }

    @Test
    void assignsACodeToEveryConstant() {
        assertThat(EnumCodes.AVAILABILITY.constants()).containsExactlyInAnyOrder(Hello.Availability.values());
        assertThat(EnumCodes.REASON.constants()).containsExactlyInAnyOrder(Reason.values());
        assertThat(EnumCodes.OPERATION.constants()).containsExactlyInAnyOrder(Operation.values());
        assertThat(EnumCodes.EXCEPTION_STATE.constants()).containsExactlyInAnyOrder(ExceptionEntry.State.values());
        assertThat(EnumCodes.EXCEPTION_EFFECT.constants()).containsExactlyInAnyOrder(ExceptionEntry.Effect.values());
    }

    @Test
    void replacesUnknownConstantsByTheirFallback() {
        assertThat(Warning.Kind.fromName("LATER")).isEqualTo(Warning.Kind.OTHER);
        assertThat(EnumCodes.REASON.getConstant(100)).isEqualTo(Reason.UNAVAILABLE);
        assertThatThrownBy(() -> EnumCodes.OPERATION.getConstant(100)).isInstanceOf(MalformedDataException.class);

        EnumCodes<Reason> extended = new EnumCodes<>(EnumCodes.REASON.constants(), 5, Reason.UNAVAILABLE);
        assertThat(extended.getCode(Reason.OTHER_RELAY, VERSION_4)).isZero();
        assertThat(extended.getCode(Reason.OTHER_RELAY, Message.VERSION)).isEqualTo(5);
    }

    private static int negotiateVersion(Message opening, int version) {
        byte[] body = MessageCodec.encodeMessage(opening, version);
        return MessageCodec.negotiateVersion(MessageCodec.decodeMessage(body), body, Message.VERSION);
    }

    private static Hello createHello(Peer peer) {
        return new Hello(
                "7",
                new byte[] {1, 2},
                createReport(List.of()),
                0,
                0,
                0,
                0,
                Hello.Availability.AVAILABLE,
                0,
                0,
                peer,
                null);
    }

    private static OfficeReport createReport(List<Warning> warnings) {
        return new OfficeReport(Position.NONE, 0, 0, 0, 0, List.of(), false, "", warnings);
    }
}
