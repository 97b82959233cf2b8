package dev.slicerelay.security;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;

/** Installs, reads and rotates the secrets in the source. Each write is one autocommitted statement. Thread-safe. */
public final class SecurityStore {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Source source;

    public SecurityStore(Source source) {
        this.source = source;
    }

    /** Returns an idempotent script that creates the security tables in the existing schema {@code slicerelay}. */
    public static String getInstallScript() {
        return FileOperations.readResource(SecurityStore.class, "install.sql");
    }

    /** Generates the certificate and the shared secrets, unless they exist. Call it after the install script. */
    public void initialize() throws SQLException {
        TlsIdentity identity = TlsIdentity.generate();
        try (Connection connection = source.getConnection()) {
            Sql.executeUpdate(
                    connection,
                    "INSERT INTO slicerelay.tls_identity (generation, certificate, private_key)"
                            + " VALUES (1, ?, ?) ON CONFLICT DO NOTHING",
                    identity.certificate(),
                    identity.privateKey());
            Sql.executeUpdate(
                    connection,
                    "INSERT INTO slicerelay.security (installation_id, command_secret, admin_password)"
                            + " VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
                    RANDOM.nextLong(),
                    generateSecret(),
                    generateSecret());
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
        executeUpdate(
                "INSERT INTO slicerelay.tls_identity (certificate, private_key) VALUES (?, ?)",
                identity.certificate(),
                identity.privateKey());
        return identity.computeFingerprint();
    }

    /** Replaces the administrator's password and the command secret, and returns the password. */
    public String rotateAdminPassword() throws SQLException {
        String password = generateSecret();
        executeUpdate(
                "UPDATE slicerelay.security SET admin_password = ?, command_secret = ?, revision = DEFAULT",
                password,
                generateSecret());
        return password;
    }

    int executeUpdate(String sql, Object... parameters) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return Sql.executeUpdate(connection, sql, parameters);
        }
    }

    /** Reads the revision first, so that whatever is read afterwards is at least as new. */
    static SecuritySettings readSettings(Connection connection) throws SQLException {
        return Sql.queryFirstRow(
                        connection,
                        "SELECT installation_id, command_secret, admin_password, revision FROM slicerelay.security",
                        row -> new SecuritySettings(
                                row.getLong(1),
                                HexFormat.of().parseHex(row.getString(2)),
                                row.getString(3),
                                readIdentities(connection),
                                row.getString(4)))
                .orElseThrow(
                        () -> new ConfigurationException("the source has no credentials yet; run 'slicerelay init'"));
    }

    static String generateSecret() {
        byte[] secret = new byte[Token.SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    private static List<TlsIdentity> readIdentities(Connection connection) throws SQLException {
        return Sql.queryRows(
                connection,
                "SELECT certificate, private_key FROM slicerelay.tls_identity ORDER BY generation",
                row -> new TlsIdentity(row.getBytes(1), row.getBytes(2)));
    }
}
