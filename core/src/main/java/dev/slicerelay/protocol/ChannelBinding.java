package dev.slicerelay.protocol;

import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;

/** A secret that both ends of one TLS connection compute, and no other connection has: the exporter of RFC 8446, section 7.5. */
public final class ChannelBinding {
    private static final String LABEL = "EXPERIMENTAL slicerelay token proof";
    private static final int BYTE_COUNT = 32;
    private static final String NATIVE_PACKAGE = "org.conscrypt";

    private ChannelBinding() {}

    /** {@code session} is of the JDK's provider. */
    public static byte[] exportBinding(SSLSession session) throws SSLException {
        return ((ExtendedSSLSession) session).exportKeyingMaterialData(LABEL, new byte[0], BYTE_COUNT);
    }

    /** The native provider is optional, and has its own method. */
    static byte[] exportBinding(SSLSocket socket) throws SSLException {
        if (!socket.getClass().getPackageName().equals(NATIVE_PACKAGE)) {
            return exportBinding(socket.getSession());
        }
        try {
            return (byte[]) Class.forName(NATIVE_PACKAGE + ".Conscrypt")
                    .getMethod("exportKeyingMaterial", SSLSocket.class, String.class, byte[].class, int.class)
                    .invoke(null, socket, LABEL, new byte[0], BYTE_COUNT);
        } catch (ReflectiveOperationException e) {
            throw new SSLException("cannot export keying material", e);
        }
    }
}
