package dev.slicerelay.control;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Position;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The source as a relay's {@link ControlPlane}. It has one connection, which it closes after a failure. */
public final class SourceControlPlane implements ControlPlane {
    private static final Logger LOG = LoggerFactory.getLogger(SourceControlPlane.class);
    private static final int NETWORK_TIMEOUT_MILLIS = 5_000;

    /** The SQLSTATE {@code cannot_connect_now}. */
    private static final String NOT_READY_STATE = "57P03";

    /** An undefined table or function, or a deadlock, as when {@code init} raises the format during a statement. */
    private static final Set<String> RAISE_STATES = Set.of("42P01", "42883", "40P01");

    private final Source source;
    private @Nullable Connection connection;

    /** The cursor and the ids of the last {@link #recordOffices}. */
    private List<Object> recordedOffices = List.of();

    private Cursor lastCursor = Cursor.NONE;
    private boolean isFormat6;

    @FunctionalInterface
    private interface Operation<T> {
        T runOperation(ControlLog log) throws SQLException;
    }

    private record Head(long installationId, Cursor cursor, boolean continuesCursor, long nowMicros) {}

    public SourceControlPlane(Source source) {
        this.source = source;
    }

    @Override
    public Changes readChanges(Cursor cursor) throws SQLException {
        if (connection == null) {
            connection = source.openConnection();
            connection.setNetworkTimeout(Runnable::run, NETWORK_TIMEOUT_MILLIS);
        }
        Changes changes = runOperation(log -> {
            isFormat6 = log.isFormat6();
            // The entries may be later than the head, and the next read then repeats them.
            Head head = readHead(log, cursor);
            List<ControlEntry> entries = List.of();
            long nowMicros = head.nowMicros();
            if (!head.continuesCursor() || !head.cursor().equals(cursor)) {
                entries = log.readEntriesAfter(head.continuesCursor() ? cursor.batchNumber() : -1);
                Head laterHead = readHead(log, head.cursor());
                nowMicros = laterHead.nowMicros();
                if (laterHead.installationId() != head.installationId()) {
                    throw new SQLException("the source has become another installation", NOT_READY_STATE);
                }
            }
            return new Changes(
                    head.installationId(), head.cursor(), !head.continuesCursor(), !isFormat6, nowMicros, entries);
        });
        lastCursor = changes.cursor();
        return changes;
    }

    private static Head readHead(ControlLog log, Cursor cursor) throws SQLException {
        return Sql.queryFirstRow(
                        log.getConnection(),
                        log.getStatement("read-head.sql"),
                        row -> new Head(
                                row.getLong(1),
                                new Cursor(row.getLong(2), row.getString(3)),
                                row.getBoolean(4),
                                row.getLong(5)),
                        cursor.batchNumber(),
                        cursor.stamp())
                .orElseThrow(() -> new SQLException("a restore has yet to load the control log", NOT_READY_STATE));
    }

    @Override
    public void appendEntries(List<ControlEntry> offered) throws SQLException {
        List<ControlEntry> entries = isFormat6
                ? offered.stream().filter(SourceControlPlane::fitsFormat6).toList()
                : offered;
        for (List<ControlEntry> batch : ControlLog.splitEntries(entries)) {
            runOperation(log -> Sql.executeUpdate(
                    log.getConnection(),
                    formatAppend(log, batch),
                    ControlJson.formatValue(OfficeClaim.addConfirmations(log, batch))));
        }
    }

    /** Format 6 would store the token of a device or an edge as a plain one. The relay returns it once the format is raised again. */
    private static boolean fitsFormat6(ControlEntry entry) {
        record Holder(@Nullable String device, @Nullable Object edge) {}
        return !entry.hasKind(ControlEntry.TOKEN)
                || entry.parseValue(Holder.class).equals(new Holder(null, null));
    }

    /** A pause or a revision of the rules begins a catalog state, at which every relay learns of it. */
    private static String formatAppend(ControlLog log, List<ControlEntry> entries) {
        String append = log.formatAppend("?::jsonb");
        if (entries.stream()
                .noneMatch(entry -> entry.hasKind(ControlEntry.PAUSE) || entry.hasKind(ControlEntry.RULES))) {
            return append;
        }
        return String.join(
                ";\n",
                "UPDATE slicerelay.installation SET pause_revision = pause_revision + 1",
                append,
                log.expandQuery(Sql.getResource(ControlLog.class, "enforce-pauses.sql")));
    }

    @Override
    public void recordUses(Collection<String> keys) throws SQLException {
        runOperation(log -> Sql.executeUpdate(
                log.getConnection(), log.getStatement("record-uses.sql"), (Object) keys.toArray(String[]::new)));
    }

    @Override
    public void recordOffices(Position position, Set<String> officeIds) throws SQLException {
        List<Object> offices = List.of(lastCursor, officeIds);
        if (isFormat6 && !offices.equals(recordedOffices)) {
            boolean isRecorded = runOperation(log -> !log.isFormat6() || recordPresence(log, position, officeIds));
            recordedOffices = isRecorded ? offices : List.of();
        }
    }

    /** Returns false if a token is newer than {@code position}, and disagrees with it. */
    private static boolean recordPresence(ControlLog log, Position position, Set<String> officeIds)
            throws SQLException {
        record Presence(String officeId, boolean isDue) {}
        List<Presence> outdated = Sql.queryRows(
                log.getConnection(),
                "SELECT office_id, observed_horizon <= ? FROM slicerelay.credential WHERE office_exists <> (office_id = ANY (?::text[]))",
                row -> new Presence(row.getString(1), row.getBoolean(2)),
                position.horizon(),
                officeIds.toArray(String[]::new));
        List<String> dueIds = outdated.stream()
                .filter(Presence::isDue)
                .map(Presence::officeId)
                .distinct()
                .toList();
        if (!dueIds.isEmpty()) {
            Sql.executeUpdate(
                    log.getConnection(),
                    log.getStatement("record-presence.sql"),
                    dueIds.toArray(String[]::new),
                    dueIds.stream().map(officeIds::contains).toArray(Boolean[]::new),
                    position.horizon(),
                    position.epoch());
        }
        return outdated.isEmpty();
    }

    /** Only {@link #readChanges} connects, so that no write reaches a server whose installation the caller has not seen. */
    private <T> T runOperation(Operation<T> operation) throws SQLException {
        Connection current = requireNonNull(connection);
        try {
            try {
                return operation.runOperation(ControlLog.open(current));
            } catch (SQLException e) {
                if (!RAISE_STATES.contains(String.valueOf(e.getSQLState()))) {
                    throw e;
                }
                return operation.runOperation(ControlLog.open(current));
            }
        } catch (SQLException e) {
            close();
            throw e;
        }
    }

    @Override
    public void close() {
        try (Connection _ = connection) {
            connection = null;
        } catch (SQLException e) {
            LOG.debug("Cannot close the connection of the control log", e);
        }
    }
}
