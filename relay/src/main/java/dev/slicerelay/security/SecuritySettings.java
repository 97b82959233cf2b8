package dev.slicerelay.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.control.ControlEntry;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * The secrets that the relays and commands of one source share.
 *
 * @param commandSecret authenticates commands to relays
 * @param adminPassword the administrator's credential for the console
 * @param identities oldest first; the last is current
 */
public record SecuritySettings(
        long installationId, byte[] commandSecret, String adminPassword, List<TlsIdentity> identities) {
    /** The value of a {@link ControlEntry#SECRETS} entry, whose key is the hash of the password. {@code commandSecret} is hexadecimal. */
    record Secrets(String commandSecret, String adminPassword) {}

    /** Returns the settings that the secrets and certificates among {@code entries} make, unless they lack either. */
    static Optional<SecuritySettings> fromEntries(long installationId, Collection<ControlEntry> entries) {
        List<ControlEntry> ordered = entries.stream()
                .sorted(Comparator.comparingLong(ControlEntry::version).thenComparing(ControlEntry::key))
                .toList();
        List<TlsIdentity> identities = ordered.stream()
                .filter(entry -> entry.hasKind(ControlEntry.CERTIFICATE))
                .map(TlsIdentity::fromEntry)
                .toList();
        return ordered.reversed().stream()
                .filter(entry -> entry.hasKind(ControlEntry.SECRETS) && !identities.isEmpty())
                .findFirst()
                .map(entry -> entry.parseValue(Secrets.class))
                .map(secrets -> new SecuritySettings(
                        installationId,
                        HexFormat.of().parseHex(secrets.commandSecret()),
                        secrets.adminPassword(),
                        identities));
    }

    /** Returns the fingerprint of the current certificate. */
    public String getFingerprint() {
        return identities.getLast().computeFingerprint();
    }

    public boolean hasCertificate(String fingerprint) {
        return identities.stream()
                .anyMatch(identity -> identity.computeFingerprint().equals(fingerprint));
    }

    public boolean matchesCommandSecret(byte[] secret) {
        return MessageDigest.isEqual(commandSecret, secret);
    }

    public boolean matchesAdminPassword(String password) {
        return MessageDigest.isEqual(adminPassword.getBytes(UTF_8), password.getBytes(UTF_8));
    }

    /** Omits the secrets. */
    @Override
    public String toString() {
        return "SecuritySettings[installationId=" + installationId + "]";
    }
}
