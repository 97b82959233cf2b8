package dev.slicerelay.admin;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.horizon.PolicyReader;
import dev.slicerelay.capture.status.PendingDefinition;
import dev.slicerelay.capture.status.SourceStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.security.CredentialWarnings;
import dev.slicerelay.security.TokenSummary;
import dev.slicerelay.source.Source;
import dev.slicerelay.writes.RejectedWrites;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state of a whole installation, read from the source alone.
 *
 * @param problems what stops deliveries, each with its fix
 * @param warnings what else needs an operator
 * @param offices every device of an office that has a token or has connected, worst first
 */
public record FleetStatus(
        FleetSummary summary,
        Capture source,
        @Nullable PendingDefinition pendingDefinition,
        List<String> problems,
        List<Warning> warnings,
        List<RelayStatus> relays,
        List<EdgeStatus> edges,
        List<OfficeStatus> offices) {
    private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(200);
    private static final String PAUSED_PREFIX = "Delivery is paused: ";

    /** The components are those of {@link SourceStatus}. */
    public record Capture(
            long horizon,
            long journalBytes,
            long journalAgeMillis,
            boolean pendingChanges,
            boolean blocked,
            @Nullable OldestTransaction oldestTransaction) {}

    /** The oldest open writing transaction. A prepared one has the {@code pid} 0. */
    public record OldestTransaction(int pid, long ageMillis) {}

    public static FleetStatus read(Source source) throws SQLException {
        return read(source, new AtomicReference<>(TokenSummary.NONE));
    }

    /** As {@link #read(Source)}, for a caller that repeats it. {@code tokenCache} spares it the tokens while they are unchanged. */
    public static FleetStatus read(Source source, AtomicReference<TokenSummary> tokenCache) throws SQLException {
        return read(source, tokenCache, true);
    }

    /** As {@link #read(Source)}, at a cost that does not follow the fleet's size. It has only the devices of {@code officeIds} that have a token, in its totals too. */
    public static FleetStatus readOffices(Source source, Set<String> officeIds) throws SQLException {
        return read(source, new AtomicReference<>(TokenSummary.forOffices(officeIds)), false);
    }

    private static FleetStatus read(Source source, AtomicReference<TokenSummary> tokenCache, boolean readsAll)
            throws SQLException {
        SourceStatus status = SourceStatus.read(source);
        List<PublishedState.RelayRow> relayRows;
        List<PublishedState.OfficeRow> officeRows;
        List<Warning> warnings;
        DeliveryPolicy policy;
        DeliveryPolicy effectivePolicy;
        PendingDefinition pendingDefinition;
        Map<String, Long> officeCounts;
        List<EdgeStatus> edges;
        Map<DeviceId, Long> rejectedCounts;
        try (Connection connection = source.getConnection()) {
            relayRows = PublishedState.readRelays(connection);
            TokenSummary tokens = refreshTokens(connection, tokenCache);
            officeRows = readsAll
                    ? PublishedState.readOffices(connection, tokens)
                    : PublishedState.readOffices(connection, tokens, tokens.getKeys());
            officeCounts = officeRows.stream()
                    .filter(PublishedState.OfficeRow::connected)
                    .collect(Collectors.groupingBy(office -> requireNonNull(office.relay()), Collectors.counting()));
            edges = EdgeStatus.readEdges(connection, relayRows, officeCounts);
            policy = PolicyReader.readPolicy(connection);
            pendingDefinition = PendingDefinition.findLatest(connection).orElse(null);
            effectivePolicy =
                    pendingDefinition == null ? policy : PendingDefinition.readLatestHorizonPolicy(connection);
            rejectedCounts = RejectedWrites.countByDevice(connection);
            warnings = new ArrayList<>(CredentialWarnings.listWarnings(tokens));
            warnings.addAll(SourceWarnings.readWarnings(connection));
        }
        RejectedWrites.createWarning(rejectedCounts).ifPresent(warnings::add);
        warnings.addAll(NodeWarnings.listWarnings(relayRows, officeRows));
        Set<String> connectedNames = officeRows.stream()
                .filter(PublishedState.OfficeRow::connected)
                .map(row -> DeviceId.parseKey(row.id()).toString())
                .collect(Collectors.toSet());
        edges.stream().flatMap(edge -> edge.listWarnings(connectedNames)).forEach(warnings::add);
        List<RelayStatus> relays = relayRows.stream()
                .filter(relay -> relay.report().edge() == null)
                .map(relay -> RelayStatus.of(relay, officeCounts.getOrDefault(relay.address(), 0L)))
                .toList();
        Map<String, String> refusals = new HashMap<>();
        edges.forEach(edge -> edge.refusedOffices().forEach(name -> refusals.put(name, edge.describeRefusal(name))));
        List<OfficeStatus> offices = officeRows.stream()
                .map(row -> OfficeStatus.of(row, status, policy.getPause(row.id()), refusals, rejectedCounts))
                .sorted(OfficeStatus.WORST_FIRST)
                .toList();
        long deferredResumeCount = countDeferredResumes(officeRows, policy, effectivePolicy);
        return new FleetStatus(
                FleetSummary.of(relays, offices),
                describeCapture(status),
                pendingDefinition,
                listProblems(status, relays, offices, deferredResumeCount),
                warnings,
                relays,
                edges,
                offices);
    }

    private static long countDeferredResumes(
            List<PublishedState.OfficeRow> officeRows, DeliveryPolicy policy, DeliveryPolicy effectivePolicy) {
        return officeRows.stream()
                .filter(row -> row.hasToken()
                        && effectivePolicy.getPause(row.id()).paused()
                        && !policy.getPause(row.id()).paused())
                .count();
    }

    private static Capture describeCapture(SourceStatus status) {
        SourceStatus.OpenTransaction oldest = status.oldestTransaction();
        return new Capture(
                status.latestHorizon().horizon(),
                status.journalBytes(),
                status.journalAge().toMillis(),
                status.pendingChanges(),
                status.blockedReason() != null,
                oldest == null
                        ? null
                        : new OldestTransaction(oldest.pid(), oldest.age().toMillis()));
    }

    /** As {@link #read}, but first lets the offices that have just disconnected finish moving to another relay, or return after an outage. */
    public static FleetStatus readAfterHandovers(Source source) throws SQLException, InterruptedException {
        AtomicReference<TokenSummary> tokenCache = new AtomicReference<>(TokenSummary.NONE);
        awaitInterruptedOffices(source, tokenCache);
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(OfficeStatus.HANDOVER_TIMEOUT_MILLIS);
        FleetStatus fleet = read(source, tokenCache);
        while (fleet.offices().stream().anyMatch(OfficeStatus::mayBeInHandover)
                && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(HANDOVER_POLL_INTERVAL);
            fleet = read(source, tokenCache);
        }
        return fleet;
    }

    private static void awaitInterruptedOffices(Source source, AtomicReference<TokenSummary> tokenCache)
            throws SQLException, InterruptedException {
        Installation.requireInstalled(source);
        long startNanos = System.nanoTime();
        try (Connection connection = source.getConnection()) {
            while (System.nanoTime() - startNanos < OfficeWaiter.CONNECTION_TIMEOUT.toNanos()
                    && PublishedState.hasRecentRecovery(PublishedState.readRelays(connection))
                    && PublishedState.readOffices(connection, refreshTokens(connection, tokenCache)).stream()
                            .anyMatch(office -> office.hasToken() && office.interrupted() && !office.isRunning())) {
                Thread.sleep(HANDOVER_POLL_INTERVAL);
            }
        }
    }

    private static TokenSummary refreshTokens(Connection connection, AtomicReference<TokenSummary> tokenCache)
            throws SQLException {
        TokenSummary tokens = requireNonNull(tokenCache.get()).refresh(connection);
        tokenCache.set(tokens);
        return tokens;
    }

    public List<Warning> listWarnings(Warning.Kind kind) {
        return warnings.stream().filter(warning -> warning.kind() == kind).toList();
    }

    /** {@code key} is a {@link DeviceId#formatKey}. */
    public Optional<OfficeStatus> findOffice(String key) {
        return offices.stream().filter(office -> office.formatKey().equals(key)).findFirst();
    }

    /** Returns the edge of the current or last session of {@code office}. */
    public Optional<EdgeStatus> findEdge(OfficeStatus office) {
        return edges.stream().filter(edge -> edge.name().equals(office.edge())).findAny();
    }

    /** Returns {@link Position#NONE} for an office that has never connected. */
    public Position getPosition(String key) {
        return findOffice(key).map(OfficeStatus::position).orElse(Position.NONE);
    }

    /** Omits the offices that fail {@code condition}. The summary still describes all. */
    public FleetStatus filterOffices(Predicate<OfficeStatus> condition) {
        return new FleetStatus(
                summary,
                source,
                pendingDefinition,
                problems,
                warnings,
                relays,
                edges,
                offices.stream().filter(condition).toList());
    }

    /** Replaces the error messages, which can quote row values, by {@code replacement}. */
    public FleetStatus redactMessages(String replacement) {
        return new FleetStatus(
                summary,
                source,
                pendingDefinition == null ? null : pendingDefinition.redactMessages(replacement),
                problems.stream()
                        .map(problem -> problem.startsWith(PAUSED_PREFIX) ? PAUSED_PREFIX + replacement : problem)
                        .toList(),
                warnings.stream()
                        .map(warning -> new Warning(warning.kind(), replacement))
                        .toList(),
                relays.stream()
                        .map(relay -> relay.detail().isEmpty() ? relay : relay.withDetail(replacement))
                        .toList(),
                edges.stream()
                        .map(edge -> edge.detail().isEmpty() ? edge : edge.withDetail(replacement))
                        .toList(),
                offices.stream()
                        .map(office -> office.redactMessages(replacement))
                        .toList());
    }

    private static List<String> listProblems(
            SourceStatus status, List<RelayStatus> relays, List<OfficeStatus> offices, long deferredResumeCount) {
        List<String> problems = new ArrayList<>();
        if (status.blockedReason() != null) {
            problems.add(PAUSED_PREFIX + status.blockedReason());
        }
        if (relays.stream().noneMatch(relay -> relay.state() == RelayStatus.State.READY)) {
            problems.add(
                    relays.stream().anyMatch(relay -> relay.state() == RelayStatus.State.NOT_READY)
                            ? "No relay is ready, so offices receive nothing. Each relay's detail gives the cause."
                            : "No relay is running, so offices receive nothing and the journal grows. Start one with: slicerelay relay");
        }
        long foreignCount = offices.stream()
                .filter(office -> office.state() == OfficeStatus.State.FOREIGN_HISTORY)
                .count();
        if (foreignCount > 0) {
            problems.add(
                    "The source was restored and lacks changes that " + foreignCount
                            + " of the offices have applied. To make them equal to the source, run: slicerelay accept-history --source URL");
        }
        if (deferredResumeCount > 0) {
            problems.add("Deliveries to " + deferredResumeCount
                    + " of the resumed offices continue once the pending change of the rules or the schema is active.");
        }
        return problems;
    }
}
