package dev.slicerelay.control;

import dev.slicerelay.source.Migrations;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The source's copy of the control log, on one connection. On format 6 it presents the tables of release 0.3.0 as entries, through the
 * statements in the resource directory {@code format6}.
 */
public final class ControlLog {
    private static final String SELECT_ENTRIES =
            "SELECT key, kind, version, office_id, durable, value::text, first_horizon FROM {entries} entry ";

    private static final int MAX_BATCH_SIZE = 2_000;

    private final Connection connection;
    private final boolean isFormat6;

    @FunctionalInterface
    public interface Work<T> {
        T runWork() throws SQLException;
    }

    private ControlLog(Connection connection, boolean isFormat6) {
        this.connection = connection;
        this.isFormat6 = isFormat6;
    }

    public static ControlLog open(Connection connection) throws SQLException {
        return new ControlLog(
                connection,
                Sql.queryOneRow(
                        connection, Sql.getResource(ControlLog.class, "is-format-6.sql"), row -> row.getBoolean(1)));
    }

    public boolean isFormat6() {
        return isFormat6;
    }

    public Connection getConnection() {
        return connection;
    }

    /** Returns {@code sql} with a relation in place of each {@code {entries}}, and token-states.sql in place of each {@code {tokens}}. */
    public String expandQuery(String sql) {
        return expandQuery(sql, isFormat6);
    }

    public static String expandQuery(String sql, boolean isFormat6) {
        return sql.replace("{tokens}", "(" + Sql.getResource(ControlLog.class, "token-states.sql") + ")")
                .replace(
                        "{entries}",
                        isFormat6 ? "(" + Migrations.getFormat6Entries() + ")" : "slicerelay.control_entry");
    }

    public long readInstallationId() throws SQLException {
        return Sql.queryLong(
                connection, "SELECT installation_id FROM slicerelay." + (isFormat6 ? "security" : "control_head"));
    }

    /** Returns a text that changes with every change of an entry. Format 6 has none, nor has a log that a restore is loading. */
    public Optional<String> findStamp() throws SQLException {
        return isFormat6
                ? Optional.empty()
                : Sql.queryFirstRow(connection, getStatement("read-head.sql"), row -> row.getString(3), -1L, "")
                        .filter(stamp -> !stamp.isEmpty());
    }

    /** Returns the entries of {@code kind} in the order of their versions: those of {@code officeId}, or all if it is null. */
    public List<ControlEntry> readEntries(String kind, @Nullable String officeId) throws SQLException {
        return queryEntries(
                "WHERE kind = ? AND (?::text IS NULL OR office_id = ?) ORDER BY version, key",
                kind,
                officeId,
                officeId);
    }

    /** Returns the valid token that has {@code number} in this source. */
    public Optional<ControlEntry> findToken(long number) throws SQLException {
        return queryEntries("WHERE kind = 'token' AND token_number = ?", number).stream()
                .findAny();
    }

    /** Returns the entries of the batches after {@code batchNumber}. Format 6 has no batches, and returns all. */
    List<ControlEntry> readEntriesAfter(long batchNumber) throws SQLException {
        return isFormat6 ? queryEntries("") : queryEntries("WHERE batch_number > ?", batchNumber);
    }

    /** Appends {@code entries}, whose keys are distinct. Many are atomic only within {@link #runLocked}. */
    public void appendEntries(List<ControlEntry> entries) throws SQLException {
        for (List<ControlEntry> batch : splitEntries(entries)) {
            Sql.executeUpdate(connection, formatAppend("?::jsonb"), ControlJson.formatValue(batch));
        }
    }

    /** Returns parts of {@code entries} that one statement appends well within the network timeout. */
    static List<List<ControlEntry>> splitEntries(List<ControlEntry> entries) {
        return entries.stream().gather(Gatherers.windowFixed(MAX_BATCH_SIZE)).toList();
    }

    /** As {@link #appendEntries}, with the confirmations of their claims. See {@link OfficeClaim}. */
    public void appendClaims(List<ControlEntry> entries) throws SQLException {
        for (List<ControlEntry> batch : splitEntries(entries)) {
            appendEntries(OfficeClaim.addConfirmations(this, batch));
        }
    }

    /** Returns statements that append the entries which {@code jsonExpression} yields as a {@code jsonb} array, or none for NULL. */
    public String formatAppend(String jsonExpression) {
        return isFormat6
                ? "SELECT set_config('slicerelay.entries', coalesce((" + jsonExpression + ")::text, ''), true);\n"
                        + getStatement("append-entries.sql")
                : "SELECT slicerelay.append_control_entries((" + jsonExpression + "))";
    }

    /** Runs {@code work} in a transaction that excludes other writers. After a failure the caller closes the connection. */
    public <T> T runLocked(Work<T> work) throws SQLException {
        connection.setAutoCommit(false);
        Sql.executeScript(connection, getStatement("lock-head.sql"));
        T result = work.runWork();
        connection.commit();
        connection.setAutoCommit(true);
        return result;
    }

    /** Deletes every credential and generates another installation id, so that relays return no entry. The caller uses {@link #runLocked}. */
    public void replaceInstallation() throws SQLException {
        Sql.executeScript(connection, getStatement("replace-installation.sql"));
    }

    String getStatement(String name) {
        return Sql.getResource(ControlLog.class, isFormat6 ? "format6/" + name : name);
    }

    private List<ControlEntry> queryEntries(String condition, @Nullable Object... parameters) throws SQLException {
        return Sql.queryRows(connection, expandQuery(SELECT_ENTRIES + condition), ControlLog::mapEntry, parameters);
    }

    private static ControlEntry mapEntry(ResultSet row) throws SQLException {
        return new ControlEntry(
                row.getString(1),
                row.getString(2).intern(),
                row.getLong(3),
                row.getString(4),
                row.getBoolean(5),
                row.getString(6),
                row.getLong(7));
    }
}
