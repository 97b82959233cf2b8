package dev.slicerelay.transport;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.security.SecuritySettings;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** Sends commands to a relay's {@link AdminHandler}. Thread-safe. */
public final class AdminClient {
    /** A relay sends heartbeats while it works, so this limits silence and not the duration of a command. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    private final TlsClient tls;
    private final byte[] secret;
    private final int timeoutMillis;

    public AdminClient(SecuritySettings settings) {
        this(settings, DEFAULT_TIMEOUT);
    }

    public AdminClient(SecuritySettings settings, Duration silenceTimeout) {
        tls = new TlsClient(settings.getFingerprint());
        secret = settings.commandSecret();
        timeoutMillis = Math.toIntExact(silenceTimeout.toMillis());
    }

    /**
     * Sends {@code json} and passes each part of the answer to {@code parts}.
     *
     * @throws ConfigurationException if the handler threw one, or the request is too large
     * @throws IOException if the relay is unreachable or silent, or the command failed
     */
    public void sendRequest(Endpoint relay, String json, Consumer<String> parts) throws IOException {
        Message request = new Message.AdminRequest(secret, json);
        if (MessageCodec.encodeMessage(request).length > MessageCodec.MAX_OPENING_FRAME_BYTES) {
            throw new ConfigurationException("the request exceeds " + MessageCodec.MAX_OPENING_FRAME_BYTES + " bytes");
        }
        try (FrameSocket socket = tls.connect(relay, timeoutMillis)) {
            socket.writeMessage(request);
            while (true) {
                switch (socket.readMessage(timeoutMillis)) {
                    case Message.Heartbeat _ -> {}
                    case Message.AdminResponse response
                    when response.last() -> {
                        return;
                    }
                    case Message.AdminResponse response -> parts.accept(response.json());
                    case Message.Rejection rejection
                    when rejection.reason() == Message.Rejection.Reason.PROTOCOL_ERROR ->
                        throw new ConfigurationException(rejection.detail());
                    case Message.Rejection rejection -> throw new IOException(rejection.detail());
                    case Message other ->
                        throw new IOException("the relay sent an unexpected "
                                + other.getClass().getSimpleName());
                }
            }
        }
    }
}
