package dev.slicerelay.security;

import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's copy of the credentials. Thread-safe.
 *
 * <p>One thread compares the source's revision with the copy's, every second and on request. Concurrent requests share a
 * comparison, so the load on the source is bounded whatever the rate of connections.
 */
public final class Authenticator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Authenticator.class);
    private static final String OFFER_SECRETS = Sql.getResource(Authenticator.class, "offer-secrets.sql");
    private static final String CONFIRM_TOKENS = Sql.getResource(Authenticator.class, "confirm-tokens.sql");
    private static final String RECORD_TOKEN_USE = Sql.getResource(Authenticator.class, "record-token-use.sql");

    private static final long MIN_REFRESH_INTERVAL_MILLIS = 20;
    private static final long MAX_REFRESH_INTERVAL_MILLIS = 1_000;
    private static final long REQUEST_TIMEOUT_MILLIS = 1_000;
    private static final int NETWORK_TIMEOUT_MILLIS = 5_000;
    private static final Duration MAX_AGE = Duration.ofSeconds(15);

    private final Source source;
    private final Thread thread =
            Thread.ofPlatform().name("authenticator").daemon().unstarted(this::runRefreshLoop);
    private final Semaphore wakeup = new Semaphore(0);
    private final List<Runnable> changeListeners = new CopyOnWriteArrayList<>();

    /** Pending writes by secret hash: the hash of the next secret, and the fingerprint that the office pins. */
    private final Map<String, String> offers = new ConcurrentHashMap<>();

    private final Map<String, String> confirmations = new ConcurrentHashMap<>();

    /** Completed by the next refresh to start. Guarded by this. */
    private @Nullable CompletableFuture<Boolean> request;

    /** The uids of the tokens that have opened a connection since the last refresh. */
    private final Set<String> usedTokens = ConcurrentHashMap.newKeySet();

    private final CredentialSynchronizer synchronizer;
    private volatile Offices offices = new Offices(Position.NONE, Set.of());
    private volatile long refreshedNanos = System.nanoTime();

    /** The ids in the offices table at {@code position}. */
    private record Offices(Position position, Set<String> ids) {}

    private Authenticator(Source source, CredentialSynchronizer synchronizer) {
        this.source = source;
        this.synchronizer = synchronizer;
    }

    /** Merges the source's credentials with those saved in {@code directory}, and starts to follow their changes. */
    public static Authenticator start(Source source, Path directory) throws SQLException {
        try (Connection connection = source.getConnection()) {
            Authenticator authenticator =
                    new Authenticator(source, new CredentialSynchronizer(new CredentialFiles(directory), connection));
            authenticator.thread.start();
            return authenticator;
        }
    }

    public SecuritySettings getSettings() {
        return synchronizer.getView().credentials().settings();
    }

    /** Returns whether another relay may have a token of {@code officeId} that both the source and this relay lack. */
    public boolean isIncomplete(String officeId) {
        CredentialSynchronizer.View view = synchronizer.getView();
        return view.restorePending() && !(view.aheadOfSource() && hasRevokedOffice(officeId));
    }

    /** Returns whether this relay has credentials that the source has lost. */
    public boolean isAheadOfSource() {
        return synchronizer.getView().aheadOfSource();
    }

    /** Returns whether all tokens of {@code officeId} were revoked at some time. */
    public boolean hasRevokedOffice(String officeId) {
        return synchronizer.getView().credentials().revocations().stream()
                .anyMatch(revocation -> officeId.equals(revocation.officeId()));
    }

    /** Reports the ids in the offices table at {@code position}, by which tokens are suspended. Never blocks. */
    public void observeOffices(Position position, Set<String> officeIds) {
        boolean changed = !officeIds.equals(offices.ids());
        offices = new Offices(position, officeIds);
        if (changed) {
            wakeup.release();
        }
    }

    /** Returns whether the copy is so old that it may lack a revocation for more than a few seconds. */
    public boolean isExpired() {
        return System.nanoTime() - refreshedNanos > MAX_AGE.toNanos();
    }

    /** Adds a listener for each change of the copy and each failed refresh. It must not block. */
    public void addChangeListener(Runnable listener) {
        changeListeners.add(listener);
    }

    /**
     * Runs {@code callback} on {@code executor}: with true once the copy has everything committed before this call, or with
     * false if the source does not answer promptly.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The request never completes exceptionally.
    public synchronized void requestRefresh(Executor executor, Consumer<Boolean> callback) {
        if (request == null) {
            request = new CompletableFuture<Boolean>()
                    .completeOnTimeout(false, REQUEST_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            wakeup.release();
        }
        request.thenAccept(fresh -> executor.execute(() -> callback.accept(fresh)));
    }

    /** Returns the access that {@code hello} claims over a connection with the certificate {@code fingerprint}. */
    public OfficeAccess createAccess(Message.Hello hello, String fingerprint) {
        String secret = HexFormat.of().formatHex(hello.secret());
        return new OfficeAccess(this, new Token(hello.officeId(), getSettings().installationId(), secret, fingerprint));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    CredentialSynchronizer.View getView() {
        return synchronizer.getView();
    }

    void queueUse(String uid) {
        usedTokens.add(uid);
    }

    void queueOffer(String secretHash, String nextSecretHash) {
        offers.put(secretHash, nextSecretHash);
        wakeup.release();
    }

    void queueConfirmation(String secretHash, String fingerprint) {
        confirmations.put(secretHash, fingerprint);
        wakeup.release();
    }

    private void runRefreshLoop() {
        try {
            while (true) {
                refreshUntilFailure();
                changeListeners.forEach(Runnable::run);
                Thread.sleep(MAX_REFRESH_INTERVAL_MILLIS);
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped following the credentials");
        }
    }

    private void refreshUntilFailure() throws InterruptedException {
        long previousNanos = refreshedNanos;
        try (Connection connection = source.openConnection()) {
            connection.setNetworkTimeout(Runnable::run, NETWORK_TIMEOUT_MILLIS);
            while (true) {
                wakeup.drainPermits();
                CompletableFuture<Boolean> started = takeRequest();
                refreshCredentials(connection);
                // Restoring a lost token can suspend it.
                if (started != null && synchronizer.writeChanges(connection)) {
                    refreshCredentials(connection);
                }
                if (started != null) {
                    started.complete(true);
                }
                if (writeChanges(connection)) {
                    refreshCredentials(connection);
                }
                Thread.sleep(MIN_REFRESH_INTERVAL_MILLIS);
                boolean _ = wakeup.tryAcquire(MAX_REFRESH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            }
        } catch (SQLException | RuntimeException e) {
            if (refreshedNanos != previousNanos) {
                LOG.warn("Cannot read the credentials, will retry: {}", e.getMessage());
            }
        }
    }

    private synchronized @Nullable CompletableFuture<Boolean> takeRequest() {
        CompletableFuture<Boolean> taken = request;
        request = null;
        return taken;
    }

    private void refreshCredentials(Connection connection) throws SQLException {
        long startNanos = System.nanoTime();
        boolean changed = synchronizer.readChanges(connection);
        refreshedNanos = startNanos;
        if (changed) {
            changeListeners.forEach(Runnable::run);
        }
    }

    /** Returns whether a write has changed the revision. */
    private boolean writeChanges(Connection connection) throws SQLException {
        boolean changed = synchronizer.writeChanges(connection);
        changed |= flushWrites(connection, CONFIRM_TOKENS, confirmations);
        changed |= flushWrites(connection, OFFER_SECRETS, offers);
        Offices observed = offices;
        if (!observed.position().equals(Position.NONE)) {
            changed |= CredentialTables.recordPresence(
                    connection, synchronizer.getStored(), observed.position(), observed.ids());
        }
        List<String> uids = List.copyOf(usedTokens);
        if (!uids.isEmpty()) {
            uids.forEach(usedTokens::remove);
            Sql.executeUpdate(connection, RECORD_TOKEN_USE, (Object) uids.toArray(String[]::new));
        }
        return changed;
    }

    private static boolean flushWrites(Connection connection, String sql, Map<String, String> pending)
            throws SQLException {
        Map<String, String> batch = new LinkedHashMap<>(pending);
        if (!batch.isEmpty()) {
            Sql.executeUpdate(
                    connection,
                    sql,
                    batch.keySet().toArray(String[]::new),
                    batch.values().toArray(String[]::new));
            batch.forEach(pending::remove);
        }
        return !batch.isEmpty();
    }
}
