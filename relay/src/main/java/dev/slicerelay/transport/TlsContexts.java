package dev.slicerelay.transport;

import dev.slicerelay.security.TlsIdentity;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLException;

/** Creates and caches a server's TLS context for each certificate. Thread-safe. */
public final class TlsContexts {
    private final UnaryOperator<SslContextBuilder> configurer;
    private final Map<String, SslContext> contextsByFingerprint = new ConcurrentHashMap<>();

    /** {@code configurer} sets the protocols and cipher suites that the server accepts. */
    public TlsContexts(UnaryOperator<SslContextBuilder> configurer) {
        this.configurer = configurer;
    }

    public SslContext getContext(TlsIdentity identity) {
        return contextsByFingerprint.computeIfAbsent(identity.computeFingerprint(), fingerprint -> {
            try {
                return configurer
                        .apply(SslContextBuilder.forServer(identity.decodePrivateKey(), identity.decodeCertificate()))
                        .build();
            } catch (GeneralSecurityException | SSLException e) {
                throw new IllegalStateException("cannot load TLS certificate " + fingerprint, e);
            }
        });
    }
}
