package dev.slicerelay.admin;

import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what relays have published. Of the rows for one office, an open session wins, and then the latest session. */
final class PublishedState {
    private static final String READ_RELAYS = loadQuery("read-relays.sql");
    private static final String READ_OFFICES = loadQuery("read-offices.sql");

    private PublishedState() {}

    record RelayRow(String address, RelayReport report, boolean up, boolean stopped) {}

    /** An office that has a token or has connected. {@code ageMillis} is the time since a relay last confirmed the report. */
    record OfficeRow(
            String id,
            @Nullable String relay,
            SessionReport report,
            boolean connected,
            boolean interrupted,
            boolean hasToken,
            long ageMillis) {}

    /** Returns the query in the resource {@code name}, which may use the relations {@code relay} and {@code office}. */
    static String loadQuery(String name) {
        return Sql.getResource(PublishedState.class, "current-state.sql") + Sql.getResource(PublishedState.class, name);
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

    static List<OfficeRow> readOffices(Connection connection) throws SQLException {
        return Sql.queryRows(connection, READ_OFFICES, row -> {
            String report = row.getString("report");
            return new OfficeRow(
                    row.getString("office_id"),
                    row.getString("relay"),
                    report == null ? SessionReport.NONE : Json.parseValue(report, SessionReport.class),
                    row.getBoolean("connected"),
                    row.getBoolean("interrupted"),
                    row.getBoolean("has_token"),
                    row.getLong("age_millis"));
        });
    }
}
