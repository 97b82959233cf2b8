package dev.slicerelay.protocol;

import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * The relay or edge that has completed a client's handshake.
 *
 * @param pinnedKey that of the central relays, which has signed an edge's certificate
 * @param edge null for a central relay
 * @param binding the connection's {@link ChannelBinding}
 */
public record ServerIdentity(PublicKey pinnedKey, @Nullable TokenHolder edge, byte[] binding) {
    /** The trust manager has checked the chain, in this handshake or in the one that it resumes. */
    static ServerIdentity fromSocket(SSLSocket socket) throws SSLException {
        Certificate[] chain = socket.getSession().getPeerCertificates();
        try {
            return new ServerIdentity(
                    chain[chain.length - 1].getPublicKey(),
                    chain.length == 1 ? null : TokenHolder.fromCertificate((X509Certificate) chain[0]),
                    ChannelBinding.exportBinding(socket));
        } catch (CertificateException e) {
            throw new SSLException(e.getMessage(), e);
        }
    }
}
