package dev.slicerelay.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;

/**
 * The secrets that the relays and commands of one source share.
 *
 * @param commandSecret authenticates commands to relays
 * @param adminPassword the administrator's credential for the console
 * @param identities oldest first; the last is current
 */
public record SecuritySettings(
        long installationId, byte[] commandSecret, String adminPassword, List<TlsIdentity> identities) {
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
