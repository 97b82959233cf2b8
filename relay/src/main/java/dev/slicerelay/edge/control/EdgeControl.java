package dev.slicerelay.edge.control;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.admin.Json;
import dev.slicerelay.admin.ParentStateStore;
import dev.slicerelay.admin.SourceProgress;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.HttpProxy;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.WriteBatch;
import dev.slicerelay.protocol.Message.WriteResult;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenFile;
import dev.slicerelay.security.AccessControl;
import dev.slicerelay.transport.EdgeAcceptor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An edge's end of the control path. It keeps nothing on disk but its token, so an edge that starts admits nobody until it has a parent. */
public final class EdgeControl implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("parent-link").daemon().factory());
    private final Thread thread =
            Thread.ofPlatform().name("parent-reader").daemon().unstarted(this::runConnector);
    private final ParentAccess access = new ParentAccess(this::sendCall);
    private final ParentStateStore stateStore =
            new ParentStateStore(request -> sendCall(new UpwardCall.Publish(request)));
    private final ParentConnector connector;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    private volatile @Nullable Services services;
    private volatile @Nullable ChildSessions children;
    private volatile @Nullable CallChannel calls;

    /** {@code advertised} names the edge in {@code status}. Nothing connects to it from above. */
    public record Options(List<Endpoint> parents, @Nullable HttpProxy proxy, Endpoint advertised, Path dataDirectory) {}

    /**
     * The other parts of the edge.
     *
     * @param feedFactory starts to follow the rows of a new connection
     * @param accessRefresher returns once every connection whose credential has changed is closed
     * @param sessions tells whether the edge is ready and when its history was accepted, and learns whether its parent is
     */
    public record Services(
            Function<Link, Link.Listener> feedFactory,
            Runnable accessRefresher,
            EdgeRequestHandler commandHandler,
            DeliveryHub sessions) {}

    public EdgeControl(Options options, TokenFile tokenFile) {
        connector = new ParentConnector(
                options,
                tokenFile,
                executor,
                ParentSession::new,
                () -> requireNonNull(services).sessions());
    }

    /** Reads the token of an edge, or throws {@link ConfigurationException}. */
    public static TokenFile readTokenFile(Path path) {
        TokenFile tokenFile = new TokenFile(path);
        if (tokenFile.getToken().kind() == Token.Kind.OFFICE) {
            throw new ConfigurationException(
                    path + " has the token of office " + tokenFile.getToken().officeId()
                            + ", and not of an edge; create one with 'slicerelay token create --region REGION' or '--office ID --edge'");
        }
        return tokenFile;
    }

    public AccessControl getAccess() {
        return access;
    }

    public ParentStateStore getStateStore() {
        return stateStore;
    }

    /** Returns where the edges go that follow this one. It is called once, before {@link #start}. */
    public EdgeAcceptor createAcceptor(BooleanSupplier readiness, FeedAcceptor feeds) {
        ChildSessions sessions = new ChildSessions(access, readiness, feeds, ChildForwarder::new);
        children = sessions;
        return sessions;
    }

    /** Implements {@link WriteHandler}. */
    public CompletableFuture<WriteResult> submitWrites(String officeId, WriteBatch batch) {
        return sendCall(new UpwardCall.SubmitWrites(officeId, MessageCodec.encodeMessage(batch)))
                .thenApply(json -> (WriteResult) MessageCodec.decodeMessage(Json.parseValue(json, byte[].class)));
    }

    /** Starts to connect. */
    public void start(Services started) {
        services = started;
        thread.start();
    }

    /** Completes after {@link #close}, or fails with {@link EdgeRejectedException}. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    @Override
    public void close() {
        connector.stop();
        thread.interrupt();
        try {
            boolean _ = thread.isAlive() && thread.join(STOP_TIMEOUT);
            executor.shutdownNow();
            boolean _ = executor.awaitTermination(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        termination.complete(null);
    }

    private void runConnector() {
        try {
            connector.run();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException e) {
            termination.completeExceptionally(e);
        }
    }

    private CompletableFuture<String> sendCall(UpwardCall call) {
        CallChannel channel = calls;
        return channel == null
                ? CompletableFuture.failedFuture(new IllegalStateException("the edge has no connection to a relay"))
                : channel.sendCall(call);
    }

    /** The link's thread owns it. */
    private final class ParentSession implements Link.Listener {
        private final Link link;
        private final CallChannel channel;
        private final long connectionId = ThreadLocalRandom.current().nextLong();

        /** It starts after the credentials, so that the edge confirms no position while it lacks a revocation. */
        private Link.@Nullable Listener feed;

        ParentSession(Link link) {
            this.link = link;
            channel = new CallChannel(link);
        }

        @Override
        public void onMessage(Message message) {
            switch (message) {
                case AccessMessage.Call call -> channel.handleCall(call, DownwardCall.class, this::handleCall);
                case AccessMessage.Answer answer -> channel.handleAnswer(answer);
                default ->
                    requireNonNull(feed, "the parent sent rows before the credentials")
                            .onMessage(message);
            }
        }

        @Override
        public void onWritable() {}

        @Override
        public void onClosed() {
            calls = null;
            stateStore.clearProgress();
            channel.close();
            requireNonNull(services).commandHandler().endComparisons();
            if (feed != null) {
                feed.onClosed();
            }
        }

        private CompletableFuture<?> handleCall(DownwardCall call) {
            Services current = requireNonNull(services);
            switch (call) {
                case DownwardCall.Credentials update -> {
                    // Until its first credentials, the parent has not determined the scope that it checks each call
                    // against.
                    calls = channel;
                    access.applyUpdate(update);
                    current.accessRefresher().run();
                    var _ = access.renewCertificates(update, connector.getToken())
                            .exceptionally(failure -> {
                                link.execute(() -> {
                                    throw new IllegalStateException(
                                            "no central relay has signed the edge's certificate: "
                                                    + CallChannel.describeFailure(failure));
                                });
                                return null;
                            });
                    if (feed == null && update.isComplete()) {
                        feed = current.feedFactory().apply(link);
                    }
                }
                case DownwardCall.Progress(SourceProgress progress)
                when feed != null -> {
                    stateStore.setProgress(progress, this);
                    requireNonNull(children)
                            .sendProgress(new SourceProgress(
                                    progress.nowMicros(),
                                    progress.awaitedHorizon(),
                                    progress.controlBatchNumber(),
                                    // A central relay forgets the edges behind a connection that has ended.
                                    progress.writerId() + connectionId));
                    access.flushUses();
                }
                case DownwardCall.Progress _ -> {}
                case DownwardCall.ToChild(long childId, DownwardCall.Command request) -> {
                    return requireNonNull(children).sendCall(childId, request).thenApply(CallChannel.RawResult::new);
                }
                case DownwardCall.Command(EdgeRequest command) -> {
                    return current.commandHandler().handleRequest(command);
                }
            }
            return CompletableFuture.completedFuture("");
        }
    }

    /** Passes the calls of an office's edge to the central relay, which checks them. */
    private final class ChildForwarder implements ChildSession.Handler {
        private final UpwardCall.Child child;

        ChildForwarder(ChildSession session) {
            child = session.getIdentity();
        }

        @Override
        public CompletableFuture<?> handleCall(UpwardCall call) {
            return sendCall(new UpwardCall.FromChild(child, call)).thenApply(CallChannel.RawResult::new);
        }

        @Override
        public void onClosed(boolean isStopped) {
            var _ = sendCall(new UpwardCall.ChildClosed(child, isStopped));
        }
    }
}
