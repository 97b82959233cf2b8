package dev.slicerelay.control;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.control.OfficeStep.KnownOffice;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link OfficeIdentity} of each office id current, once for all relays.
 *
 * <p>A relay calls {@link #trackRecords} before it commits a batch with a record of the offices table. The transaction that appends a catalog
 * state also tracks all records so far and reads the table, if that has changed. So the records after the tracked horizon always have the stored
 * layout, and no relay delivers a horizon whose identities the log lacks.
 */
public final class OfficeTracker {
    private static final String STORE_STEP =
            "SELECT slicerelay.store_office_step(?::bigint, ?::bigint, ?::text, ?::text[], ?::text[], ?::jsonb)";

    private static final String UNLESS_TRACKED =
            " FROM (SELECT FROM slicerelay.office_tracker WHERE tracked_horizon = ?::bigint FOR UPDATE) unchanged";

    /** A conflict with a new catalog state, or the raise of the format. */
    private static final List<String> RETRIED_STATES = List.of("40001", "42883", "42P01", "40P01");

    private static final int MAX_ATTEMPT_COUNT = 20;

    private OfficeTracker() {}

    /** A statement and its parameters. */
    public record Write(String sql, List<@Nullable Object> parameters) {}

    /** See read-office-tracker.sql. */
    private record State(
            @Nullable Long trackedHorizon,
            @Nullable String layout,
            String stamp,
            @Nullable String earlierSnapshot,
            long laterHorizon,
            @Nullable String laterSnapshot,
            String currentSnapshot,
            long nextHorizon,
            long nowMicros,
            boolean hasGap,
            long earlierHorizon) {}

    /**
     * Tracks the records up to {@code endHorizon}. The caller knows that none is untracked up to {@code startHorizon}. The result changes
     * whenever the access of a token may have changed. {@code connection} is in autocommit mode.
     */
    public static String trackRecords(Connection connection, long startHorizon, long endHorizon) throws SQLException {
        for (int attempt = 1; ; attempt++) {
            try {
                return ControlLog.open(connection).isFormat6()
                        ? Sql.queryOneRow(
                                connection,
                                "SELECT slicerelay.track_office_rows(?, ?)",
                                row -> row.getString(1),
                                startHorizon,
                                endHorizon)
                        : storeStep(connection, startHorizon, endHorizon);
            } catch (SQLException e) {
                if (attempt == MAX_ATTEMPT_COUNT || !RETRIED_STATES.contains(String.valueOf(e.getSQLState()))) {
                    throw e;
                }
            }
        }
    }

    private static String storeStep(Connection connection, long startHorizon, long endHorizon) throws SQLException {
        State state = readState(connection, startHorizon, endHorizon);
        if (state.hasGap && state.earlierSnapshot != null) {
            // Records are missing, so the next catalog state must compare the table.
            Sql.executeUpdate(
                    connection,
                    "UPDATE slicerelay.installation SET pause_revision = pause_revision + 1"
                            + " WHERE EXISTS (TABLE slicerelay.extensible_horizon)");
            return state.stamp;
        }
        if (state.layout == null || state.earlierSnapshot == null || state.earlierHorizon >= state.laterHorizon) {
            return state.stamp;
        }
        OfficeLayout layout = ControlJson.parseValue(state.layout, OfficeLayout.class);
        OfficeRecords records = new OfficeRecords(connection, layout, layout);
        records.readRecords(state.earlierSnapshot, requireNonNull(state.laterSnapshot));
        Map<String, OfficeChanges> changes = records.groupChanges();
        OfficeStep.Result result = new OfficeStep(
                        new OfficeStep.Context(layout, layout, false, false, state.laterHorizon, state.nowMicros),
                        readKnownOffices(connection, layout, changes.keySet().toArray(String[]::new), true),
                        changes)
                .computeResult(records::getSpelling);
        Write write = createWrite(state, state.laterHorizon, null, result);
        List<@Nullable Object> parameters = new ArrayList<>(write.parameters);
        parameters.add(state.trackedHorizon);
        // Relays reach a horizon together, so losing this race is routine and must log no error at the source.
        if (Sql.queryRows(connection, write.sql + UNLESS_TRACKED, _ -> true, parameters.toArray())
                .isEmpty()) {
            return storeStep(connection, startHorizon, endHorizon);
        }
        return readState(connection, startHorizon, endHorizon).stamp;
    }

    /**
     * Returns what must follow the insertion of a catalog state with {@code bindings} and its first horizon. {@code snapshot} is in the
     * repeatable-read transaction that inserts them.
     */
    public static Write prepareCatalogStep(Connection snapshot, String bindings) throws SQLException {
        if (ControlLog.open(snapshot).isFormat6()) {
            return new Write(Sql.getResource(OfficeTracker.class, "format6/record-office-table.sql"), List.of());
        }
        State state = readState(snapshot, 0, Long.MAX_VALUE);
        OfficeLayout after = OfficeLayout.readLayout(snapshot, bindings);
        OfficeLayout stored = state.layout == null ? null : ControlJson.parseValue(state.layout, OfficeLayout.class);
        if (after.equals(stored) && !state.hasGap) {
            return new Write("SELECT", List.of());
        }
        // Rules that name another table declare that its ids denote the same offices.
        boolean isSameTable = stored == null || stored.tableId() == after.tableId();
        OfficeLayout before = stored != null && isSameTable ? stored : after;
        OfficeRecords records = new OfficeRecords(snapshot, before, after);
        if (isSameTable && state.earlierSnapshot != null) {
            records.readRecords(state.earlierSnapshot, state.currentSnapshot);
        }
        records.readTable();
        Map<String, OfficeChanges> changes = records.groupChanges();
        boolean mayLackRecords = state.hasGap
                || records.hasUnreadRecord()
                || !before.keyVersion().equals(after.keyVersion());
        OfficeStep.Result result = new OfficeStep(
                        new OfficeStep.Context(before, after, true, mayLackRecords, state.nextHorizon, state.nowMicros),
                        readKnownOffices(snapshot, after, null, isSameTable),
                        changes)
                .computeResult(records::getSpelling);
        return createWrite(state, state.nextHorizon, ControlJson.formatValue(after), result);
    }

    private static Write createWrite(State state, long horizon, @Nullable String layout, OfficeStep.Result result) {
        return new Write(
                STORE_STEP,
                new ArrayList<>(Arrays.<@Nullable Object>asList(
                        state.trackedHorizon,
                        horizon,
                        layout,
                        result.rows().keySet().toArray(String[]::new),
                        result.rows().values().stream()
                                .map(OfficeRow::formatJson)
                                .toArray(String[]::new),
                        ControlJson.formatValue(result.entries()))));
    }

    private static State readState(Connection connection, long startHorizon, long endHorizon) throws SQLException {
        return Sql.queryOneRow(
                connection,
                Sql.getResource(OfficeTracker.class, "read-office-tracker.sql"),
                row -> new State(
                        row.getObject(1, Long.class),
                        row.getString(2),
                        row.getString(3),
                        row.getString(4),
                        row.getLong(5),
                        row.getString(6),
                        row.getString(7),
                        row.getLong(8),
                        row.getLong(9),
                        row.getBoolean(10),
                        row.getLong(11)),
                startHorizon,
                endHorizon);
    }

    /** Returns the offices with {@code normalizedIds}, or all for null. Of several with one normalized id, one that has a row counts. */
    private static Map<String, KnownOffice> readKnownOffices(
            Connection connection, OfficeLayout layout, String @Nullable [] normalizedIds, boolean includesRows)
            throws SQLException {
        Map<String, KnownOffice> offices = new HashMap<>();
        Sql.queryRows(
                connection,
                String.format(
                        Locale.ROOT,
                        Sql.getResource(OfficeTracker.class, "read-known-offices.sql"),
                        layout.keyForm().normalizingSql),
                row -> {
                    String hashes = includesRows ? row.getString(4) : null;
                    offices.put(
                            row.getString(1),
                            new KnownOffice(
                                    row.getString(2),
                                    ControlJson.parseValue(row.getString(3), OfficeIdentity.class),
                                    hashes == null ? null : OfficeRow.parseJson(hashes)));
                    return true;
                },
                normalizedIds,
                normalizedIds);
        return offices;
    }
}
