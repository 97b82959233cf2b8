package dev.slicerelay.transport;

import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.delivery.SessionAcceptor;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.Capability;
import dev.slicerelay.protocol.ChannelBinding;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.Rejection.Reason;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.security.AccessControl;
import dev.slicerelay.security.Authenticator;
import dev.slicerelay.security.OfficeAccess;
import dev.slicerelay.security.PublicCredential;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates the opening message of a connection, and then forwards its events while its credential is valid. */
final class ConnectionHandler extends SimpleChannelInboundHandler<Message> {
    /** The user event after which an office's token is checked again. */
    static final Object CREDENTIALS_CHANGED = new Object();

    /** The office id that the connection has claimed. */
    static final AttributeKey<String> OFFICE_ID = AttributeKey.valueOf("officeId");

    static final String LOST_TOKEN_DETAIL =
            "the token is unknown, and the source may have lost it; after a restore, start every relay with its old directory, or else create a new token and restart the office";

    private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);

    private final Channel channel;
    private final ChannelLink link;
    private final AccessControl control;
    private final SessionAcceptor sessions;
    private final EdgeAcceptor edges;
    private final AdminHandler admin;
    private final PendingConnections pending;

    private boolean opened;
    private Link.@Nullable Listener listener;
    private @Nullable OfficeAccess access;
    private @Nullable Grant grant;
    private @Nullable ProvedAccess provedAccess;

    private boolean usesEdges;

    ConnectionHandler(
            Channel channel,
            ChannelLink link,
            AccessControl control,
            SessionAcceptor sessions,
            EdgeAcceptor edges,
            AdminHandler admin,
            PendingConnections pending) {
        this.channel = channel;
        this.link = link;
        this.control = control;
        this.edges = edges;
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
        } else if (provedAccess != null && message instanceof AccessMessage.Proof proof) {
            provedAccess.replaceProof(proof);
        } else if (listener != null) {
            listener.onMessage(message);
        } else if (!opened) {
            opened = !(message instanceof Message.Probe
                    || message instanceof Message.ChunkPrefix
                    || message instanceof AccessMessage.Proof);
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
            case Message.Probe probe when provedAccess == null -> answerProbe(probe);
            case AccessMessage.Proof proof -> startProof(proof);
            case Message.ChunkPrefix prefix -> link.setChunkPrefix(prefix);
            case Message.Hello hello
            when hello.relayId() != Message.Hello.ANY_RELAY && hello.relayId() != sessions.getRelayId() ->
                link.rejectConnection(Reason.OTHER_RELAY, "the office requires another relay process");
            case Message.Hello hello
            when provedAccess != null -> acceptProvedOffice(hello, provedAccess.getCredential());
            case AccessMessage.EdgeHello hello
            when provedAccess != null -> acceptEdge(hello, provedAccess.getCredential());
            case Message.Hello hello
            when control instanceof Authenticator authenticator ->
                authenticator.requestRefresh(link, fresh -> acceptOffice(authenticator, hello, fresh));
            case Message.AdminRequest request
            when control instanceof Authenticator authenticator ->
                authenticator.requestRefresh(link, fresh -> acceptCommand(authenticator, request, fresh));
            default ->
                throw new MalformedDataException(
                        "the first message is " + message.getClass().getSimpleName() + ", expected "
                                + (control instanceof Authenticator
                                        ? "Hello, Probe or AdminRequest"
                                        : "Proof or Probe, because this is an edge"));
        }
    }

    private void startProof(AccessMessage.Proof proof) {
        if (control instanceof Authenticator && proof.claim().kind() == Token.Kind.OFFICE) {
            throw new MalformedDataException("an office opens a connection to a central relay with Hello");
        }
        byte[] binding;
        try {
            binding = ChannelBinding.exportBinding(
                    channel.pipeline().get(SslHandler.class).engine().getSession());
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
        channel.attr(OFFICE_ID)
                .set(PublicCredential.findOfficeId(
                        proof.claim().kind(), proof.claim().subject()));
        provedAccess = new ProvedAccess(
                control,
                link,
                binding,
                channel.attr(CertificateSelector.FINGERPRINT).get(),
                proof);
        provedAccess.start();
    }

    private void acceptProvedOffice(Message.Hello hello, @Nullable PublicCredential credential) {
        if (credential == null
                || credential.holder().kind() != Token.Kind.OFFICE
                || !credential.holder().subject().equals(hello.officeId())) {
            throw new MalformedDataException("Hello follows no proof of that office's token");
        }
        admitConnection(MessageCodec.MAX_OFFICE_FRAME_BYTES);
        listener = sessions.openSession(hello, credential.grant(), link);
    }

    private void acceptEdge(AccessMessage.EdgeHello hello, @Nullable PublicCredential credential) {
        if (credential == null || credential.holder().kind() == Token.Kind.OFFICE) {
            throw new MalformedDataException("EdgeHello follows no proof of an edge's token");
        }
        admitConnection(MessageCodec.MAX_EDGE_FRAME_BYTES);
        listener = edges.openEdge(hello, credential, link);
    }

    private void admitConnection(int maxFrameBytes) {
        pending.removeConnection(channel);
        channel.pipeline().get(FrameDecoder.class).setMaxBodyBytes(maxFrameBytes);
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

    private void acceptOffice(Authenticator authenticator, Message.Hello hello, boolean fresh) {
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
            link.rejectConnection(Reason.UNAVAILABLE, LOST_TOKEN_DETAIL);
            return;
        } else if (grant == null) {
            rejectCredential(fresh);
            return;
        }
        access = candidate;
        admitConnection(MessageCodec.MAX_OFFICE_FRAME_BYTES);
        usesEdges = hello.peer().hasCapability(Capability.EDGES);
        listener = sessions.openSession(hello, grant, link);
        checkAccess();
    }

    private void acceptCommand(Authenticator authenticator, Message.AdminRequest request, boolean fresh) {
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
        if (!link.isOpen()) {
            return;
        } else if ((access != null || provedAccess != null) && control.isExpired() && sessions.isReady()) {
            // The relay receives changes but no revocations, so it must not deliver them.
            rejectCredential(false);
        } else if (provedAccess != null) {
            provedAccess.checkAccess();
        } else if (access != null) {
            checkSecret(access);
        }
    }

    private void checkSecret(OfficeAccess secretAccess) {
        Optional<Grant> currentGrant = secretAccess.findGrant();
        if (currentGrant.isEmpty()) {
            LOG.info("Closing the connection from {}, whose token was revoked", channel.remoteAddress());
            rejectCredential(true);
        } else if (currentGrant.get().equals(grant)) {
            if (usesEdges) {
                secretAccess.pollPermit().ifPresent(link::sendAndFlush);
            }
            secretAccess
                    .pollReplacementToken()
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
            link.rejectConnection(Reason.UNAUTHORIZED, AccessMessage.TokenRefusal.DETAIL);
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
