package dev.slicerelay.protocol;

import dev.slicerelay.model.MalformedDataException;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of {@link AccessMessage} on one connection. It translates those messages to and from the ones that a central relay
 * exchanges with an office, and believes nothing that an edge could have made up. Not thread-safe.
 */
public final class ProofExchange {
    private final ServerIdentity server;
    private final EdgeTrust trust;
    private final boolean hasPosition;

    private Token token;
    private Token previousToken;
    private @Nullable TokenClaim claim;

    /** See {@link TokenClaim} for {@code hasPosition}. */
    public ProofExchange(ServerIdentity server, EdgeTrust trust, Token token, boolean hasPosition) {
        this.server = server;
        this.trust = trust;
        this.token = token;
        this.hasPosition = hasPosition;
        previousToken = token;
    }

    /** Returns whether the client proves its token. An office sends its secret to a central relay instead. */
    public boolean usesProofs() {
        return server.edge() != null || token.kind() != Token.Kind.OFFICE;
    }

    /** Returns the {@link Message.Hello#secret} for this connection. */
    public byte[] getHelloSecret() {
        return usesProofs() ? new byte[0] : token.getSecretBytes();
    }

    /** Proves the token if {@link #usesProofs}, and waits until the server has shown its permit. Returns the rejection of either side. */
    public Optional<Message.Rejection> proveToken(FrameSocket socket, int timeoutMillis) throws IOException {
        TokenHolder edge = server.edge();
        if (!usesProofs()) {
            return Optional.empty();
        } else if (edge != null && trust.isRevoked(edge)) {
            return Optional.of(refuseEdge(edge));
        }
        socket.writeMessage(createProof());
        Message answer = socket.readMessage(timeoutMillis);
        Message translated = translateInbound(answer);
        if (translated instanceof Message.Rejection rejection) {
            // Without a permit, an edge may not even say that a history is foreign.
            boolean isTrusted = edge == null
                    || !(answer instanceof Message.Rejection)
                    || rejection.reason() == Message.Rejection.Reason.OUTSIDE_SCOPE;
            return Optional.of(
                    isTrusted
                            ? rejection
                            : new Message.Rejection(Message.Rejection.Reason.UNAVAILABLE, rejection.detail()));
        } else if (!(answer instanceof AccessMessage.Permit)) {
            throw new MalformedDataException(
                    "the answer to Proof is " + answer.getClass().getSimpleName() + ", expected Permit");
        }
        socket.allowLargeFrames();
        return Optional.empty();
    }

    /** Returns what the client must handle in place of {@code message}, or null for nothing. */
    public @Nullable Message translateInbound(Message message) {
        return switch (message) {
            case AccessMessage.Permit permit -> acceptPermit(permit);
            case AccessMessage.ReplacementToken replacement
            when claim != null ->
                new Message.NewToken(replacement
                        .decryptLine(token, claim)
                        .orElseThrow(
                                () -> new MalformedDataException("the replacement token is not from a central relay")));
            case AccessMessage.TokenRefusal refusal
            when claim != null ->
                refusal.isValid(claim, server.pinnedKey())
                        ? new Message.Rejection(
                                Message.Rejection.Reason.UNAUTHORIZED, AccessMessage.TokenRefusal.DETAIL)
                        : new Message.Rejection(
                                Message.Rejection.Reason.UNAVAILABLE,
                                "no central relay has confirmed that the token is invalid");
            case Message.Rejection(Message.Rejection.Reason reason, String detail)
            when server.edge() != null && reason == Message.Rejection.Reason.UNAUTHORIZED ->
                new Message.Rejection(Message.Rejection.Reason.UNAVAILABLE, detail);
            case Message.NewToken _
            when usesProofs() -> throw new MalformedDataException("the replacement token is not encrypted");
            default -> message;
        };
    }

    /** Returns what the client sends in place of {@code message}. It changes no state unless that confirms a stored token. */
    public Message translateOutbound(Message message) {
        if (!(message instanceof Message.NewToken(String line)) || !usesProofs()) {
            return message;
        }
        previousToken = token;
        token = Token.parse(line);
        return createProof();
    }

    private AccessMessage.Proof createProof() {
        TokenHolder edge = server.edge();
        claim = TokenClaim.create(token, hasPosition, edge == null ? "" : edge.tokenKey());
        return AccessMessage.Proof.create(token, claim, server.binding());
    }

    private Message.@Nullable Rejection acceptPermit(AccessMessage.Permit permit) {
        TokenHolder edge = server.edge();
        if (edge != null
                && !permit.hasValidTag(TokenKeys.fromToken(token))
                && !permit.hasValidTag(TokenKeys.fromToken(previousToken))) {
            throw new MalformedDataException("the edge's permit is not from a central relay");
        }
        trust.addPermit(permit, edge == null);
        return edge == null || trust.mayServe(edge) ? null : refuseEdge(edge);
    }

    private Message.Rejection refuseEdge(TokenHolder edge) {
        return new Message.Rejection(
                Message.Rejection.Reason.OUTSIDE_SCOPE,
                trust.isRevoked(edge)
                        ? "the token of this edge of " + edge + " was revoked"
                        : "office " + token.officeId() + " is no longer in " + edge + ", which this edge serves");
    }
}
