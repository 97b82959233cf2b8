package dev.slicerelay.admin;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.History;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.horizon.PolicyReader;
import dev.slicerelay.capture.status.PendingDefinition;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.security.TokenSummary;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Waits until offices have applied everything that committed before the call. It connects only to the source. An office id
 * here is a {@link DeviceId#formatKey}, so each device counts as an office.
 */
public final class OfficeWaiter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** While an office of the sample is pending, the pause between readings of all offices is this multiple of one's duration. */
    private static final int IDLE_FACTOR = 4;

    private static final int SAMPLE_SIZE = 100;

    /** An office that has just started, or whose relay has just failed, needs this long to appear as connected. */
    static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(10);

    /** The exception lists that can predate an acknowledgement: the stored one, and one that the office is sending. */
    private static final int MAX_OUTDATED_LIST_COUNT = 2;

    /** An office that has not returned this long after an interruption does not delay later calls. */
    private static final Duration MAX_INTERRUPTION_AGE = Duration.ofMinutes(1);

    private final Source source;

    private final boolean allConnected;
    private final boolean includesOffline;
    private final Set<String> awaitedIds;
    /** The exception lists of each office that were stored since it applied the target. */
    private final Map<String, Set<Integer>> observedListIds = new HashMap<>();

    /** The last report in which each office was current. It is not while it catches up or reconnects, as a busy one often does. */
    private final Map<String, SessionReport> currentReports = new HashMap<>();

    private TokenSummary tokens;
    private Position target = Position.NONE;
    private boolean isTargetFinal;

    /** The snapshot at the start of the wait of a read-only role. */
    private @Nullable String startSnapshot;

    private @Nullable PendingDefinition pendingDefinition;
    private boolean exceptionListsCurrent;
    private boolean rebuildObserved;

    /** The start of the wait or, if later, the last time at which relays were running but none was ready. */
    private long connectionStartNanos = System.nanoTime();

    /**
     * The progress of a wait.
     *
     * @param pending the awaited offices that have not applied {@code horizon}
     * @param skipped the offices that are not awaited because they are not connected
     * @param paused the pending offices that are paused
     * @param pendingDefinition the definition whose activation is awaited
     */
    public record Outcome(
            boolean complete,
            long horizon,
            List<String> applied,
            List<String> pending,
            List<String> skipped,
            List<String> paused,
            @Nullable PendingDefinition pendingDefinition) {
        /** Returns this outcome with the {@link DeviceId#toString} of each device in place of its key. */
        public Outcome formatNames() {
            return new Outcome(
                    complete,
                    horizon,
                    formatNames(applied),
                    formatNames(pending),
                    formatNames(skipped),
                    formatNames(paused),
                    pendingDefinition);
        }

        private static List<String> formatNames(List<String> keys) {
            return keys.stream().map(key -> DeviceId.parseKey(key).toString()).toList();
        }
    }

    private OfficeWaiter(Source source, List<String> officeIds, boolean includesOffline) {
        this.source = source;
        this.includesOffline = includesOffline;
        allConnected = officeIds.isEmpty();
        awaitedIds = new LinkedHashSet<>(officeIds);
        tokens = allConnected
                ? TokenSummary.NONE
                : TokenSummary.forOffices(officeIds.stream()
                        .map(key -> DeviceId.parseKey(key).officeId())
                        .toList());
    }

    /**
     * Waits for {@code officeIds} or, if it is empty, for each office that is running at any time during the wait. An
     * office counts as running while it recovers from a failure, shutdown or rebuild of its relay. Callers expect
     * {@code parked list} to be current afterwards, so the wait includes the offices' exception lists.
     */
    public static Outcome waitForOffices(
            Source source, List<String> officeIds, Duration timeout, Consumer<Outcome> progress)
            throws SQLException, InterruptedException {
        return waitForOffices(source, officeIds, false, timeout, progress);
    }

    /** Waits for every office that has a token which is not suspended, whether it is running or not. */
    public static Outcome waitForAllOffices(Source source, Duration timeout, Consumer<Outcome> progress)
            throws SQLException, InterruptedException {
        return waitForOffices(source, List.of(), true, timeout, progress);
    }

    private static Outcome waitForOffices(
            Source source,
            List<String> officeIds,
            boolean includesOffline,
            Duration timeout,
            Consumer<Outcome> progress)
            throws SQLException, InterruptedException {
        long startNanos = System.nanoTime();
        OfficeWaiter waiter = new OfficeWaiter(source, officeIds, includesOffline);
        while (true) {
            waiter.updateTarget();
            long readStartNanos = System.nanoTime();
            Outcome outcome = waiter.readOutcome();
            long readNanos = System.nanoTime() - readStartNanos;
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            boolean finished;
            if (outcome.complete()) {
                finished = waiter.exceptionListsCurrent;
            } else {
                finished = outcome.pending().isEmpty()
                        ? waiter.hasConnectionTimedOut()
                        : outcome.pending().equals(outcome.paused());
            }
            if (finished || elapsed.compareTo(timeout) >= 0) {
                return outcome;
            }
            progress.accept(outcome);
            waiter.awaitSample(
                    outcome.pending(),
                    Duration.ofNanos(Math.min(
                            IDLE_FACTOR * readNanos, timeout.minus(elapsed).toNanos())));
        }
    }

    /** Waits until a connected office's stored exception list is at least as new as the call. Returns whether it is. */
    public static boolean waitForExceptionList(Source source, String officeId, Duration timeout)
            throws SQLException, InterruptedException {
        long startNanos = System.nanoTime();
        OfficeWaiter waiter = new OfficeWaiter(source, List.of(officeId), false);
        while (System.nanoTime() - startNanos < timeout.toNanos()) {
            List<PublishedState.OfficeRow> offices;
            try (Connection connection = source.getConnection()) {
                offices = PublishedState.readSessions(connection, Set.of(officeId));
            }
            if (offices.isEmpty()
                    || !offices.getFirst().connected()
                    || offices.getFirst().report().listedCount() == ExceptionQueue.StoredList.NONE.entryCount()) {
                return false;
            } else if (waiter.isExceptionListCurrent(offices.getFirst())) {
                return true;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return false;
    }

    /** Pauses until some of {@code pendingIds} have all applied the target, which is far cheaper to poll than a large fleet. */
    private void awaitSample(List<String> pendingIds, Duration maxPause) throws SQLException, InterruptedException {
        long startNanos = System.nanoTime();
        Set<String> sample = Set.copyOf(pendingIds.stream().limit(SAMPLE_SIZE).toList());
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            if (System.nanoTime() - startNanos >= maxPause.toNanos()) {
                return;
            }
            updateTarget();
            try (Connection connection = source.getConnection()) {
                long appliedCount = PublishedState.readSessions(connection, sample).stream()
                        .filter(office -> office.report().current().horizon() >= target.horizon())
                        .count();
                if (isTargetFinal && appliedCount == sample.size()) {
                    return;
                }
            }
        }
    }

    private boolean hasConnectionTimedOut() {
        return System.nanoTime() - connectionStartNanos > CONNECTION_TIMEOUT.toNanos();
    }

    private boolean isReconnecting(PublishedState.OfficeRow office) {
        boolean inHandover = office.relay() != null && office.ageMillis() < OfficeStatus.HANDOVER_TIMEOUT_MILLIS;
        boolean interrupted =
                office.interrupted() && (rebuildObserved || office.ageMillis() < MAX_INTERRUPTION_AGE.toMillis());
        return (inHandover || interrupted) && !hasConnectionTimedOut();
    }

    /** Sets the target, and moves it past the activation of a definition that is pending at it. */
    private void updateTarget() throws SQLException {
        if (isTargetFinal || (target.equals(Position.NONE) && !trySetTarget())) {
            return;
        }
        long stateHorizon;
        try (Connection connection = source.getConnection()) {
            pendingDefinition = PendingDefinition.findLatest(connection).orElse(null);
            stateHorizon = Horizons.readLastCatalogChange(connection);
        }
        isTargetFinal = pendingDefinition == null && (stateHorizon <= target.horizon() || trySetTarget());
    }

    /** A read-only role waits for a relay's horizon, because an open transaction that appended one would stop all deliveries. */
    private boolean trySetTarget() throws SQLException {
        Optional<Position> horizon =
                source.isRestricted() ? findCoveringHorizon() : Optional.of(Horizons.appendHorizon(source));
        if (horizon.isPresent()) {
            target = horizon.get();
            announceTarget();
        }
        return horizon.isPresent();
    }

    private Optional<Position> findCoveringHorizon() throws SQLException {
        try (Connection connection = source.getConnection()) {
            if (startSnapshot == null) {
                startSnapshot =
                        Sql.queryOneRow(connection, "SELECT pg_current_snapshot()::text", row -> row.getString(1));
            }
            return Sql.queryFirstRow(
                    connection,
                    Sql.getResource(OfficeWaiter.class, "find-covering-horizon.sql"),
                    row -> new Position(row.getLong(1), row.getLong(2), row.getLong(3)),
                    startSnapshot);
        }
    }

    private void announceTarget() throws SQLException {
        try (Connection connection = source.getConnection()) {
            var _ = Sql.queryLong(
                    connection, Sql.getResource(OfficeWaiter.class, "announce-horizon.sql"), target.horizon());
        }
    }

    private Outcome readOutcome() throws SQLException {
        List<PublishedState.OfficeRow> offices;
        List<PublishedState.RelayRow> relays;
        DeliveryPolicy policy;
        try (Connection connection = source.getConnection()) {
            tokens = tokens.refresh(connection);
            offices = allConnected
                    ? PublishedState.readOffices(connection, tokens)
                    : PublishedState.readOffices(connection, tokens, awaitedIds);
            relays = PublishedState.readRelays(connection);
            policy = PolicyReader.readPolicy(connection);
        }
        observeRelays(relays);
        History history = Installation.readHistory(source);
        List<String> reconnecting = new ArrayList<>();
        Set<String> applied = new LinkedHashSet<>();
        List<String> skipped = new ArrayList<>();
        exceptionListsCurrent = true;
        if (includesOffline) {
            // An office that is closed during the wait no longer counts.
            awaitedIds.clear();
        }
        for (PublishedState.OfficeRow office : offices) {
            if (includesOffline ? office.hasToken() && !office.suspended() : allConnected && office.isRunning()) {
                awaitedIds.add(office.id());
            }
            Position current = trackCurrentPosition(office);
            if (!awaitedIds.contains(office.id())) {
                if (allConnected && office.hasToken()) {
                    (!includesOffline && isReconnecting(office) ? reconnecting : skipped).add(office.id());
                }
            } else if (isTargetFinal
                    && !office.duplicated()
                    && !office.suspended()
                    && !policy.getPause(office.id()).paused()
                    && current.horizon() >= target.horizon()
                    && history.containsPosition(current)) {
                applied.add(office.id());
                exceptionListsCurrent &= !office.connected() || isExceptionListCurrent(office);
            }
        }
        List<String> pending = Stream.concat(
                        awaitedIds.stream().filter(id -> !applied.contains(id)), reconnecting.stream())
                .toList();
        return new Outcome(
                pending.isEmpty() && !applied.isEmpty(),
                target.horizon(),
                List.copyOf(applied),
                pending,
                skipped,
                pending.stream().filter(id -> policy.getPause(id).paused()).toList(),
                pendingDefinition);
    }

    private void observeRelays(List<PublishedState.RelayRow> relays) {
        if (relays.stream().anyMatch(PublishedState.RelayRow::up)
                && relays.stream()
                        .noneMatch(relay -> relay.up()
                                && relay.report().edge() == null
                                && relay.report().state().ready())) {
            connectionStartNanos = System.nanoTime();
            rebuildObserved = true;
        }
        rebuildObserved |= PublishedState.hasRecentRecovery(relays);
    }

    /** Returns the last position at which the office was current, unless it has since had an older database or a reconciliation. */
    private Position trackCurrentPosition(PublishedState.OfficeRow office) {
        SessionReport report = office.report();
        SessionReport earlier = currentReports.getOrDefault(office.id(), report);
        boolean staysCurrent = report.current().equals(Position.NONE)
                && report.phase() != SessionStatus.Phase.RECONCILING
                && report.applied().horizon() >= earlier.applied().horizon();
        SessionReport latest = staysCurrent ? earlier : report;
        currentReports.put(office.id(), latest);
        return latest.current();
    }

    /** The counts need never agree while refusals continue, but a list that began after the target includes it. */
    private boolean isExceptionListCurrent(PublishedState.OfficeRow office) {
        SessionReport report = office.report();
        Set<Integer> listIds = observedListIds.computeIfAbsent(office.id(), _ -> new HashSet<>());
        listIds.add(report.listId());
        return report.listedCount() == report.countExceptions() || listIds.size() > MAX_OUTDATED_LIST_COUNT;
    }
}
