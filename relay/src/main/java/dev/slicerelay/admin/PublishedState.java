package dev.slicerelay.admin;

import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.security.TokenSummary;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads what relays have published. Of the rows for one office, an open session wins, and then the latest session. */
final class PublishedState {
    static final String READ_RELAYS = loadQuery("read-relays.sql");
    static final String READ_SESSIONS = loadQuery("read-sessions.sql");
    static final String READ_SOME_SESSIONS = READ_SESSIONS + " WHERE office_id = ANY (?::text[])";

    private static final int MIN_PARALLEL_ROW_COUNT = 5_000;

    /** Numbers sort by value. */
    static final Comparator<String> KEY_ORDER =
            Comparator.comparingInt(DeviceId::getOfficeIdLength).thenComparing(Comparator.naturalOrder());

    private PublishedState() {}

    record RelayRow(String address, RelayReport report, boolean up, boolean stopped) {}

    /**
     * A device of an office that has a token or has connected. Its {@code id} is a {@link dev.slicerelay.protocol.DeviceId#formatKey}.
     *
     * @param suspended whether all of its tokens are suspended or paused
     * @param duplicated whether several processes use the office's id
     * @param connectedMicros orders the office's sessions
     * @param ageMillis the time since a relay last had a session with the office
     * @param lagAgeMillis the time since the lag in {@code report} was last true
     */
    record OfficeRow(
            String id,
            @Nullable String relay,
            SessionReport report,
            boolean connected,
            boolean interrupted,
            boolean hasToken,
            boolean suspended,
            boolean duplicated,
            long connectedMicros,
            long ageMillis,
            long lagAgeMillis) {
        /** An office that fails or is refused connects again within 30 seconds. */
        static final long RETRY_TIMEOUT_MILLIS = 40_000;

        /** Returns whether the office is connected, or between two attempts that fail or are refused. */
        boolean isRunning() {
            boolean retrying = !report.error().isEmpty() || report.phase() == SessionStatus.Phase.FOREIGN_HISTORY;
            return connected || (hasToken && (duplicated || (retrying && ageMillis < RETRY_TIMEOUT_MILLIS)));
        }

        /** Returns the present lag, if the office has applied nothing since the report. */
        long extrapolateLagMillis() {
            return Math.max(0, report.lagMillis() + lagAgeMillis);
        }
    }

    /** Returns the query in the resource {@code name}, which may use the relations {@code relay} and {@code office}. */
    static String loadQuery(String name) {
        return Sql.getResource(PublishedState.class, "current-state.sql") + Sql.getResource(PublishedState.class, name);
    }

    /** Returns whether the offices that an outage of relays has interrupted may be about to return, however long it was. */
    static boolean hasRecentRecovery(List<RelayRow> relays) {
        return relays.stream().anyMatch(relay -> relay.up() && relay.report().recentlyReady());
    }

    static List<RelayRow> readRelays(Connection connection) throws SQLException {
        return Sql.queryRows(
                connection,
                READ_RELAYS,
                row -> new RelayRow(
                        row.getString("relay"),
                        Json.parseValue(row.getString("report"), RelayReport.class),
                        row.getBoolean("up"),
                        row.getBoolean("stopped")));
    }

    /** Returns each device that has a session or one of {@code tokens}. */
    static List<OfficeRow> readOffices(Connection connection, TokenSummary tokens) throws SQLException {
        return addTokens(querySessions(connection, READ_SESSIONS), tokens, tokens.getKeys());
    }

    /** As {@link #readOffices(Connection, TokenSummary)}, for the devices with {@code keys}. */
    static List<OfficeRow> readOffices(Connection connection, TokenSummary tokens, Set<String> keys)
            throws SQLException {
        return addTokens(
                readSessions(connection, keys),
                tokens,
                keys.stream().filter(tokens.getKeys()::contains).toList());
    }

    /** Returns the latest session of each of {@code keys} that has had one. It reads no token, so the rows claim to have none. */
    static List<OfficeRow> readSessions(Connection connection, Set<String> keys) throws SQLException {
        return keys.isEmpty()
                ? List.of()
                : querySessions(connection, READ_SOME_SESSIONS, (Object) keys.toArray(String[]::new));
    }

    private static List<OfficeRow> addTokens(
            List<OfficeRow> sessions, TokenSummary tokens, Collection<String> keysWithToken) {
        Map<String, OfficeRow> rows = new HashMap<>();
        sessions.forEach(row -> rows.put(row.id, row));
        for (String key : keysWithToken) {
            rows.compute(
                    key,
                    (_, row) -> row == null
                            ? new OfficeRow(
                                    key,
                                    null,
                                    SessionReport.NONE,
                                    false,
                                    false,
                                    true,
                                    tokens.isSuspended(key),
                                    false,
                                    0,
                                    0,
                                    0)
                            : new OfficeRow(
                                    key,
                                    row.relay,
                                    row.report,
                                    row.connected,
                                    row.interrupted,
                                    true,
                                    tokens.isSuspended(key),
                                    row.duplicated,
                                    row.connectedMicros,
                                    row.ageMillis,
                                    row.lagAgeMillis));
        }
        return rows.values().stream()
                .sorted(Comparator.comparing(OfficeRow::id, KEY_ORDER))
                .toList();
    }

    /** Parses the reports, which takes longer than the query, on all processors if there are many. */
    private static List<OfficeRow> querySessions(Connection connection, String query, Object... parameters)
            throws SQLException {
        List<Supplier<OfficeRow>> parsers = Sql.queryRows(connection, query, PublishedState::mapOffice, parameters);
        return (parsers.size() < MIN_PARALLEL_ROW_COUNT ? parsers.stream() : parsers.parallelStream())
                .map(Supplier::get)
                .toList();
    }

    private static Supplier<OfficeRow> mapOffice(ResultSet row) throws SQLException {
        String json = row.getString("report");
        String key = row.getString("office_id");
        String relay = row.getString("relay").intern();
        boolean connected = row.getBoolean("connected");
        boolean interrupted = row.getBoolean("interrupted");
        boolean hasOtherSession = row.getLong("established_count") > 1;
        long nowMicros = row.getLong("now_micros");
        long connectedMicros = row.getLong("connected_micros");
        long ageMillis = row.getLong("age_millis");
        long untrackedMillis = row.getLong("untracked_millis");
        long reportAgeMillis = row.getLong("report_age_millis");
        return () -> {
            SessionReport report = Json.parseValue(json, SessionReport.class);
            return new OfficeRow(
                    key,
                    relay,
                    report,
                    connected,
                    interrupted,
                    false,
                    false,
                    hasOtherSession || report.processes().hasRecentConflict(nowMicros),
                    connectedMicros,
                    ageMillis,
                    report.upToDate() ? untrackedMillis : reportAgeMillis);
        };
    }
}
