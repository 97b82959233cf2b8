package dev.slicerelay.io;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Properties;
import javax.net.ssl.KeyManager;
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

    /** If this property is set, this class reads the root file and the client's files, and the driver reads none. */
    public static final String READ_FILES_PROPERTY = "slicerelay.readFiles";

    /** The client's key, if it has one. */
    public static final String KEY_PROPERTY = "slicerelay.keyFile";

    public static final String CERTIFICATE_PROPERTY = "slicerelay.certificateFile";

    private final @Nullable String protocol;

    public PostgresTlsFactory(Properties properties) throws PSQLException {
        super(properties.getProperty(READ_FILES_PROPERTY) == null ? applyVerification(properties) : new Properties());
        protocol = properties.getProperty(PROTOCOL_PROPERTY);
        if (properties.getProperty(READ_FILES_PROPERTY) != null) {
            factory = createFactory(applyVerification(properties));
        }
    }

    /** Returns whether {@code certificateFile} is in PEM format, and {@code keyFile} is too or is unencrypted DER. */
    public static boolean canReadIdentity(Path keyFile, Path certificateFile) {
        return PemFiles.isPemFile(certificateFile) && (PemFiles.isPemFile(keyFile) || PemFiles.isDerKeyFile(keyFile));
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

    /** The driver reads only unencrypted RSA keys in PKCS #8 from a PEM file, and no root file with other entries than certificates. */
    private static SSLSocketFactory createFactory(Properties properties) throws PSQLException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(createKeyManagers(properties), createTrustManagers(properties), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw createError("cannot initialize TLS", e);
        }
    }

    private static KeyManager[] createKeyManagers(Properties properties) throws PSQLException {
        if (properties.getProperty(KEY_PROPERTY) == null) {
            return new KeyManager[0];
        }
        Path keyFile = Path.of(properties.getProperty(KEY_PROPERTY));
        Path certificateFile = Path.of(properties.getProperty(CERTIFICATE_PROPERTY));
        BaseX509KeyManager.validateKeyFilePermissions(keyFile);
        try {
            char[] password = properties.getProperty("sslpassword", "").toCharArray();
            return new KeyManager[] {
                new FixedKeyManager(
                        PemFiles.readPrivateKey(keyFile, password), PemFiles.readCertificates(certificateFile))
            };
        } catch (IOException | GeneralSecurityException e) {
            throw createError("cannot use sslkey " + keyFile + " with sslcert " + certificateFile, e);
        }
    }

    private static TrustManager[] createTrustManagers(Properties properties) throws PSQLException {
        if (!SslMode.of(properties).verifyCertificate()) {
            return new TrustManager[] {new NonValidatingFactory.NonValidatingTM()};
        }
        Path rootFile = Path.of(properties.getProperty("sslrootcert"));
        try {
            KeyStore roots = createKeyStore();
            for (Certificate root : PemFiles.readCertificates(rootFile)) {
                roots.setCertificateEntry("root" + roots.size(), root);
            }
            TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
            trustManagers.init(roots);
            return trustManagers.getTrustManagers();
        } catch (IOException | GeneralSecurityException e) {
            throw createError("cannot use the root certificate file " + rootFile + " (sslrootcert)", e);
        }
    }

    private static PSQLException createError(String subject, Exception cause) {
        String reason = switch (cause) {
            case NoSuchFileException _ -> "the file does not exist";
            case AccessDeniedException _ -> "permission denied";
            default -> String.valueOf(cause.getMessage());
        };
        return new PSQLException(subject + ": " + reason, PSQLState.CONNECTION_FAILURE, cause);
    }

    private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
        // Unlike PKCS12, this type derives no key from the password, which would slow each connection.
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
