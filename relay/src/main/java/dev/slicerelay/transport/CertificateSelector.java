package dev.slicerelay.transport;

import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.security.AccessControl;
import dev.slicerelay.security.TlsIdentity;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Promise;
import java.util.Optional;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Starts TLS with the certificate that the client pins, which its server name (SNI) identifies. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // A promise's setters return the promise itself.
final class CertificateSelector {
    /** The fingerprint of the certificate that a connection uses. */
    static final AttributeKey<String> FINGERPRINT = AttributeKey.valueOf(CertificateSelector.class, "fingerprint");

    /** An office's native provider prefers it if its processor has AES instructions. It costs a relay less (journal/tls.md). */
    private static final String AES_CIPHER_SUITE = "TLS_AES_128_GCM_SHA256";

    private static final int MAX_CLIENT_HELLO_BYTES = 16 * 1024;

    /** {@link PendingConnections} has one timeout for the handshake and the opening message together. */
    private static final long NO_HANDSHAKE_TIMEOUT = 0;

    private final AccessControl control;
    private final HandshakePool handshakes;
    private final TlsContexts contexts = new TlsContexts(TlsClient.PROTOCOL, TlsClient.CIPHER_SUITE, AES_CIPHER_SUITE);

    CertificateSelector(AccessControl control, HandshakePool handshakes) {
        this.control = control;
        this.handshakes = handshakes;
        control.listIdentities().reversed().stream().findFirst().ifPresent(contexts::getContext);
    }

    ChannelHandler createHandler(Channel channel) {
        return new SniHandler(
                (serverName, promise) -> selectContext(channel, serverName, promise),
                MAX_CLIENT_HELLO_BYTES,
                NO_HANDSHAKE_TIMEOUT) {
            @Override
            protected SslHandler newSslHandler(SslContext context, ByteBufAllocator allocator) {
                SslHandler handler = context.newHandler(allocator, handshakes.createExecutor(channel));
                SSLParameters parameters = handler.engine().getSSLParameters();
                parameters.setUseCipherSuitesOrder(false);
                handler.engine().setSSLParameters(parameters);
                handler.engine()
                        .setHandshakeApplicationProtocolSelector((_, offered) ->
                                offered.contains(TlsClient.APPLICATION_PROTOCOL) ? TlsClient.APPLICATION_PROTOCOL : "");
                handler.setHandshakeTimeoutMillis(NO_HANDSHAKE_TIMEOUT);
                channel.pipeline().addLast(new CloseTimeoutHandler());
                return handler;
            }
        };
    }

    private Promise<SslContext> selectContext(
            Channel channel, @Nullable String serverName, Promise<SslContext> promise) {
        Runnable completion = () -> {
            // A client that pins an unknown certificate gets the current one, and reports the mismatch itself.
            TlsIdentity identity =
                    findIdentity(serverName).orElse(control.listIdentities().getLast());
            channel.attr(FINGERPRINT).set(identity.computeFingerprint());
            promise.setSuccess(contexts.getContext(identity));
        };
        if (findIdentity(serverName).isPresent()) {
            completion.run();
        } else {
            control.requestRefresh(channel.eventLoop(), _ -> completion.run());
        }
        return promise;
    }

    private Optional<TlsIdentity> findIdentity(@Nullable String serverName) {
        return control.listIdentities().reversed().stream()
                .filter(identity ->
                        TlsClient.getServerName(identity.computeFingerprint()).equals(serverName))
                .findFirst();
    }
}
