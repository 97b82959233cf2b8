package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Release;
import dev.slicerelay.protocol.Message.Hello;
import java.util.Set;

/** Refuses a client that is too old or too new, with the step that an operator must take. */
final class VersionCheck {
    /** The first release that speaks {@link Message#MIN_VERSION} completely. */
    private static final String OLDEST_RELEASE = "0.3.0";

    private VersionCheck() {}

    static boolean isSupported(long version) {
        return version >= Message.MIN_VERSION && version <= Message.VERSION;
    }

    /**
     * Reads an opening message of an unsupported {@code version}. Every version's Hello continues with the office id and the secret,
     * so an outdated office can be authenticated, and shown in {@code status}. Throws for any other message.
     */
    static Hello readUnsupportedMessage(int type, long version, ByteReader input) {
        boolean isOlder = version >= 0 && version < Message.MIN_VERSION;
        if (isOlder && type == ConnectionFormats.HELLO_TYPE) {
            return refuseOffice(input.readString(), input.readBytes(), new Peer((int) version, Set.of(), "", ""));
        }
        throw new MalformedDataException(
                "protocol version " + version + " is not supported: this relay runs slicerelay "
                        + Release.VERSION + ", with versions " + Message.MIN_VERSION + " to " + Message.VERSION + "; "
                        + (isOlder ? "upgrade this program to that release" : "upgrade the relays first"));
    }

    static Hello refuseOffice(String officeId, byte[] secret, Peer office) {
        return Hello.ofUnavailable(
                officeId,
                secret,
                Hello.Availability.NEEDS_UPGRADE,
                "this office runs a release before " + OLDEST_RELEASE + ", with protocol version "
                        + office.protocolVersion() + "; upgrade slicerelay at this office to " + Release.VERSION
                        + " and restart it. It keeps its rows until then",
                office);
    }
}
