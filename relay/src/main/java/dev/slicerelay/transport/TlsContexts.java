package dev.slicerelay.transport;

import dev.slicerelay.security.TlsIdentity;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Creates and caches a server's TLS context for each certificate. Thread-safe. Netty's {@code SslContextBuilder} would
 * initialize Bouncy Castle's whole provider, which delays a relay's start.
 */
public final class TlsContexts {
    private final String @Nullable [] protocols;
    private final @Nullable List<String> cipherSuites;
    private final Map<TlsIdentity, SslContext> contexts = new ConcurrentHashMap<>();

    /** Creates contexts that accept Netty's default protocols and cipher suites. */
    public TlsContexts() {
        protocols = null;
        cipherSuites = null;
    }

    TlsContexts(String protocol, String... acceptedSuites) {
        protocols = new String[] {protocol};
        cipherSuites = List.of(acceptedSuites);
    }

    public SslContext getContext(TlsIdentity identity) {
        return contexts.computeIfAbsent(identity, _ -> {
            try {
                return new JdkSslContext(
                        createJdkContext(identity),
                        /* isClient= */ false,
                        cipherSuites,
                        IdentityCipherSuiteFilter.INSTANCE,
                        ApplicationProtocolConfig.DISABLED,
                        ClientAuth.NONE,
                        protocols,
                        /* startTls= */ false);
            } catch (GeneralSecurityException | IOException e) {
                throw new IllegalStateException("cannot load TLS certificate " + identity.computeFingerprint(), e);
            }
        });
    }

    private static SSLContext createJdkContext(TlsIdentity identity) throws GeneralSecurityException, IOException {
        // The store exists only in memory, so it needs neither a password nor PKCS #12's key derivation.
        char[] password = {};
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, password);
        store.setKeyEntry("relay", identity.decodePrivateKey(), password, identity.decodeChain());
        KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        factory.init(store, password);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(factory.getKeyManagers(), new TrustManager[0], null);
        return context;
    }
}
