package dev.slicerelay.edge.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.io.Backoff;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.EdgeTrust;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Peer;
import dev.slicerelay.protocol.ProofExchange;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenFile;
import dev.slicerelay.protocol.TokenHolder;
import dev.slicerelay.protocol.Version4Adapter;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an edge connected to one of its parents, and its token current. One thread dials and reads, and passes each message to the link's. */
final class ParentConnector {
    private static final Logger LOG = LoggerFactory.getLogger(ParentConnector.class);
    private static final int INITIAL_TIMEOUT_MILLIS = 1_500;
    private static final int MAX_TIMEOUT_MILLIS = 20_000;
    private static final int PROOF_TIMEOUT_MILLIS = 10_000;
    private static final int SILENCE_TIMEOUT_MILLIS = 15_000;
    private static final int POLL_INTERVAL_MILLIS = 250;
    private static final int INITIAL_BACKOFF_MILLIS = 100;
    private static final int MAX_BACKOFF_MILLIS = 4_000;

    /** A connection that lasts this long resets the backoff. */
    private static final Duration STABLE_DURATION = Duration.ofSeconds(5);

    private static final Duration RECENT_MOVE_AGE = Duration.ofMinutes(1);

    private final EdgeControl.Options options;
    private final TokenFile tokenFile;
    private final EdgeTrust trust;
    private final ScheduledExecutorService executor;
    private final Function<ParentLink, Link.Listener> sessionFactory;
    private final Supplier<DeliveryHub> edgeSessions;
    private final Deque<Endpoint> parents;
    private final Map<String, TlsClient> clients = new HashMap<>();

    /** The last logged failure of each parent, so that endless retries do not fill the log. */
    private final Map<Endpoint, String> loggedFailures = new HashMap<>();

    private final List<Long> moveNanos = new ArrayList<>();

    private volatile Token token;
    private volatile @Nullable FrameSocket openSocket;
    private volatile boolean isStopped;
    private boolean hasBeenAdmitted;

