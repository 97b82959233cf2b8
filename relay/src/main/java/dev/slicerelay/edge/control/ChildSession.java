package dev.slicerelay.edge.control;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.delivery.Link;
import dev.slicerelay.edge.EdgeOffices;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenHolder;
import dev.slicerelay.security.AccessControl;
import dev.slicerelay.security.PublicCredential;
import dev.slicerelay.security.TlsIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A parent's end of one edge's connection. It keeps the edge's credentials current, and separates control messages from those of the feed.
 *
 * <p>A change of credentials is queued before the parent commits the batch that follows it, and one connection carries both. So no row
 * reaches the edge ahead of a revocation that the parent knew of.
 */
final class ChildSession implements Link.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(ChildSession.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Message.Heartbeat.INTERVAL_MILLIS);
    private static final int MAX_SILENT_TICK_COUNT = 14;

    /** An edge that was heard this recently has probably received the end of its connection. */
    private static final int MAX_RESPONSIVE_TICK_COUNT = 2;

    private final UpwardCall.Child identity;
    private final PublicCredential credential;
    private final AccessControl access;
    private final BooleanSupplier readiness;
    private final Link link;
    private final CallChannel calls;

    // Guarded by this.
    private Set<String> knownOfficeIds = Set.of();
    private @Nullable List<String> sentFingerprints;
    private boolean hasLostAccess;

    private volatile EdgeOffices offices = EdgeOffices.NONE;
    private volatile boolean hasSentCredentials;

    // Owned by the link's thread.
    private @Nullable Handler handler;
    private @Nullable FeedAcceptor feedAcceptor;
    private Link.@Nullable Listener feed;
    private Runnable releaseHandler = () -> {};
    private long readCount;
    private int silentTickCount;
    private boolean isClosed;

    /** Decides or forwards the calls of one edge. Called on the link's thread. */
    interface Handler {
        CompletableFuture<?> handleCall(UpwardCall call);

        /** If {@code isStopped}, the edge has learned that its token is revoked. */
        void onClosed(boolean isStopped);
    }

    ChildSession(
            UpwardCall.Child identity,
            PublicCredential credential,
            AccessControl access,
            BooleanSupplier readiness,
            Link link) {
        this.readiness = readiness;
        this.identity = identity;
        this.credential = credential;
        this.access = access;
        this.link = link;
        calls = new CallChannel(link);
    }

    /** The session must already receive {@link #sendChanges}. Called on the link's thread. */
    void start(Handler callHandler, FeedAcceptor feeds, Runnable onRelease) {
        handler = callHandler;
        feedAcceptor = feeds;
        releaseHandler = onRelease;
        LOG.info("The edge {} of {} has connected", identity.address(), identity.holder());
        // A region's keys take too long for the link's thread. The feed starts behind them.
        var _ = CompletableFuture.runAsync(() -> sendChanges(_ -> false))
                .whenComplete((_, failure) -> link.execute(() -> {
                    if (failure != null) {
                        throw new IllegalStateException("cannot send the credentials", failure);
                    }
                    openFeed();
                }));
        link.schedule(this::onTick, TICK_NANOS);
    }

    private void openFeed() {
        if (feed == null && !isClosed) {
            feed = requireNonNull(feedAcceptor)
                    .openSession(identity.holder() + " at " + identity.address(), () -> offices, link);
        }
    }

    UpwardCall.Child getIdentity() {
        return identity;
    }

    PublicCredential getCredential() {
        return credential;
    }

    CallChannel getCalls() {
        return calls;
    }

    /** Returns the offices whose rows the edge may receive. Any thread may call this. */
    Set<String> getOfficeIds() {
        return offices.getIds();
    }

    /** Follows a change of the credentials of the offices that pass {@code isAffected}. Any thread may call this. */
    synchronized void sendChanges(Predicate<String> isAffected) {
        boolean isComplete = sentFingerprints == null;
        TokenHolder holder = identity.holder();
        boolean isRegion = holder.kind() == Token.Kind.REGION_EDGE;
        Map<String, Long> joinHorizons = isRegion
                ? access.listRegionOffices(holder.regionId())
                : Map.of(holder.subject(), credential.grant().firstHorizon());
        Set<String> current = joinHorizons.keySet();
        Map<String, List<PublicCredential>> changes = new HashMap<>();
        knownOfficeIds.stream()
                .filter(officeId -> !current.contains(officeId))
                .forEach(officeId -> changes.put(officeId, List.of()));
        current.stream()
                .filter(officeId -> isAffected.test(officeId) || !knownOfficeIds.contains(officeId))
                .forEach(officeId -> changes.put(
                        officeId,
                        access.listCredentials(officeId).stream()
                                .filter(credential::admitsClient)
                                .toList()));
        knownOfficeIds = current;
        List<String> fingerprints = access.listIdentities().stream()
                .map(TlsIdentity::computeFingerprint)
                .toList();
        // A token that has been revoked or has changed its grant loses the connection, and must not receive what
        // follows that change.
        hasLostAccess |= (isComplete || isAffected.test(PublicCredential.findOfficeId(holder.kind(), holder.subject())))
                && !hasSameGrant();
        if (hasLostAccess) {
            link.execute(this::rejectEdge);
            return;
        }
        // The edge may pass on an office's writes as soon as it has that office's credentials.
        EdgeOffices served = credential.grant().ownsOfficeId() ? new EdgeOffices(joinHorizons) : EdgeOffices.NONE;
        if (!served.equals(offices)) {
            offices = served;
        }
        if ((isComplete || !changes.isEmpty() || !fingerprints.equals(sentFingerprints))) {
            hasSentCredentials = true;
            calls.sendNotification(new DownwardCall.Credentials(isComplete, changes, holder.tokenKey(), fingerprints));
        }
        sentFingerprints = fingerprints;
    }

    private void rejectEdge() {
        link.send(new Message.Rejection(
                Message.Rejection.Reason.UNAVAILABLE, "the edge's token or its office has changed"));
        link.close();
    }

    private boolean hasSameGrant() {
        return listOwnCredentials().anyMatch(own -> own.grant().equals(credential.grant()));
    }

    private Stream<PublicCredential> listOwnCredentials() {
        TokenHolder holder = identity.holder();
        return access.listCredentials(PublicCredential.findOfficeId(holder.kind(), holder.subject())).stream()
                .filter(own -> own.holder().equals(holder));
    }

    @Override
    public void onMessage(Message message) {
        switch (message) {
            case Message.Heartbeat _ -> {}
            case AccessMessage.Call call ->
                calls.handleCall(call, UpwardCall.class, requireNonNull(handler)::handleCall);
            case AccessMessage.Answer answer -> calls.handleAnswer(answer);
            default -> {
                // The edge's answer to the credentials can overtake the task that opens the feed.
                if (hasSentCredentials) {
                    openFeed();
                }
                if (feed == null) {
                    throw new MalformedDataException(
                            "unexpected " + message.getClass().getSimpleName() + " before the credentials");
                }
                feed.onMessage(message);
            }
        }
    }

    @Override
    public void onWritable() {
        if (feed != null) {
            feed.onWritable();
        }
    }

    @Override
    public void onClosed() {
        isClosed = true;
        releaseHandler.run();
        LOG.info("The edge {} of {} has disconnected", identity.address(), identity.holder());
        calls.close();
        requireNonNull(handler)
                .onClosed(silentTickCount <= MAX_RESPONSIVE_TICK_COUNT
                        && listOwnCredentials().findAny().isEmpty());
        if (feed != null) {
            feed.onClosed();
        }
    }

    private void onTick() {
        silentTickCount = readCount == link.getReadCount() && !calls.isReadingSuspended() ? silentTickCount + 1 : 0;
        readCount = link.getReadCount();
        if (silentTickCount > MAX_SILENT_TICK_COUNT) {
            link.close();
        } else if (!isClosed) {
            if (link.isWritable()) {
                link.send(new Message.Heartbeat(readiness.getAsBoolean()));
                link.flush();
            }
            link.schedule(this::onTick, TICK_NANOS);
        }
    }
}
