package dev.slicerelay.protocol;

import java.util.List;

/** The formats of each {@link AccessMessage}. */
final class AccessFormats {
    static final List<MessageFormat<?>> FORMATS = List.of(
            new MessageFormat<>(
                    70,
                    AccessMessage.Proof.class,
                    (m, output) -> output.writeRecord(m.claim(), AccessFormats::writeClaim)
                            .writeFields((Object) m.signature()),
                    input -> new AccessMessage.Proof(input.readRecord(AccessFormats::readClaim), input.readBytes())),
            new MessageFormat<>(
                    71,
                    AccessMessage.Permit.class,
                    (m, output) -> output.writeFields(m.regionId(), m.issuedMicros(), m.revokedEdgeKeys(), m.tag()),
                    input -> new AccessMessage.Permit(
                            input.readString(),
                            input.readLong(),
                            input.readList(FieldReader::readString),
                            input.readBytes())),
            new MessageFormat<>(
                    72,
                    AccessMessage.ReplacementToken.class,
                    (m, output) -> output.writeFields((Object) m.encryptedToken()),
                    input -> new AccessMessage.ReplacementToken(input.readBytes())),
            new MessageFormat<>(
                    73,
                    AccessMessage.TokenRefusal.class,
                    (m, output) -> output.writeFields((Object) m.signature()),
                    input -> new AccessMessage.TokenRefusal(input.readBytes())),
            new MessageFormat<>(
                    74,
                    AccessMessage.EdgeHello.class,
                    (m, output) -> output.writeFields(m.address()).writeRecord(m.peer(), ConnectionFormats::writePeer),
                    input -> new AccessMessage.EdgeHello(
                            input.readString(), input.readRecord(ConnectionFormats::readPeer))),
            new MessageFormat<>(
                    75,
                    AccessMessage.Call.class,
                    (m, output) -> output.writeFields(m.id(), m.json()),
                    input -> new AccessMessage.Call(input.readLong(), input.readString())),
            new MessageFormat<>(
                    76,
                    AccessMessage.Answer.class,
                    (m, output) -> output.writeFields(m.id(), m.isFailure(), m.text()),
                    input -> new AccessMessage.Answer(input.readLong(), input.readBoolean(), input.readString())));

    private AccessFormats() {}

    static void writeClaim(TokenClaim claim, FieldWriter output) {
        output.writeEnum(EnumCodes.TOKEN_KIND, claim.kind())
                .writeFields(
                        claim.subject(),
                        claim.keyId(),
                        claim.hasPosition(),
                        claim.contactedEdgeKey(),
                        claim.encryptedToken());
    }

    private static TokenClaim readClaim(FieldReader input) {
        return new TokenClaim(
                input.readEnum(EnumCodes.TOKEN_KIND),
                input.readString(),
                input.readLong(),
                input.readBoolean(),
                input.readString(),
                input.readBytes());
    }
}
