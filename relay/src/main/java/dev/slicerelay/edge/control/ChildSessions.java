package dev.slicerelay.edge.control;

import dev.slicerelay.admin.SourceProgress;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.security.AccessControl;
import dev.slicerelay.security.PublicCredential;
import dev.slicerelay.transport.EdgeAcceptor;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The edges that follow one node. Thread-safe. */
final class ChildSessions implements EdgeAcceptor {
    private static final int MAX_ADDRESS_LENGTH = 300;

    private final AccessControl access;
    private final BooleanSupplier readiness;
    private final FeedAcceptor feeds;
    private final Function<ChildSession, ChildSession.Handler> handlerFactory;
    private final Map<Long, ChildSession> sessions = new ConcurrentHashMap<>();
    private final AtomicLong lastConnectionId = new AtomicLong();

    ChildSessions(
            AccessControl access,
            BooleanSupplier readiness,
            FeedAcceptor feeds,
            Function<ChildSession, ChildSession.Handler> handlerFactory) {
        this.readiness = readiness;
        this.access = access;
        this.feeds = feeds;
        this.handlerFactory = handlerFactory;
        access.addChangeListener(
                isAffected -> sessions.values().parallelStream().forEach(session -> session.sendChanges(isAffected)));
    }

    @Override
    public Link.Listener openEdge(AccessMessage.EdgeHello hello, PublicCredential credential, Link link) {
        UpwardCall.Child identity = new UpwardCall.Child(
                lastConnectionId.incrementAndGet(), credential.holder(), checkAddress(hello.address()));
        ChildSession session = new ChildSession(identity, credential, access, readiness, link);
        sessions.put(identity.connectionId(), session);
        session.start(handlerFactory.apply(session), feeds, () -> sessions.remove(identity.connectionId()));
        return session;
    }

    /** Returns {@code address} in its usual form, or throws {@link MalformedDataException}. */
    static String checkAddress(String address) {
        try {
            if (address.length() <= MAX_ADDRESS_LENGTH) {
                return Endpoint.parse(address).toString();
            }
        } catch (ConfigurationException e) {
            throw new MalformedDataException(String.valueOf(e.getMessage()));
        }
        throw new MalformedDataException("the edge's address exceeds " + MAX_ADDRESS_LENGTH + " characters");
    }

    void sendProgress(SourceProgress progress) {
        sessions.values().forEach(session -> session.getCalls().sendNotification(new DownwardCall.Progress(progress)));
    }

    /** Returns the JSON of the result. */
    CompletableFuture<String> sendCall(long connectionId, DownwardCall call) {
        ChildSession session = sessions.get(connectionId);
        return session == null
                ? CompletableFuture.failedFuture(new IllegalStateException("the edge is not connected"))
                : session.getCalls().sendCall(call);
    }
}
