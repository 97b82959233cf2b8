package dev.slicerelay.protocol;

import dev.slicerelay.model.Release;
import java.util.EnumSet;
import java.util.Set;

/**
 * The program at one end of a connection.
 *
 * @param protocolVersion in Hello, the highest version that the office speaks; in Welcome, the version of the session
 * @param release such as {@code 0.4.0}, or empty if unknown
 * @param platform see {@link Release#PLATFORM}; empty if unknown
 */
public record Peer(int protocolVersion, Set<Capability> capabilities, String release, String platform) {
    /** This program. */
    public static final Peer LOCAL =
            new Peer(Message.VERSION, EnumSet.allOf(Capability.class), Release.VERSION, Release.PLATFORM);

    public Peer {
        capabilities = Set.copyOf(capabilities);
    }

    public boolean hasCapability(Capability capability) {
        return capabilities.contains(capability);
    }

    /** Returns this relay as it describes itself to {@code office}: with the highest version that both speak. */
    public Peer negotiateWith(Peer office) {
        return new Peer(Math.min(protocolVersion, office.protocolVersion), capabilities, release, platform);
    }
}
