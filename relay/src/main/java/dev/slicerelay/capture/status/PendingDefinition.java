package dev.slicerelay.capture.status;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.horizon.RestoreGuard;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A change of the rules or the foreign keys that is not active yet.
 *
 * @param relays those that are preparing it now
 * @param awaitedTables those that it takes from the offices, and for which it awaits a {@code Declaration.MIGRATION}
 */
public record PendingDefinition(long ageMillis, List<RelayProgress> relays, List<String> awaitedTables) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    /** A relay that is current reports on a new definition within this time. */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

    public record RelayProgress(String address, boolean prepared, String progress) {}

    /** Returns the definition that is pending at the latest horizon. */
    public static Optional<PendingDefinition> findLatest(Connection connection) throws SQLException {
        List<PendingDefinition> rows = Sql.queryRows(
                connection,
                Sql.getResource(PendingDefinition.class, "read-preparations.sql"),
                row -> new PendingDefinition(
                        row.getLong(1),
                        row.getString(2) == null
                                ? List.of()
                                : List.of(new RelayProgress(row.getString(2), row.getBoolean(3), row.getString(4))),
                        List.of((String[]) row.getArray(5).getArray())));
        return rows.stream()
                .findFirst()
                .map(first -> new PendingDefinition(
                        first.ageMillis,
                        rows.stream().flatMap(row -> row.relays.stream()).toList(),
                        first.awaitedTables));
    }

    /** Returns the policy that relays follow, which lacks a resume while a definition is pending. */
    public static DeliveryPolicy readLatestHorizonPolicy(Connection connection) throws SQLException {
        return CatalogState.findLatestState(connection)
                .map(CatalogState::policy)
                .orElse(DeliveryPolicy.UNRESTRICTED);
    }

    /** Polls until no definition is pending, or returns the first result that fails {@code keepsWaiting} or that no relay prepares. */
    public static Optional<PendingDefinition> awaitActivation(Source source, Predicate<PendingDefinition> keepsWaiting)
            throws SQLException, InterruptedException {
        while (true) {
            Optional<PendingDefinition> pending;
            try (Connection connection = source.getConnection()) {
                pending = findLatest(connection);
            }
            if (pending.filter(keepsWaiting)
                    .filter(latest -> !latest.relays.isEmpty() || latest.ageMillis < REPORT_TIMEOUT.toMillis())
                    .isEmpty()) {
                return pending;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns one line for an operator. */
    public String formatProgress() {
        if (!awaitedTables.isEmpty()) {
            return "A change of the schema is pending: " + RestoreGuard.describeWait(awaitedTables) + ".";
        }
        return "A change of the rules or the schema is pending. "
                + (relays.isEmpty()
                        ? "No relay is preparing it yet."
                        : relays.stream()
                                .map(relay -> "Relay " + relay.address() + ": " + relay.progress() + ".")
                                .collect(Collectors.joining(" ")));
    }

    /** Replaces the progress texts, whose error messages can quote row values. */
    public PendingDefinition redactMessages(String replacement) {
        return new PendingDefinition(
                ageMillis,
                relays.stream()
                        .map(relay -> new RelayProgress(relay.address(), relay.prepared(), replacement))
                        .toList(),
                awaitedTables);
    }
}
