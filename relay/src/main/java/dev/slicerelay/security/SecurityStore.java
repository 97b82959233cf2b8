package dev.slicerelay.security;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Installs, reads and rotates the secrets in the source. Thread-safe. */
public final class SecurityStore {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Duration RESTORE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RESTORE_POLL_INTERVAL = Duration.ofMillis(100);

    private final Source source;

    public SecurityStore(Source source) {
        this.source = source;
    }

    /** Generates the certificate and the shared secrets, unless they exist. Call it after the install script. */
    public void initialize() throws SQLException {
        TlsIdentity identity = TlsIdentity.generate();
        try (Connection connection = source.getConnection()) {
            insertSettings(connection, identity);
        }
    }

    /** Ends every credential and generates another installation id, so that relays restore none of them. */
    public void replaceInstallation() throws SQLException {
        TlsIdentity identity = TlsIdentity.generate();
        try (Connection connection = source.getConnection()) {
            CredentialTables.runLocked(connection, () -> {
                Sql.executeScript(connection, Sql.getResource(SecurityStore.class, "clear-credentials.sql"));
                return insertSettings(connection, identity);
            });
        }
    }

    /**
     * Makes each relay restore the tokens and certificates that the source has lost, when it next reads the source. If one
     * has reported such a loss, this waits for it up to a timeout.
     */
    public void restoreCredentials() throws SQLException, InterruptedException {
        try (Connection connection = source.getConnection()) {
            Sql.executeUpdate(connection, Sql.getResource(SecurityStore.class, "request-restore.sql"));
            long startNanos = System.nanoTime();
            while (CredentialTables.isRestorePending(connection)) {
                if (System.nanoTime() - startNanos > RESTORE_TIMEOUT.toNanos()) {
                    CredentialTables.setRestorePending(connection, false);
                    return;
                }
                Thread.sleep(RESTORE_POLL_INTERVAL);
            }
        }
    }

    /** Returns whether a relay has reported credentials that the source has lost. */
    public boolean isRestorePending() throws SQLException {
        try (Connection connection = source.getConnection()) {
            return CredentialTables.isRestorePending(connection);
        }
    }

    public SecuritySettings readSettings() throws SQLException {
        try (Connection connection = source.getConnection()) {
            return readSettings(connection);
        }
    }

    /** Generates a new certificate and key, and returns the fingerprint. Each office pins it when next connected. */
    public String rotateCertificate() throws SQLException {
        TlsIdentity identity = TlsIdentity.generate();
        try (Connection connection = source.getConnection()) {
            return CredentialTables.runLocked(connection, () -> CredentialTables.insertIdentity(connection, identity));
        }
    }

    /**
     * Deletes every certificate but the current one, and returns their number. Unless {@code force} is set, it throws {@link
     * ConfigurationException} while a token pins one of them.
     */
    public int retireCertificates(boolean force) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return CredentialTables.runLocked(connection, () -> {
                Credentials stored = CredentialTables.readCredentials(connection);
                String fingerprint = stored.settings().getFingerprint();
                List<String> officeIds = stored.tokens().values().stream()
                        .filter(token -> !token.secret().fingerprint().equals(fingerprint))
                        .map(Credential::officeId)
                        .distinct()
                        .toList();
                if (!force && !officeIds.isEmpty()) {
                    throw new ConfigurationException(
                            "tokens of these offices still pin an earlier certificate: " + String.join(", ", officeIds)
                                    + ". Wait until they have connected, revoke unused tokens, or add --force and give them new token files");
                }
                return Sql.executeUpdate(connection, CredentialTables.getSql("retire-identities.sql"));
            });
        }
    }

    /** Replaces the administrator's password and the command secret, and returns the password. */
    public String rotateAdminPassword() throws SQLException {
        String password = generateSecret();
        executeUpdate(Sql.getResource(SecurityStore.class, "rotate-secrets.sql"), password, generateSecret());
        return password;
    }

    int executeUpdate(String sql, @Nullable Object... parameters) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return Sql.executeUpdate(connection, sql, parameters);
        }
    }

    static SecuritySettings readSettings(Connection connection) throws SQLException {
        return Sql.queryFirstRow(
                        connection,
                        Sql.getResource(SecurityStore.class, "read-secrets.sql"),
                        row -> new SecuritySettings(
                                row.getLong(1),
                                HexFormat.of().parseHex(row.getString(2)),
                                row.getString(3),
                                readIdentities(connection)))
                .orElseThrow(SecurityStore::createUninitializedError);
    }

    static ConfigurationException createUninitializedError() {
        return new ConfigurationException("the source has no credentials yet; run 'slicerelay init'");
    }

    static String generateSecret() {
        byte[] secret = new byte[Token.SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    /** Returns false if the settings exist already. */
    private static boolean insertSettings(Connection connection, TlsIdentity identity) throws SQLException {
        Sql.executeUpdate(
                connection,
                Sql.getResource(SecurityStore.class, "insert-first-identity.sql"),
                identity.certificate(),
                identity.privateKey());
        String sql = Sql.getResource(SecurityStore.class, "insert-secrets.sql");
        return Sql.executeUpdate(connection, sql, RANDOM.nextLong(), generateSecret(), generateSecret()) > 0;
    }

    private static List<TlsIdentity> readIdentities(Connection connection) throws SQLException {
        return Sql.queryRows(
                connection,
                Sql.getResource(SecurityStore.class, "read-identities.sql"),
                row -> new TlsIdentity(row.getBytes(1), row.getBytes(2)));
    }
}
