package dev.slicerelay.admin;

import dev.slicerelay.capture.Poll;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.policy.PauseStore;
import dev.slicerelay.model.Position;
import dev.slicerelay.source.LocalCommits;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** The rows of the node named {@code relay} in the source. The node counts as running while {@code connection} is open and in use. */
record SourceStateStore(Connection connection, String relay, StatePublisher.PollListener pollListener)
        implements StateStore {
    private static final String POLL_SOURCE = loadStatement("poll-source.sql");
    private static final String STORE_OFFICES = loadStatement("store-offices.sql");
    private static final String STORE_PAGE = loadStatement("store-exception-page.sql");
    private static final String STORE_RELAY = loadStatement("store-relay.sql");
    private static final int NETWORK_TIMEOUT_MILLIS = 10_000;

    @FunctionalInterface
    interface ConnectionWork {
        void runWork(Connection connection) throws SQLException, IOException, InterruptedException;
    }

    /** Runs {@code work} on a connection of its own. It is in autocommit mode, so a paused relay holds no lock. */
    static void runWithConnection(Source source, ConnectionWork work)
            throws SQLException, IOException, InterruptedException {
        try (Connection opened = source.openConnection();
                LocalCommits _ = LocalCommits.openScope(opened)) {
            opened.setNetworkTimeout(Runnable::run, NETWORK_TIMEOUT_MILLIS);
            Sql.executeUpdate(opened, loadStatement("prune-state.sql"));
            work.runWork(opened);
        }
    }

    @Override
    public Poll pollSource(long relayHorizon) throws SQLException {
        pollListener.onPoll(connection);
        return Sql.queryOneRow(
                connection,
                POLL_SOURCE,
                row -> new Poll(new SourceClock(row.getLong(1), System.nanoTime()), row.getLong(2), row.getLong(3)),
                relayHorizon);
    }

    @Override
    public EarlierState takeOverState() throws SQLException {
        Sql.executeUpdate(connection, loadStatement("close-sessions.sql"), relay);
        Set<String> keys = Set.copyOf(Sql.queryRows(
                connection,
                "SELECT office_id FROM slicerelay.office_state WHERE relay = ?",
                row -> row.getString(1),
                relay));
        Map<UUID, Integer> pageCounts = new HashMap<>();
        Sql.queryRows(
                        connection,
                        loadStatement("count-exception-pages.sql"),
                        row -> Map.entry(row.getObject(1, UUID.class), row.getInt(2)),
                        relay)
                .forEach(count -> pageCounts.put(count.getKey(), count.getValue()));
        return new EarlierState(
                PublishedState.readSessions(connection, keys).stream()
                        .filter(row -> relay.equals(row.relay()))
                        .toList(),
                pageCounts);
    }

    @Override
    public List<PublishedState.OfficeRow> beginSessions(Map<String, Position> positions) throws SQLException {
        Installation.recordLostLineages(connection, List.copyOf(positions.values()));
        return PublishedState.readSessions(connection, positions.keySet());
    }

    @Override
    public void storeSessions(List<SessionRow> rows) throws SQLException {
        Sql.executeUpdate(
                connection,
                STORE_OFFICES,
                relay,
                rows.stream().map(SessionRow::key).toArray(String[]::new),
                rows.stream().map(row -> Json.formatValue(row.report())).toArray(String[]::new),
                rows.stream().map(SessionRow::connected).toArray(Boolean[]::new),
                rows.stream().map(SessionRow::interrupted).toArray(Boolean[]::new),
                rows.stream().map(row -> row.report().silenceMillis() > 0).toArray(Boolean[]::new),
                rows.stream().mapToLong(SessionRow::connectedMicros).toArray(),
                rows.stream().mapToLong(SessionRow::seenMicros).toArray());
    }

    @Override
    public void storePages(List<PageRows> pages) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(STORE_PAGE)) {
            for (PageRows page : pages) {
                statement.setString(1, page.key());
                statement.setString(2, relay);
                statement.setObject(3, page.listId());
                statement.setInt(4, page.firstIndex());
                statement.setBoolean(5, page.last());
                statement.setObject(6, page.parts().toArray(String[]::new));
                statement.setObject(7, page.schemaHash(), Types.BIGINT);
                statement.setString(8, page.tableIds() == null ? null : Json.formatValue(page.tableIds()));
                statement.addBatch();
            }
            statement.executeBatch();
        }
    }

    @Override
    public void storeMoves(List<MoveReport> moves) throws SQLException {
        if (hasMoveTables(connection)) {
            for (MoveReport move : moves) {
                Sql.executeUpdate(
                        connection,
                        loadStatement("store-move.sql"),
                        move.position().horizon(),
                        move.position().createdMicros(),
                        move.offices().size(),
                        move.countRows(),
                        Json.formatValue(move));
            }
            Sql.executeUpdate(connection, loadStatement("prune-moves.sql"));
        }
    }

    @Override
    public void storeDeliveries(List<DeliveryRow> rows) throws SQLException {
        if (hasMoveTables(connection)) {
            Sql.executeUpdate(
                    connection,
                    loadStatement("store-deliveries.sql"),
                    rows.stream().map(DeliveryRow::key).toArray(String[]::new),
                    rows.stream().mapToLong(DeliveryRow::toHorizon).toArray(),
                    rows.stream().mapToLong(DeliveryRow::fromHorizon).toArray(),
                    rows.stream().map(row -> Json.formatValue(row.report())).toArray(String[]::new),
                    relay);
        }
    }

    /** Source format 6 lacks them. */
    static boolean hasMoveTables(Connection connection) throws SQLException {
        return Sql.queryOneRow(connection, loadStatement("has-move-tables.sql"), row -> row.getBoolean(1));
    }

    @Override
    public void storeRelay(RelayReport report, boolean running) throws SQLException {
        Sql.executeUpdate(connection, STORE_RELAY, relay, Json.formatValue(report), running);
    }

    @Override
    public void pauseForRemoval(RefusedRemoval removal) throws SQLException {
        PauseStore.pauseForRemoval(
                connection, removal.key(), removal.position(), removal.targetHorizon(), removal.description());
    }

    static String loadStatement(String name) {
        return Sql.getResource(SourceStateStore.class, name);
    }
}
