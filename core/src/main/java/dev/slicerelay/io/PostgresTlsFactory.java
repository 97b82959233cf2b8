package dev.slicerelay.io;

import java.io.IOException;
import java.net.Socket;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.util.PSQLException;

/** Adds to the PostgreSQL driver's TLS two restrictions that libpq has. The driver creates it by name. */
public final class PostgresTlsFactory extends LibPQFactory {
    /** If this property is set, the server's certificate is verified in every {@code sslmode}. */
    public static final String VERIFY_PROPERTY = "slicerelay.verifyCertificate";

    /** The only TLS version to accept, such as {@code TLSv1.3}. */
    public static final String PROTOCOL_PROPERTY = "slicerelay.tlsProtocol";

    private final @Nullable String protocol;

    public PostgresTlsFactory(Properties properties) throws PSQLException {
        super(applyVerification(properties));
        protocol = properties.getProperty(PROTOCOL_PROPERTY);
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
}
