package dev.slicerelay.edge.control;

import dev.slicerelay.admin.ConnectedEdge;
import dev.slicerelay.admin.EdgeStateWriter;
import dev.slicerelay.admin.StateRequest;
import dev.slicerelay.delivery.WriteHandler;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message.WriteBatch;
import dev.slicerelay.protocol.Message.WriteResult;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenClaim;
import dev.slicerelay.protocol.TokenHolder;
import dev.slicerelay.security.Authenticator;
import dev.slicerelay.security.PublicCredential;
import dev.slicerelay.source.Source;
import dev.slicerelay.transport.EdgeAcceptor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A central relay's end of the control path of all edges below it. It checks everything that an edge sends against its scope. Thread-safe. */
public final class CentralControl implements AutoCloseable {
    private final Authenticator authenticator;
    private final WriteHandler writes;
    private final ChildSessions sessions;
    private final EdgeStateWriter stateWriter;

    /** The latest connection of each edge, by {@link ConnectedEdge#formatName}. */
    private final Map<String, Route> routes = new ConcurrentHashMap<>();

    public CentralControl(
            Source source,
            Endpoint advertised,
            Authenticator authenticator,
            BooleanSupplier readiness,
            FeedAcceptor feeds,
            WriteHandler writes) {
        this.authenticator = authenticator;
        this.writes = writes;
        sessions = new ChildSessions(authenticator, readiness, feeds, SessionHandler::new);
        stateWriter = new EdgeStateWriter(source, advertised, authenticator, sessions::sendProgress);
        stateWriter.start();
    }

    public EdgeAcceptor getAcceptor() {
        return sessions;
    }

    /** Returns the JSON of the result of {@code command} at the edge with {@code edgeName}, which must serve {@code officeId} unless that is null. */
    CompletableFuture<String> sendCommand(String edgeName, @Nullable String officeId, EdgeRequest command) {
        Route route = routes.get(edgeName);
        if (route == null || (officeId != null && !route.getOfficeIds().contains(officeId))) {
            return CompletableFuture.failedFuture(new IllegalStateException(
                    "the edge of " + edgeName + " is not connected to this relay, or no longer serves the office"));
        }
        DownwardCall.Command call = new DownwardCall.Command(command);
        return route.session
                .getCalls()
                .sendCall(route.child == null ? call : new DownwardCall.ToChild(route.child.connectionId(), call));
    }

    /** Returns the offices that the edge with {@code edgeName} serves, or none if it is not connected to this relay. */
    Set<String> listOffices(String edgeName) {
        Route route = routes.get(edgeName);
        return route == null ? Set.of() : route.getOfficeIds();
    }

    @Override
    public void close() {
        stateWriter.close();
    }

    private Route addRoute(ChildSession session, UpwardCall.@Nullable Child child, PublicCredential credential) {
        Route route = new Route(session, child, credential);
        routes.put(route.formatName(), route);
        stateWriter.addEdge(route);
        return route;
    }

    private void removeRoute(Route route, boolean isStopped) {
        routes.remove(route.formatName(), route);
        stateWriter.removeEdge(route, isStopped);
    }

    private CompletableFuture<?> handleCall(Route route, UpwardCall call) {
        return switch (call) {
            case UpwardCall.SubmitClaim(TokenClaim claim, String fingerprint) ->
                authenticator.submitClaim(claim, fingerprint, client -> checkScope(route, claim, client));
            case UpwardCall.SignCertificates(byte[] publicKey, byte[] tag) ->
                CompletableFuture.supplyAsync(() -> authenticator.signCertificates(route.getHolder(), publicKey, tag));
            case UpwardCall.RecordUses(List<TokenHolder> holders) -> {
                holders.stream()
                        .filter(holder -> route.getOfficeIds().contains(holder.subject()))
                        .forEach(holder -> authenticator.recordUse(holder.subject(), holder.tokenKey()));
                yield CompletableFuture.completedFuture("");
            }
            case UpwardCall.Publish(StateRequest request) -> stateWriter.submitRequest(route, request);
            case UpwardCall.SubmitWrites(String officeId, byte[] batch) -> submitWrites(route, officeId, batch);
            case UpwardCall.FromChild _, UpwardCall.ChildClosed _ ->
                throw new MalformedDataException("no edge follows the edge of an office");
        };
    }

    /** Cancelling the result ends the stream of the batch. */
    private CompletableFuture<byte[]> submitWrites(Route route, String officeId, byte[] encoded) {
        if (!route.getOfficeIds().contains(officeId)
                || !(MessageCodec.decodeMessage(encoded) instanceof WriteBatch batch)) {
            throw new MalformedDataException("the edge may not pass on this message of office " + officeId);
        }
        CompletableFuture<WriteResult> result = writes.submitBatch(officeId, batch);
        CompletableFuture<byte[]> answer = result.thenApply(MessageCodec::encodeMessage);
        var _ = answer.whenComplete((_, _) -> result.cancel(false));
        return answer;
    }

