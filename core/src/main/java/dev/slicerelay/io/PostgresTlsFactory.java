package dev.slicerelay.io;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Properties;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.SslMode;
import org.postgresql.ssl.BaseX509KeyManager;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.ssl.NonValidatingFactory;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLState;

/** Adds to the PostgreSQL driver's TLS the restrictions and key formats that libpq has. The driver creates it by name. */
public final class PostgresTlsFactory extends LibPQFactory {
    /** If this property is set, the server's certificate is verified in every {@code sslmode}. */
    public static final String VERIFY_PROPERTY = "slicerelay.verifyCertificate";

    /** The only TLS version to accept, such as {@code TLSv1.3}. */
    public static final String PROTOCOL_PROPERTY = "slicerelay.tlsProtocol";

    /** If this property is set, {@code sslkey} and {@code sslcert} name PEM files. */
    public static final String PEM_KEY_PROPERTY = "slicerelay.pemKey";

    /** The key store exists only in memory. */
    private static final String KEY_STORE_PASSWORD = "";

    private final @Nullable String protocol;

    public PostgresTlsFactory(Properties properties) throws PSQLException {
        super(applyVerification(properties));
        protocol = properties.getProperty(PROTOCOL_PROPERTY);
        if (properties.getProperty(PEM_KEY_PROPERTY) != null) {
            factory = createClientCertificateFactory(applyVerification(properties));
        }
    }

    @Override
    public Socket createSocket(Socket socket, String host, int port, boolean autoClose) throws IOException {
        SSLSocket tls = (SSLSocket) super.createSocket(socket, host, port, autoClose);
        if (protocol != null) {
            tls.setEnabledProtocols(new String[] {protocol});
        }
        return tls;
    }

    private static Properties applyVerification(Properties properties) {
        Properties result = new Properties(properties);
        if (properties.getProperty(VERIFY_PROPERTY) != null) {
            result.setProperty("sslmode", "verify-ca");
        }
        return result;
    }

    /** The driver's own key managers read only unencrypted RSA keys in PKCS #8 from a PEM file, and cannot be replaced. */
    private static SSLSocketFactory createClientCertificateFactory(Properties properties) throws PSQLException {
        Path keyFile = Path.of(properties.getProperty("sslkey"));
        BaseX509KeyManager.validateKeyFilePermissions(keyFile);
        try {
            char[] password = properties.getProperty("sslpassword", "").toCharArray();
            KeyStore keys = createKeyStore();
            keys.setKeyEntry(
                    "client",
                    PemFiles.readPrivateKey(keyFile, password),
                    KEY_STORE_PASSWORD.toCharArray(),
                    readCertificates(properties.getProperty("sslcert")));
            KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
            keyManagers.init(keys, KEY_STORE_PASSWORD.toCharArray());
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keyManagers.getKeyManagers(), createTrustManagers(properties), null);
            return context.getSocketFactory();
        } catch (IOException | GeneralSecurityException e) {
            throw new PSQLException(
                    "cannot use sslkey " + keyFile + " with sslcert " + properties.getProperty("sslcert") + ": "
                            + e.getMessage(),
                    PSQLState.CONNECTION_FAILURE,
                    e);
        }
    }

    private static TrustManager[] createTrustManagers(Properties properties)
            throws IOException, GeneralSecurityException, PSQLException {
        if (!SslMode.of(properties).verifyCertificate()) {
            return new TrustManager[] {new NonValidatingFactory.NonValidatingTM()};
        }
        KeyStore roots = createKeyStore();
        for (Certificate root : readCertificates(properties.getProperty("sslrootcert"))) {
            roots.setCertificateEntry("root" + roots.size(), root);
        }
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(roots);
        return trustManagers.getTrustManagers();
    }

    private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
        // Unlike PKCS12, this type derives no key from the password, which would slow each connection.
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    private static Certificate[] readCertificates(String file) throws IOException, GeneralSecurityException {
        return PemFiles.readCertificates(Path.of(file)).toArray(Certificate[]::new);
    }
}
