package dev.slicerelay.transport;

import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.delivery.SessionAcceptor;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.Rejection.Reason;
import dev.slicerelay.security.Authenticator;
import dev.slicerelay.security.OfficeAccess;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates the opening message of a connection, and then forwards its events while its credential is valid. */
final class ConnectionHandler extends SimpleChannelInboundHandler<Message> {
    /** The user event after which an office's token is checked again. */
    static final Object CREDENTIALS_CHANGED = new Object();

    /** The office id that the connection has claimed. */
    static final AttributeKey<String> OFFICE_ID = AttributeKey.valueOf("officeId");

    private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);

    private final Channel channel;
    private final ChannelLink link;
    private final Authenticator authenticator;
    private final SessionAcceptor sessions;
    private final AdminHandler admin;
    private final PendingConnections pending;

    private boolean opened;
    private Link.@Nullable Listener listener;
    private @Nullable OfficeAccess access;
    private @Nullable Grant grant;

    ConnectionHandler(
            Channel channel,
            ChannelLink link,
            Authenticator authenticator,
            SessionAcceptor sessions,
            AdminHandler admin,
            PendingConnections pending) {
        this.channel = channel;
        this.link = link;
        this.authenticator = authenticator;
        this.sessions = sessions;
        this.admin = admin;
        this.pending = pending;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Message message) {
        if (!link.isOpen()) {
            return;
        }
        if (access != null && message instanceof Message.NewToken(String token)) {
            access.confirmToken(token);
            checkAccess();
        } else if (listener != null) {
            listener.onMessage(message);
        } else if (!opened) {
            opened = !(message instanceof Message.Probe || message instanceof Message.ChunkPrefix);
            handleOpeningMessage(message);
        } else if (!(message instanceof Message.Heartbeat)) {
            throw new MalformedDataException("unexpected " + message.getClass().getSimpleName() + " before Welcome");
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (CREDENTIALS_CHANGED.equals(event)) {
            checkAccess();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        // Netty fires this inside flush. A scheduled task avoids reentrancy, and lets other connections run first.
        if (channel.isWritable()) {
            link.schedule(this::notifyWritable, 0);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (listener != null) {
            listener.onClosed();
        }
    }

    void rejectConnection(Reason reason, String detail) {
        link.rejectConnection(reason, detail);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
        Throwable cause = thrown instanceof DecoderException && thrown.getCause() != null ? thrown.getCause() : thrown;
        if (cause instanceof MalformedDataException) {
            if (listener != null && link.isOpen()) {
                LOG.warn("Protocol error from {}: {}", channel.remoteAddress(), cause.getMessage());
            }
            link.rejectConnection(Reason.PROTOCOL_ERROR, String.valueOf(cause.getMessage()));
        } else if (cause instanceof IOException || thrown instanceof DecoderException) {
            LOG.debug("The connection from {} failed", channel.remoteAddress(), cause);
            link.close();
        } else {
            LOG.error("The session of {} failed", channel.remoteAddress(), cause);
            link.rejectConnection(Reason.UNAVAILABLE, "internal error; see the relay's log");
        }
    }

    private void handleOpeningMessage(Message message) {
        switch (message) {
            case Message.Probe probe -> answerProbe(probe);
            case Message.ChunkPrefix prefix -> link.setChunkPrefix(prefix);
            case Message.Hello hello
            when hello.relayId() != Message.Hello.ANY_RELAY && hello.relayId() != sessions.getRelayId() ->
                link.rejectConnection(Reason.OTHER_RELAY, "the office requires another relay process");
            case Message.Hello hello -> authenticator.requestRefresh(link, fresh -> acceptOffice(hello, fresh));
            case Message.AdminRequest request ->
                authenticator.requestRefresh(link, fresh -> acceptCommand(request, fresh));
            default ->
                throw new MalformedDataException("the first message is "
                        + message.getClass().getSimpleName() + ", expected Hello, Probe or AdminRequest");
        }
    }

    private void answerProbe(Message.Probe probe) {
        link.sendAndFlush(new Message.Heartbeat(sessions.hasBeenReady(Duration.ofMillis(probe.minReadyMillis()))
                && sessions.getAcceptedMicros() >= probe.minAcceptedMicros()));
        if (link.isWritable()) {
            pending.recordProbe(channel);
        } else {
            // The client sends probes without reading the answers.
            link.close();
        }
    }

    private void acceptOffice(Message.Hello hello, boolean fresh) {
        if (!link.isOpen()) {
            return;
        }
        // Before the lookup, so that every later change of the office's entries reaches this connection.
        channel.attr(OFFICE_ID).set(hello.officeId());
        OfficeAccess candidate = authenticator.createAccess(
                hello, channel.attr(CertificateSelector.FINGERPRINT).get());
        grant = candidate.findGrant().orElse(null);
        if (grant == null
                && !hello.report().position().equals(Position.NONE)
                && authenticator.mayBeLost(hello, sessions.mayHaveLostPosition(hello))) {
            // A relay that has yet to start may remember the token.
            link.rejectConnection(
                    Reason.UNAVAILABLE,
                    "the token is unknown, and the source may have lost it; after a restore, start every relay with its old directory, or else create a new token and restart the office");
            return;
        } else if (grant == null) {
            rejectCredential(fresh);
            return;
        }
        access = candidate;
        pending.removeConnection(channel);
        channel.pipeline().get(FrameDecoder.class).allowOfficeFrames();
        listener = sessions.openSession(hello, grant, link);
        checkAccess();
    }

    private void acceptCommand(Message.AdminRequest request, boolean fresh) {
        if (!authenticator.getSettings().matchesCommandSecret(request.secret())) {
            rejectCredential(fresh);
        } else if (link.isOpen()) {
            pending.removeConnection(channel);
            AdminExchange exchange = new AdminExchange(link);
            listener = exchange;
            exchange.start(admin, request.json());
        }
    }

    private void checkAccess() {
        if (access == null || !link.isOpen()) {
            return;
        }
        Optional<Grant> currentGrant = access.findGrant();
        if (authenticator.isExpired() && sessions.isReady()) {
            // The relay receives changes but no revocations, so it must not deliver them.
            rejectCredential(false);
        } else if (currentGrant.isEmpty()) {
            LOG.info("Closing the connection from {}, whose token was revoked", channel.remoteAddress());
            rejectCredential(true);
        } else if (currentGrant.get().equals(grant)) {
            access.pollReplacementToken()
                    .ifPresent(token -> link.sendAndFlush(new Message.NewToken(token.formatLine())));
        } else {
            link.rejectConnection(
                    Reason.UNAVAILABLE,
                    "the office was removed or added, its row was replaced, or its token was reinstated or restored");
        }
    }

    /** An office exits on {@code UNAUTHORIZED}, so only a copy of the credentials that is {@code fresh} justifies it. */
    private void rejectCredential(boolean fresh) {
        if (fresh) {
            link.rejectConnection(
                    Reason.UNAUTHORIZED,
                    "the token is unknown, revoked or for another office; create a new one with 'slicerelay token create'");
        } else {
            link.rejectConnection(Reason.UNAVAILABLE, "the relay cannot reach the source to check the token");
        }
    }

    private void notifyWritable() {
        link.resumeWriting();
        if (listener != null && link.isWritable()) {
            listener.onWritable();
        }
    }
}
