package dev.slicerelay.protocol;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Opens TLS 1.3 connections to relays that hold the private key of one pinned certificate. Thread-safe. */
public final class TlsClient {
    public static final String PROTOCOL = "TLSv1.3";

    /** Only the C2 compiler uses AES instructions. Without it ChaCha20 is over 3 times faster (journal/tls.md). */
    public static final String CIPHER_SUITE = "TLS_CHACHA20_POLY1305_SHA256";

    /**
     * The application protocol (ALPN) of a relay that negotiates versions. A relay of 0.3.0 selects none, so each connection learns in
     * its handshake whether it must speak version 4, which rejects any other Hello.
     */
    public static final String APPLICATION_PROTOCOL = "slicerelay";

    /** The class of a native provider, which decrypts four times as fast. The launcher sets it for offices on Linux. */
    private static final @Nullable String PROVIDER_CLASS = System.getProperty("slicerelay.tlsProvider");

    private final @Nullable HttpProxy proxy;
    private final SSLContext context;
    private final SSLParameters parameters = new SSLParameters(new String[] {CIPHER_SUITE}, new String[] {PROTOCOL});

    /** Trusts only the certificate whose SHA-256 hash is {@code fingerprint}. */
    public TlsClient(String fingerprint) {
        this(fingerprint, null, false);
    }

    /** Also trusts the edges whose certificate that one has signed. Connects only through {@code proxy}, unless it is null. */
    public TlsClient(String fingerprint, @Nullable HttpProxy proxy) {
        this(fingerprint, proxy, true);
    }

    private TlsClient(String fingerprint, @Nullable HttpProxy proxy, boolean trustsEdges) {
        this.proxy = proxy;
        try {
            context = PROVIDER_CLASS == null
                    ? SSLContext.getInstance(PROTOCOL)
                    : SSLContext.getInstance(
                            PROTOCOL,
                            Class.forName(PROVIDER_CLASS)
                                    .asSubclass(Provider.class)
                                    .getConstructor()
                                    .newInstance());
            context.init(
                    new KeyManager[0], new TrustManager[] {new PinnedTrustManager(fingerprint, trustsEdges)}, null);
        } catch (GeneralSecurityException | ReflectiveOperationException e) {
            throw new IllegalStateException("cannot initialize " + PROTOCOL, e);
        }
        parameters.setNamedGroups(new String[] {"x25519"});
        parameters.setApplicationProtocols(new String[] {APPLICATION_PROTOCOL});
        parameters.setServerNames(List.of(new SNIHostName(getServerName(fingerprint))));
    }

    /** Returns the server name (SNI) that selects one of a relay's certificates. It is never resolved. */
    public static String getServerName(String fingerprint) {
        return fingerprint.substring(0, 16) + ".slicerelay.invalid";
    }

    /**
     * Completes the handshake with the first address of {@code relay} or of the proxy that allows it, since a network may route
     * only IPv4 or only IPv6. {@code timeoutMillis} limits each wait for the relay.
     */
    public FrameSocket connect(Endpoint relay, int timeoutMillis) throws IOException {
        if (proxy == null) {
            return connectToHost(relay, relay, timeoutMillis);
        }

        try {
            return connectToHost(relay, proxy.getEndpoint(), timeoutMillis);
        } catch (IOException e) {
            throw new IOException("through proxy " + proxy + ": " + e.getMessage(), e);
        }
    }

    private FrameSocket connectToHost(Endpoint relay, Endpoint peer, int timeoutMillis) throws IOException {
        IOException failure = null;
        for (InetAddress address : InetAddress.getAllByName(peer.host())) {
            try {
                return connectToAddress(relay, new InetSocketAddress(address, peer.port()), timeoutMillis);
            } catch (IOException e) {
                // A failed handshake says more than an unreachable address.
                failure = failure == null || e instanceof SSLException ? e : failure;
            }
        }
        throw requireNonNull(failure);
    }

    private FrameSocket connectToAddress(Endpoint relay, InetSocketAddress address, int timeoutMillis)
            throws IOException {
        CountingSocket socket = new CountingSocket();
        try {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(timeoutMillis);
            socket.connect(address, timeoutMillis);
            if (proxy != null) {
                proxy.openTunnel(socket, relay);
            }
            SSLSocket tls =
                    (SSLSocket) context.getSocketFactory().createSocket(socket, relay.host(), relay.port(), true);
            tls.setSSLParameters(parameters);
            tls.startHandshake();
            int version = APPLICATION_PROTOCOL.equals(tls.getApplicationProtocol())
                    ? Message.VERSION
                    : Version4Adapter.VERSION;
            return new FrameSocket(
                    socket,
                    new BufferedInputStream(tls.getInputStream()),
                    tls.getOutputStream(),
                    version,
                    ServerIdentity.fromSocket(tls));
        } catch (IOException | RuntimeException e) {
            socket.close();
            throw e;
        }
    }

    /** Ignores names and validity dates, so that neither a new address nor a wrong clock disconnects an office. */
    private record PinnedTrustManager(String fingerprint, boolean trustsEdges) implements X509TrustManager {
        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            X509Certificate pinned = chain[chain.length - 1];
            String actual = Token.computeDigest(pinned.getEncoded());
            if (!actual.equals(fingerprint)) {
                throw new CertificateException(
                        "wrong relay identity: its certificate has fingerprint " + actual + ", expected " + fingerprint
                                + "; check that the relay and the token belong to the same source");
            } else if (chain.length > (trustsEdges ? 2 : 1)) {
                throw new CertificateException("wrong relay identity: it is not a central relay");
            } else if (chain.length == 2) {
                try {
                    chain[0].verify(pinned.getPublicKey());
                } catch (GeneralSecurityException e) {
                    throw new CertificateException(
                            "wrong relay identity: no central relay has signed its certificate", e);
                }
            }
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            throw new CertificateException("client certificates are not supported");
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
