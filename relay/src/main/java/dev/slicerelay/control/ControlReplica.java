package dev.slicerelay.control;

import dev.slicerelay.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's copy of the control log. Thread-safe.
 *
 * <p>One thread reads the changes of the {@link ControlPlane} every second and on request, saves them, and returns the entries that it has
 * lost. Concurrent requests share a read, so the load on the source is bounded whatever the rate of connections.
 */
public final class ControlReplica implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControlReplica.class);
    private static final long MIN_REFRESH_INTERVAL_MILLIS = 20;
    private static final long MAX_REFRESH_INTERVAL_MILLIS = 1_000;
    private static final long REQUEST_TIMEOUT_MILLIS = 1_000;
    private static final int MAX_REQUEST_ATTEMPTS = 10;
    private static final Duration MAX_AGE = Duration.ofSeconds(15);

    private final ControlPlane plane;
    private final Path directory;
    private final LongFunction<List<ControlEntry>> importer;
    private final Thread thread = Thread.ofPlatform().name("control").daemon().unstarted(this::runRefreshLoop);
    private final Semaphore wakeup = new Semaphore(0);
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private final Queue<Supplier<List<ControlEntry>>> queuedWrites = new ConcurrentLinkedQueue<>();
    private final Set<String> usedKeys = ConcurrentHashMap.newKeySet();

    /** Completed by the next refresh to start. Guarded by this. */
    private @Nullable CompletableFuture<Boolean> request;

    private volatile Offices offices = new Offices(Position.NONE, Set.of());
    private volatile long refreshedNanos = System.nanoTime();
    private volatile boolean provesRevocations;
    private volatile long savedPauseVersion;
    private volatile long sourceMicros;
    private volatile long batchNumber;

    // Owned by the refreshing thread.
    private ControlPlane.Cursor cursor = ControlPlane.Cursor.NONE;
    private @Nullable Copy copy;
    private List<ControlEntry> returnedEntries = List.of();
    private long pauseVersion;
    private boolean hasSaveFailed;

    /** Keeps an index of some kinds of entries. Its methods are called on one thread at a time, and must not block. */
    public interface Listener {
        /** Applies one atomic change: first {@code removed}, which includes every superseded entry, and then {@code added}. */
        void applyChanges(long installationId, Collection<ControlEntry> removed, Collection<ControlEntry> added);

        /** Follows a read of the whole log, with the entries that it has superseded. The relay may have missed others, or a restore. */
        default void onCompleteRead(Collection<ControlEntry> superseded) {}

        /** Follows each refresh that has failed. */
        default void onFailure() {}
    }

    private record Copy(long installationId, ControlState state, ControlFiles files) {}

    private record Offices(Position position, Set<String> ids) {}

    /** {@code importer} returns the entries of an installation that earlier releases have saved. */
    public ControlReplica(ControlPlane plane, Path directory, LongFunction<List<ControlEntry>> importer) {
        this.plane = plane;
        this.directory = directory;
        this.importer = importer;
    }

    /** Must precede {@link #start}. */
    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    /** Refreshes the copy and then starts to follow the changes. Returns whether the copy has been saved. */
    public boolean start() throws SQLException {
        refreshCopy();
        boolean isSaved = !hasSaveFailed;
        thread.start();
        return isSaved;
    }

    /** Returns whether the copy is so old that it may lack a revocation for more than a few seconds. */
    public boolean isExpired() {
        return System.nanoTime() - refreshedNanos > MAX_AGE.toNanos();
    }

    /** See {@link ControlPlane.Changes}. */
    public boolean provesRevocations() {
        return provesRevocations;
    }

    /** Returns the source's clock at a time when the listeners' entries were current. */
    public long getSourceMicros() {
        return sourceMicros;
    }

    /** Returns the latest batch of the source's log that listeners have received. */
    public long getBatchNumber() {
        return batchNumber;
    }

    /** Returns the version of the latest pause or resume that is on disk. */
    public long getSavedPauseVersion() {
        return savedPauseVersion;
    }

    /** The result is true once listeners have every entry committed before this call, or false if the source does not answer promptly. */
    public synchronized CompletableFuture<Boolean> requestRefresh() {
        if (request == null) {
            request = new CompletableFuture<Boolean>()
                    .completeOnTimeout(false, REQUEST_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            wakeup.release();
        }
        return request;
    }

    /** As {@link #requestRefresh}, but waits for up to ten seconds. */
    public boolean awaitRefresh() {
        for (int attempt = 0; attempt < MAX_REQUEST_ATTEMPTS && thread.isAlive(); attempt++) {
            CompletableFuture<Boolean> result = requestRefresh();
            if (result.join()) {
                return true;
            }
            clearExpiredRequest();
        }
        return false;
    }

    /** Appends the result of {@code write}, which is called after a refresh, and again if the append fails. */
    public void queueWrite(Supplier<List<ControlEntry>> write) {
        queuedWrites.add(write);
        wakeup.release();
    }

    /** See {@link ControlPlane#recordUses}. */
    public void queueUse(String key) {
        usedKeys.add(key);
    }

    /** See {@link ControlPlane#recordOffices}. Never blocks. */
    public void observeOffices(Position position, Set<String> officeIds) {
        boolean isChanged = !provesRevocations && !officeIds.equals(offices.ids());
        offices = new Offices(position, officeIds);
        if (isChanged) {
            wakeup.release();
        }
    }

    /** Returns once no file is written any more, or after a second. */
    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join(REQUEST_TIMEOUT_MILLIS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void runRefreshLoop() {
        try (plane) {
            boolean hasFailed = false;
            while (true) {
                Thread.sleep(hasFailed ? MAX_REFRESH_INTERVAL_MILLIS : MIN_REFRESH_INTERVAL_MILLIS);
                boolean _ = hasFailed || wakeup.tryAcquire(MAX_REFRESH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                wakeup.drainPermits();
                hasFailed = !runStep(hasFailed);
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped following the control log");
        }
    }

    private boolean runStep(boolean followsFailure) {
        try {
            CompletableFuture<Boolean> started = takeRequest();
            refreshCopy();
            if (started != null) {
                started.complete(true);
            }
            flushWrites();
            return true;
        } catch (SQLException | RuntimeException e) {
            if (!followsFailure && !Thread.currentThread().isInterrupted()) {
                LOG.warn("Cannot read the credentials, will retry: {}", e.getMessage());
            }
            listeners.forEach(Listener::onFailure);
            return false;
        }
    }

    private synchronized @Nullable CompletableFuture<Boolean> takeRequest() {
        CompletableFuture<Boolean> taken = request;
        request = null;
        return taken;
    }

    private synchronized void clearExpiredRequest() {
        if (request != null && request.isDone()) {
            request = null;
        }
    }

    /** Reads the changes, and returns the lost entries. Those that the source's format cannot store are offered once. */
    private void refreshCopy() throws SQLException {
        List<ControlEntry> lostEntries = readChanges().state().listLostEntries();
        if (!lostEntries.isEmpty() && !lostEntries.equals(returnedEntries)) {
            plane.appendEntries(lostEntries);
            LOG.info("Returned {} entries of the control log that the source had lost", lostEntries.size());
            lostEntries = readChanges().state().listLostEntries();
        }
        returnedEntries = lostEntries;
    }

    private Copy readChanges() throws SQLException {
        long startNanos = System.nanoTime();
        ControlPlane.Changes changes = plane.readChanges(cursor);
        Copy previous = copy;
        boolean isSameInstallation = previous != null && previous.installationId() == changes.installationId();
        if (!isSameInstallation && !changes.isComplete()) {
            changes = plane.readChanges(ControlPlane.Cursor.NONE);
        }
        Copy current = previous != null && isSameInstallation ? previous : loadCopy(changes.installationId());
        sourceMicros = changes.sourceMicros();
        List<ControlState.Change> merged = current.state().mergeEntries(changes.entries(), changes.isComplete());
        if (!isSameInstallation) {
            pauseVersion = 0;
            notifyListeners(
                    current,
                    previous == null ? List.of() : previous.state().getEntries(),
                    current.state().getEntries());
        } else if (!merged.isEmpty()) {
            notifyListeners(
                    current,
                    listEntries(merged, ControlState.Change::previous),
                    listEntries(merged, ControlState.Change::current));
        }
        if (changes.isComplete()) {
            List<ControlEntry> superseded = listEntries(merged, ControlState.Change::previous);
            listeners.forEach(listener -> listener.onCompleteRead(superseded));
        }
        if (provesRevocations != changes.provesRevocations()) {
            returnedEntries = List.of();
        }
        copy = current;
        cursor = changes.cursor();
        batchNumber = cursor.batchNumber();
        provesRevocations = changes.provesRevocations();
        refreshedNanos = startNanos;
        saveChanges(current, merged);
        return current;
    }

    private Copy loadCopy(long installationId) {
        ControlFiles files = new ControlFiles(directory, installationId);
        List<ControlEntry> imported = importer.apply(installationId);
        List<ControlEntry> saved = new ArrayList<>(imported);
        saved.addAll(files.readEntries());
        if (!imported.isEmpty()) {
            files.requireRewrite();
        }
        return new Copy(installationId, new ControlState(saved), files);
    }

    private void notifyListeners(Copy current, Collection<ControlEntry> removed, Collection<ControlEntry> added) {
        listeners.forEach(listener -> listener.applyChanges(current.installationId(), removed, added));
        added.stream()
                .filter(entry -> entry.hasKind(ControlEntry.PAUSE))
                .forEach(entry -> pauseVersion = Math.max(pauseVersion, entry.version()));
    }

    private static List<ControlEntry> listEntries(
            List<ControlState.Change> changes, Function<ControlState.Change, @Nullable ControlEntry> side) {
        return changes.stream().map(side).filter(Objects::nonNull).toList();
    }

    private void saveChanges(Copy current, List<ControlState.Change> changes) {
        try {
            if (!changes.isEmpty() || current.files().needsRewrite()) {
                current.files().saveChanges(changes, current.state().getEntries());
            }
            savedPauseVersion = pauseVersion;
            hasSaveFailed = false;
        } catch (IOException e) {
            // The shutdown of the relay interrupts a write.
            if (!hasSaveFailed && !Thread.currentThread().isInterrupted()) {
                LOG.warn("Cannot save the credentials and pauses, will retry: {}", e.toString());
            }
            hasSaveFailed = true;
        }
    }

    private void flushWrites() throws SQLException {
        List<Supplier<List<ControlEntry>>> writes = List.copyOf(queuedWrites);
        Map<String, ControlEntry> entries = writes.stream()
                .flatMap(write -> write.get().stream())
                .collect(Collectors.toMap(
                        ControlEntry::key,
                        Function.identity(),
                        (earlier, later) -> later.version() >= earlier.version() ? later : earlier));
        plane.appendEntries(List.copyOf(entries.values()));
        writes.forEach(_ -> queuedWrites.remove());
        Offices observed = offices;
        if (!observed.position().equals(Position.NONE)) {
            plane.recordOffices(observed.position(), observed.ids());
        }
        List<String> keys = List.copyOf(usedKeys);
        if (!keys.isEmpty()) {
            keys.forEach(usedKeys::remove);
            plane.recordUses(keys);
        }
        if (!entries.isEmpty()) {
            refreshCopy();
        }
    }
}
