package dev.slicerelay.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.PostgresUrl;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A URL and its environment protect a connection at least as in libpq. Both servers trust every user, and only one has
 * TLS. In the cases, {@code ~} is the directory of the certificates.
 */
class ConnectionProtectionTest {
    @AutoClose
    private static final PostgresServer TLS_SERVER = PostgresServer.start();

    @TempDir
    private static Path directory;

    @BeforeAll
    static void enableTls() throws IOException {
        TlsIdentity identity = TlsIdentity.generate();
        Path dataDirectory = TLS_SERVER.getDataDirectory();
        writePem(dataDirectory.resolve("server.crt"), "CERTIFICATE", identity.certificate());
        Path keyFile = writePem(dataDirectory.resolve("server.key"), "PRIVATE KEY", identity.privateKey());
        Files.setOwner(keyFile, Files.getOwner(dataDirectory));
        Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-------"));
        TLS_SERVER.getDatabase("postgres").execute("ALTER SYSTEM SET ssl = on");
        TLS_SERVER.getDatabase("postgres").execute("ALTER SYSTEM SET ssl_max_protocol_version = 'TLSv1.2'");
        TLS_SERVER.restart();
        byte[] otherCertificate = TlsIdentity.generate().certificate();
        writePem(directory.resolve("server.crt"), "CERTIFICATE", identity.certificate());
        writePem(directory.resolve("other.crt"), "CERTIFICATE", otherCertificate);
        writePem(directory.resolve("home/.postgresql/root.crt"), "CERTIFICATE", otherCertificate);
        Files.createFile(directory.resolve("list.crl"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            postgresql://TLS?sslmode=require&sslrootcert=~/other.crt       | ''                              | SSL error
            jdbc:postgresql://TLS?sslmode=require&sslrootcert=~/other.crt  | ''                              | SSL error
            postgresql://TLS?sslmode=require                               | PGSSLROOTCERT=~/other.crt       | SSL error
            postgresql://TLS?sslmode=require                               | HOME=~/home                     | SSL error
            postgresql://TLS?sslrootcert=~/other.crt                       | ''                              | SSL error
            postgresql://TLS?sslrootcert=system                            | ''                              | SSL error
            postgresql://TLS?sslrootcert=system&sslmode=require            | ''                              | verify-full
            postgresql://TLS?sslrootcert=~/server.crt&sslmode=verify-ca    | PGSSLCRL=~/list.crl             | revocation
            postgresql://TLS?sslrootcert=~/server.crt&sslmode=require      | PGSSLCRLDIR=~                   | revocation
            postgresql://TLS                                               | PGSSLMINPROTOCOLVERSION=TLSv1.3 | SSL error
            postgresql://TLS                                               | PGCHANNELBINDING=require        | Channel binding
            jdbc:postgresql://TLS?channel_binding=require                  | ''                              | Channel binding
            postgresql://TLS                                               | PGREQUIREAUTH=scram-sha-256     | requireAuth
            postgresql://TLS                                               | PGGSSENCMODE=require            | GSS
            postgresql://TLS                                               | PGSSLCERTMODE=require           | PGSSLCERTMODE
            postgresql://TLS                                               | PGSERVICE=shop                  | PGSERVICE
            postgresql://TLS                                               | PGSSLNEGOTIATION=direct         | sslmode=require
            postgresql://PLAIN                                             | PGREQUIRESSL=1                  | not support SSL
            jdbc:postgresql://PLAIN?ssl=true                               | PGSSLMODE=disable               | not support SSL
            jdbc:postgresql://PLAIN?sslMode=require                        | ''                              | not support SSL
            """)
    void refusesConnectionWithoutRequestedProtection(String url, String variable, String expectedMessage) {
        assertThatThrownBy(() -> readTlsVersion(url, variable)).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            postgresql://TLS?sslmode=require&sslrootcert=~/server.crt  | HOME=~/home              | TLSv1.2
            postgresql://TLS?sslmode=require&sslrootcert=~/missing.crt | PGSSLCRL=~/list.crl      | TLSv1.2
            postgresql://TLS?ssl_max_protocol_version=TLSv1.2          | PGSSLCERTMODE=allow      | TLSv1.2
            postgresql://TLS?channel_binding=prefer&require_auth=none  | PGCHANNELBINDING=require | TLSv1.2
            postgresql://TLS?sslmode=disable                           | PGREQUIRESSL=1           | none
            postgresql://PLAIN                                         | HOME=~/home              | none
            """)
    void connectsWithRequestedProtection(String url, String variable, String expectedVersion) throws SQLException {
        assertThat(readTlsVersion(url, variable)).isEqualTo(expectedVersion);
    }

    private static Path writePem(Path file, String label, byte[] content) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        FileTrees.createDirectory(file.resolveSibling(""));
        return FileTrees.writeText(file, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
    }

    private static String readTlsVersion(String urlTemplate, String variable) throws SQLException {
        Map<String, String> environment = new HashMap<>(Map.of("HOME", directory.toString(), "PGUSER", "postgres"));
        if (!variable.isEmpty()) {
            String[] parts = variable.split("=", 2);
            environment.put(parts[0], parts[1].replace("~", directory.toString()));
        }
        PostgresUrl url = PostgresUrl.parse(
                urlTemplate
                        .replace("//TLS", "//127.0.0.1:" + TLS_SERVER.getPort())
                        .replace(
                                "//PLAIN",
                                "//127.0.0.1:" + PostgresServer.getShared().getPort())
                        .replace("~", directory.toString()),
                environment);
        try (Connection connection = DriverManager.getConnection(url.jdbcUrl(), url.properties())) {
            return Sql.queryOneRow(
                    connection,
                    "SELECT coalesce(version, 'none') FROM pg_stat_ssl WHERE pid = pg_backend_pid()",
                    row -> row.getString(1));
        }
    }
}