    /** {@code sessionFactory} runs on {@code executor}, for each connection that a parent has admitted. */
    ParentConnector(
            EdgeControl.Options options,
            TokenFile tokenFile,
            ScheduledExecutorService executor,
            Function<ParentLink, Link.Listener> sessionFactory,
            Supplier<DeliveryHub> edgeSessions) {
        this.edgeSessions = edgeSessions;
        this.options = options;
        this.tokenFile = tokenFile;
        this.executor = executor;
        this.sessionFactory = sessionFactory;
        token = tokenFile.getToken();
        trust = tokenFile.openEdgeTrust(options.dataDirectory());
        // Rendezvous hashing spreads the edges over the parents.
        parents = options.parents().stream()
                .distinct()
                .sorted(Comparator.comparingLong(parent -> Hashing.hashBytes(
                        (parent + " " + token.officeId() + " " + options.advertised()).getBytes(UTF_8))))
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    /** Returns the token of the latest connection. Any thread may call this. */
    Token getToken() {
        return token;
    }

    /** Makes {@link #run} return soon. Any thread may call this. */
    void stop() {
        isStopped = true;
        Optional.ofNullable(openSocket).ifPresent(FrameSocket::close);
    }

    /** Runs until {@link #stop}. Throws {@link EdgeRejectedException} if the token is not valid. */
    void run() throws InterruptedException {
        for (int failureCount = 0; !isStopped; failureCount++) {
            int roundCount = failureCount / parents.size();
            Endpoint parent = parents.removeFirst();
            parents.addLast(parent);
            int timeoutMillis = Backoff.computeDelay(INITIAL_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS, roundCount);
            FrameSocket socket = tokenFile
                    .connect(fingerprint -> openConnection(parent, fingerprint, timeoutMillis))
                    .orElse(null);
            long startNanos = System.nanoTime();
            if (socket != null
                    && serveConnection(parent, socket)
                    && System.nanoTime() - startNanos > STABLE_DURATION.toNanos()) {
                failureCount = -1;
            } else if ((failureCount + 1) % parents.size() == 0) {
                Thread.sleep(Backoff.computeJitteredDelay(
                        INITIAL_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS, roundCount, ThreadLocalRandom.current()));
            }
        }
    }

    private Optional<FrameSocket> openConnection(Endpoint parent, String fingerprint, int timeoutMillis) {
        try {
            return Optional.of(getClient(fingerprint).connect(parent, timeoutMillis));
        } catch (IOException e) {
            logFailure(
                    parent,
                    "Cannot connect to relay " + parent + ", will retry: "
                            + e.getClass().getSimpleName() + ": " + e.getMessage());
            return Optional.empty();
        }
    }

    private TlsClient getClient(String fingerprint) {
        return clients.computeIfAbsent(fingerprint, _ -> new TlsClient(fingerprint, options.proxy()));
    }

    /** Returns whether {@code parent} admitted the edge. */
    private boolean serveConnection(Endpoint parent, FrameSocket socket) {
        openSocket = socket;
        token = tokenFile.getToken();
        ParentLink link = new ParentLink(socket, executor);
        boolean isAdmitted = false;
        try {
            ProofExchange exchange = new ProofExchange(socket.getServer(), trust, token, hasBeenAdmitted);
            Optional<Message.Rejection> rejection = checkParent(socket);
            rejection = rejection.isPresent() ? rejection : exchange.proveToken(socket, PROOF_TIMEOUT_MILLIS);
            isAdmitted = rejection.isEmpty() && !isStopped;
            if (isAdmitted) {
                hasBeenAdmitted = true;
                loggedFailures.remove(parent);
                LOG.info("The edge of {} connected to relay {}", token.kind().describeScope(token.officeId()), parent);
                rejection = runSession(parent, socket, link, exchange);
            }
            boolean hasEndedSession = isAdmitted;
            rejection.ifPresent(present -> handleRejection(parent, present, hasEndedSession));
        } catch (IOException | MalformedDataException e) {
            Throwable cause = requireNonNullElse(link.getFailure(), e);
            logFailure(
                    parent,
                    "Lost the connection to relay " + parent + ": "
                            + requireNonNullElse(cause.getMessage(), cause.toString()));
        } finally {
            link.close();
        }
        return isAdmitted;
    }

    private Optional<Message.Rejection> checkParent(FrameSocket socket) {
        TokenHolder edge = socket.getServer().edge();
        String detail = "";
        if (socket.getVersion() == Version4Adapter.VERSION) {
            detail = "it runs release 0.3.0, which serves no edges; upgrade it";
        } else if (edge != null && token.kind() == Token.Kind.REGION_EDGE) {
            detail = "it is the edge of " + edge + ", and the edge of a region follows only central relays";
        } else if (edge != null && edge.kind() == Token.Kind.OFFICE_EDGE) {
            detail = "it is the edge of " + edge
                    + ", and the edge of an office follows only a region's edge or a central relay";
        }
        return Optional.of(new Message.Rejection(Message.Rejection.Reason.OUTSIDE_SCOPE, detail))
                .filter(rejection -> !rejection.detail().isEmpty());
    }

    /** Returns the rejection that has ended the session, or nothing if the edge moves to another parent. */
    private Optional<Message.Rejection> runSession(
            Endpoint parent, FrameSocket socket, ParentLink link, ProofExchange exchange) throws IOException {
        link.send(new AccessMessage.EdgeHello(options.advertised().toString(), Peer.LOCAL));
        link.startWriter();
        AtomicReference<Link.@Nullable Listener> session = new AtomicReference<>();
        link.execute(() -> session.set(sessionFactory.apply(link)));
        ParentProber prober = new ParentProber(
                parents.stream().filter(other -> !other.equals(parent)).toList(),
                getClient(token.fingerprint()),
                other -> checkParent(other).isEmpty()
                        && Optional.ofNullable(other.getServer().edge())
                                .map(trust::mayServe)
                                .orElse(true));
        ParentFailover failover =
                new ParentFailover(prober::findReadyParent, System::nanoTime, edgeSessions.get(), countRecentMoves());
        try {
            while (true) {
                Message received = socket.pollMessage(POLL_INTERVAL_MILLIS);
                Endpoint target = failover.pollTarget(socket.getSilenceMillis()).orElse(null);
                if (target != null) {
                    LOG.info("Moving from relay {}, which {}, to relay {}", parent, failover.getCause(), target);
                    moveNanos.add(System.nanoTime());
                    parents.remove(target);
                    parents.addFirst(target);
                    return Optional.empty();
                } else if (socket.getSilenceMillis() >= SILENCE_TIMEOUT_MILLIS) {
                    throw new SocketTimeoutException("it sent nothing for " + SILENCE_TIMEOUT_MILLIS + " ms");
                }
                if (received != null && failover.isParentReady()) {
                    edgeSessions.get().recordReadyParent();
                }
                switch (received == null ? null : exchange.translateInbound(received)) {
                    case null -> {}
                    case Message.Heartbeat(boolean isReady) -> failover.onHeartbeat(isReady);
                    case Message.Rejection rejection -> {
                        return Optional.of(rejection);
                    }
                    case Message.NewToken offer -> {
                        if (tokenFile.storeToken(Token.parse(offer.token()))) {
                            token = tokenFile.getToken();
                            link.send(exchange.translateOutbound(offer));
                        }
                    }
                    case Message message ->
                        link.execute(() -> {
                            if (link.getFailure() == null) {
                                requireNonNull(session.get()).onMessage(message);
                            }
                        });
                }
            }
        } finally {
            link.execute(() -> Optional.ofNullable(session.get()).ifPresent(Link.Listener::onClosed));
        }
    }

    private int countRecentMoves() {
        moveNanos.removeIf(nanos -> System.nanoTime() - nanos > RECENT_MOVE_AGE.toNanos());
        return moveNanos.size();
    }

    private void handleRejection(Endpoint parent, Message.Rejection rejection, boolean hasEndedSession) {
        if (rejection.reason() == Message.Rejection.Reason.UNAUTHORIZED && !tokenFile.reloadToken()) {
            throw new EdgeRejectedException(
                    "the edge's token is unknown or revoked; create a new one with 'slicerelay token create "
                            + (token.kind() == Token.Kind.REGION_EDGE
                                    ? "--region " + token.officeId()
                                    : "--office " + token.officeId() + " --edge")
                            + "'");
        } else if (hasEndedSession && rejection.reason() == Message.Rejection.Reason.UNAVAILABLE) {
            LOG.info("Relay {} ended the session, will reconnect: {}", parent, rejection.detail());
        } else {
            logFailure(parent, "Cannot follow relay " + parent + ", will retry: " + rejection.detail());
        }
    }

    private void logFailure(Endpoint parent, String failure) {
        if (!isStopped && !failure.equals(loggedFailures.put(parent, failure))) {
            LOG.warn("{}", failure);
        }
    }
}