    private Optional<String> checkScope(Route route, TokenClaim claim, PublicCredential client) {
        TokenHolder edge = route.getHolder();
        TokenHolder holder = client.holder();
        if (edge.includesOffice(holder.subject(), client.permit().regionId())
                && route.credential.admitsClient(client)) {
            return Optional.empty();
        } else if (holder.kind() == Token.Kind.OFFICE
                && claim.contactedEdgeKey().equals(edge.tokenKey())) {
            stateWriter.recordRefusal(
                    route, new DeviceId(holder.subject(), client.grant().device()));
        }
        return Optional.of("this edge serves " + edge + ", and so not "
                + (holder.kind() == Token.Kind.OFFICE ? "" : "the edge of ") + holder
                + "; name a central relay or an edge of its own region in --relays");
    }

    /** An edge that has {@code session} itself, or follows the one that has as {@code child}. */
    private static final class Route implements ConnectedEdge {
        final ChildSession session;
        final UpwardCall.@Nullable Child child;
        final PublicCredential credential;

        private final Set<String> childOfficeIds;

        Route(ChildSession session, UpwardCall.@Nullable Child child, PublicCredential credential) {
            this.session = session;
            this.child = child;
            this.credential = credential;
            childOfficeIds = credential.grant().ownsOfficeId()
                    ? Set.of(credential.holder().subject())
                    : Set.of();
        }

        @Override
        public TokenHolder getHolder() {
            return credential.holder();
        }

        @Override
        public String getAddress() {
            return (child == null ? session.getIdentity() : child).address();
        }

        @Override
        public @Nullable String getParentAddress() {
            return child == null ? null : session.getIdentity().address();
        }

        @Override
        public Set<String> getOfficeIds() {
            if (child == null) {
                return session.getOfficeIds();
            }
            return isInParentScope() ? childOfficeIds : Set.of();
        }

        boolean isInParentScope() {
            return session.getOfficeIds().contains(credential.holder().subject());
        }
    }

    private final class SessionHandler implements ChildSession.Handler {
        /** The edges of one office that may follow a region's at a time. */
        private static final int MAX_CHILD_COUNT_PER_OFFICE = 8;

        private final ChildSession session;
        private final Route route;
        private final Map<UpwardCall.Child, Route> childRoutes = new HashMap<>();

        SessionHandler(ChildSession session) {
            this.session = session;
            route = addRoute(session, null, session.getCredential());
        }

        @Override
        public CompletableFuture<?> handleCall(UpwardCall call) {
            boolean isRegion = route.getHolder().kind() == Token.Kind.REGION_EDGE;
            if (isRegion && call instanceof UpwardCall.FromChild(UpwardCall.Child child, UpwardCall request)) {
                Route childRoute = childRoutes.computeIfAbsent(child, this::admitChild);
                if (!childRoute.isInParentScope()) {
                    throw new IllegalStateException("office " + child.holder().subject() + " has left the region");
                }
                return CentralControl.this.handleCall(childRoute, request);
            } else if (isRegion && call instanceof UpwardCall.ChildClosed(UpwardCall.Child child, boolean isStopped)) {
                // The region's edge cannot tell a revoked token from one whose office has left.
                Optional.ofNullable(childRoutes.remove(child))
                        .ifPresent(closed -> removeRoute(
                                closed, isStopped && findCredential(child).isEmpty()));
                return CompletableFuture.completedFuture("");
            }
            return CentralControl.this.handleCall(route, call);
        }

        @Override
        public void onClosed(boolean isStopped) {
            childRoutes.values().forEach(childRoute -> removeRoute(childRoute, false));
            removeRoute(route, isStopped);
        }

        private Route admitChild(UpwardCall.Child child) {
            if (!ChildSessions.checkAddress(child.address()).equals(child.address())
                    || !session.getOfficeIds().contains(child.holder().subject())
                    || childRoutes.size()
                            >= MAX_CHILD_COUNT_PER_OFFICE
                                    * session.getOfficeIds().size()) {
                throw new IllegalStateException(
                        "the edge of " + child.holder() + " may not follow that of " + route.getHolder());
            }
            return addRoute(
                    session,
                    child,
                    findCredential(child)
                            .orElseThrow(() -> new IllegalStateException(
                                    "the token of the edge of " + child.holder() + " is not valid")));
        }

        private Optional<PublicCredential> findCredential(UpwardCall.Child child) {
            return authenticator.listCredentials(child.holder().subject()).stream()
                    .filter(credential -> credential.holder().equals(child.holder())
                            && child.holder().kind() == Token.Kind.OFFICE_EDGE)
                    .findAny();
        }
    }
}
