package dev.slicerelay.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.PostgresConnector;
import dev.slicerelay.model.PostgresUrl;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.PostgresServer;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v1CertificateBuilder;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PKCS8Generator;
import org.bouncycastle.openssl.jcajce.JcaMiscPEMGenerator;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JceOpenSSLPKCS8EncryptorBuilder;
import org.bouncycastle.openssl.jcajce.JcePEMEncryptorBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The key files that libpq accepts identify a client. */
class ClientCertificateTest {
    private static final BouncyCastleProvider PROVIDER = new BouncyCastleProvider();
    private static final String PASSWORD = "secret";

    @AutoClose
    private static final PostgresServer SERVER = PostgresServer.start();

    private static KeyPair serverKeys;

    @TempDir
    private Path home;

    @BeforeAll
    static void enableTls() throws IOException, GeneralSecurityException, OperatorCreationException {
        Path directory = SERVER.getDataDirectory();
        serverKeys = generateKeys("RSA");
        writePem(directory.resolve("server.crt"), createCertificate("CN=server", serverKeys));
        Files.setOwner(directory.resolve("server.crt"), Files.getOwner(directory));
        Files.setOwner(writePem(directory.resolve("server.key"), serverKeys.getPrivate()), Files.getOwner(directory));
        SERVER.getDatabase("postgres").execute("ALTER SYSTEM SET ssl = on");
        SERVER.getDatabase("postgres").execute("ALTER SYSTEM SET ssl_ca_file = 'server.crt'");
        SERVER.restart();
    }

    @ParameterizedTest
    @CsvSource({
        "RSA, true, false", "RSA, false, false", "RSA, true, true", "RSA, false, true",
        "EC, true, false", "EC, false, false", "EC, true, true", "EC, false, true"
    })
    void presentsCertificateWithEachKeyFormat(String algorithm, boolean isPkcs8, boolean isEncrypted)
            throws IOException, GeneralSecurityException, OperatorCreationException, SQLException {
        KeyPair keys = generateKeys(algorithm);
        Object key = isPkcs8
                ? new PKCS8Generator(
                        PrivateKeyInfo.getInstance(keys.getPrivate().getEncoded()),
                        isEncrypted
                                ? new JceOpenSSLPKCS8EncryptorBuilder(PKCS8Generator.AES_256_CBC)
                                        .setProvider(PROVIDER)
                                        .setPassword(PASSWORD.toCharArray())
                                        .build()
                                : null)
                : new JcaMiscPEMGenerator(
                        keys.getPrivate(),
                        isEncrypted
                                ? new JcePEMEncryptorBuilder("AES-128-CBC")
                                        .setProvider(PROVIDER)
                                        .build(PASSWORD.toCharArray())
                                : null);

        String files = "&sslkey=" + writePem(home.resolve("client.key"), key) + "&sslcert="
                + writePem(home.resolve("client.crt"), createCertificate("CN=client", keys));

        assertThat(readClientName("sslmode=require&sslpassword=" + PASSWORD + files))
                .isEqualTo("/CN=client");
    }

