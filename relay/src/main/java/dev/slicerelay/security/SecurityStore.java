package dev.slicerelay.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.source.Source;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Creates, reads and rotates the shared secrets and certificates in the control log. Thread-safe. */
public final class SecurityStore {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Source source;

    @FunctionalInterface
    interface LogWork<T> {
        T runWork(ControlLog log) throws SQLException;
    }

    public SecurityStore(Source source) {
        this.source = source;
    }

    /** Generates the certificate and the shared secrets, unless they exist. */
    public void initialize() throws SQLException {
        TlsIdentity identity = TlsIdentity.generate();
        runLocked(log -> findSettings(log).isPresent() ? "" : appendSettings(log, identity));
    }

    /** Ends every credential and generates another installation id, so that relays return none of them. */
    public void replaceInstallation() throws SQLException {
        TlsIdentity identity = TlsIdentity.generate();
        runLocked(log -> {
            log.replaceInstallation();
            return appendSettings(log, identity);
        });
    }

    public SecuritySettings readSettings() throws SQLException {
        try (Connection connection = source.getConnection()) {
            return readSettings(ControlLog.open(connection));
        }
    }

    /** Generates a new certificate and key, and returns the fingerprint. Each office pins it when next connected. */
    public String rotateCertificate() throws SQLException {
        TlsIdentity identity = TlsIdentity.generate();
        return runLocked(log -> {
            log.appendEntries(List.of(identity.toEntry(ControlEntry.NEXT_VERSION)));
            return identity.computeFingerprint();
        });
    }

    /**
     * Deletes every certificate but the current one, and returns their number. Unless {@code force} is set, it throws {@link
     * ConfigurationException} while a token pins one of them.
     */
    public int retireCertificates(boolean force) throws SQLException {
        return runLocked(log -> {
            String fingerprint = readSettings(log).getFingerprint();
            List<String> officeIds = log.readEntries(ControlEntry.TOKEN, null).stream()
                    .filter(entry ->
                            !entry.parseValue(StoredToken.class).fingerprint().equals(fingerprint))
                    .map(entry -> entry.parseValue(StoredToken.class).describeHolder(entry.key(), entry.officeId()))
                    .map(holder -> holder.kind() == Token.Kind.OFFICE ? holder.subject() : "the edge of " + holder)
                    .distinct()
                    .sorted()
                    .toList();
            if (!force && !officeIds.isEmpty()) {
                throw new ConfigurationException(
                        "tokens of these offices still pin an earlier certificate: " + String.join(", ", officeIds)
                                + ". Wait until they have connected, revoke unused tokens, or add --force and give them new token files");
            }
            List<ControlEntry> revocations = log.readEntries(ControlEntry.CERTIFICATE, null).stream()
                    .filter(entry -> !entry.key().equals(fingerprint))
                    .map(ControlEntry::createRevocation)
                    .toList();
            log.appendEntries(revocations);
            return revocations.size();
        });
    }

    /** Replaces the administrator's password and the command secret, and returns the password. */
    public String rotateAdminPassword() throws SQLException {
        return runLocked(SecurityStore::appendSecrets);
    }

    <T> T runLocked(LogWork<T> work) throws SQLException {
        try (Connection connection = source.getConnection()) {
            ControlLog log = ControlLog.open(connection);
            return log.runLocked(() -> work.runWork(log));
        }
    }

    static SecuritySettings readSettings(ControlLog log) throws SQLException {
        return findSettings(log).orElseThrow(SecurityStore::createUninitializedError);
    }

    static ConfigurationException createUninitializedError() {
        return new ConfigurationException("the source has no credentials yet; run 'slicerelay init'");
    }

    static String generateSecret() {
        byte[] secret = new byte[Token.SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    static ControlEntry createSecretsEntry(SecuritySettings.Secrets secrets, long version) {
        String key = Token.computeDigest(secrets.adminPassword().getBytes(UTF_8));
        return ControlEntry.create(key, ControlEntry.SECRETS, version, null, secrets);
    }

    private static Optional<SecuritySettings> findSettings(ControlLog log) throws SQLException {
        return SecuritySettings.fromEntries(
                log.readInstallationId(),
                Stream.concat(
                                log.readEntries(ControlEntry.SECRETS, null).stream(),
                                log.readEntries(ControlEntry.CERTIFICATE, null).stream())
                        .toList());
    }

    private static String appendSettings(ControlLog log, TlsIdentity identity) throws SQLException {
        log.appendEntries(List.of(identity.toEntry(ControlEntry.NEXT_VERSION)));
        return appendSecrets(log);
    }

    /** Revokes the shared secrets, appends new ones, and returns the password. */
    private static String appendSecrets(ControlLog log) throws SQLException {
        SecuritySettings.Secrets secrets = new SecuritySettings.Secrets(generateSecret(), generateSecret());
        List<ControlEntry> entries = new ArrayList<>();
        log.readEntries(ControlEntry.SECRETS, null).forEach(entry -> entries.add(entry.createRevocation()));
        entries.add(createSecretsEntry(secrets, ControlEntry.NEXT_VERSION));
        log.appendEntries(entries);
        return secrets.adminPassword();
    }
}