    @Test
    void presentsDefaultCertificateAndStillVerifiesServer()
            throws IOException, GeneralSecurityException, OperatorCreationException, SQLException {
        KeyPair keys = generateKeys("EC");
        Path keyFile = writePem(home.resolve(".postgresql/postgresql.key"), keys.getPrivate());
        Path certificate = writePem(home.resolve(".postgresql/postgresql.crt"), createCertificate("CN=client", keys));
        String serverRoot = "&sslrootcert=" + SERVER.getDataDirectory().resolve("server.crt");

        assertThat(readClientName("sslmode=verify-ca" + serverRoot)).isEqualTo("/CN=client");
        assertThatThrownBy(() -> readClientName("sslmode=verify-full" + serverRoot))
                .hasMessageContaining("hostname");
        assertThatThrownBy(() -> readClientName("sslmode=require&sslrootcert=" + certificate))
                .hasMessageContaining("SSL error");

        Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> readClientName("sslmode=require")).hasMessageContaining("permissions");
    }

    @ParameterizedTest
    @CsvSource({"RSA, true", "RSA, false", "EC, true", "EC, false"})
    void presentsCertificateWithDerKey(String algorithm, boolean isPkcs8)
            throws IOException, GeneralSecurityException, OperatorCreationException, SQLException {
        KeyPair keys = generateKeys(algorithm);
        Path keyFile = writePem(home.resolve(".postgresql/postgresql.key"), keys.getPrivate());
        Files.write(
                keyFile,
                isPkcs8
                        ? keys.getPrivate().getEncoded()
                        : new JcaMiscPEMGenerator(keys.getPrivate()).generate().getContent());
        writePem(home.resolve(".postgresql/postgresql.crt"), createCertificate("CN=client", keys));

        assertThat(readClientName("sslmode=require")).isEqualTo("/CN=client");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CERTIFICATE", "TRUSTED CERTIFICATE"})
    void skipsOtherEntriesOfRootFile(String type) throws IOException, SQLException {
        Path rootFile = FileTrees.writeText(
                home.resolve("bundle.pem"),
                "A comment\n-----BEGIN DH PARAMETERS-----\nAAAA\n-----END DH PARAMETERS-----\n"
                        + Files.readString(SERVER.getDataDirectory().resolve("server.key"))
                        + Files.readString(SERVER.getDataDirectory().resolve("server.crt"))
                                .replace("CERTIFICATE", type));

        assertThat(readClientName("sslmode=verify-ca&sslrootcert=" + rootFile)).isEqualTo("none");
    }

    @Test
    void namesTheCauseOfEachFileError() throws IOException, GeneralSecurityException, OperatorCreationException {
        assertThatThrownBy(() -> readClientName("sslmode=verify-ca"))
                .hasMessageContainingAll("root.crt", "does not exist");
        Path emptyFile = FileTrees.writeText(home.resolve("empty.crt"), "");
        assertThatThrownBy(() -> readClientName("sslmode=require&sslrootcert=" + emptyFile))
                .hasMessageContainingAll("empty.crt", "sslrootcert");

        KeyPair keys = generateKeys("EC");
        writePem(
                home.resolve(".postgresql/postgresql.key"),
                new JcaMiscPEMGenerator(
                        keys.getPrivate(),
                        new JcePEMEncryptorBuilder("AES-128-CBC")
                                .setProvider(PROVIDER)
                                .build(PASSWORD.toCharArray())));
        writePem(home.resolve(".postgresql/postgresql.crt"), createCertificate("CN=client", keys));
        assertThatThrownBy(() -> readClientName("sslmode=require&sslpassword=wrong"))
                .hasMessageContainingAll("postgresql.key", "check sslpassword");
    }

    private static KeyPair generateKeys(String algorithm) throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm, PROVIDER);
        if (algorithm.equals("EC")) {
            generator.initialize(new ECGenParameterSpec("secp256r1"));
        }
        return generator.generateKeyPair();
    }

    /** The server's key signs every certificate. */
    private static X509CertificateHolder createCertificate(String name, KeyPair keys) throws OperatorCreationException {
        return new JcaX509v1CertificateBuilder(
                        new X500Name("CN=server"),
                        BigInteger.valueOf(Math.abs((long) name.hashCode())),
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.parse("9999-01-01T00:00:00Z")),
                        new X500Name(name),
                        keys.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withRSA").build(serverKeys.getPrivate()));
    }

    private static Path writePem(Path file, Object content) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(content);
        }
        FileTrees.createDirectory(file.resolveSibling(""));
        return Files.setPosixFilePermissions(
                FileTrees.writeText(file, text.toString()), PosixFilePermissions.fromString("rw-------"));
    }

    private String readClientName(String query) throws SQLException {
        PostgresUrl url = PostgresUrl.parse(
                "postgresql://postgres@127.0.0.1:" + SERVER.getPort() + "/postgres?" + query,
                Map.of("HOME", home.toString()));
        try (Connection connection = new PostgresConnector(url).openConnection(url.properties())) {
            return Sql.queryOneRow(
                    connection,
                    "SELECT coalesce(client_dn, 'none') FROM pg_stat_ssl WHERE pid = pg_backend_pid()",
                    row -> row.getString(1));
        }
    }
}
