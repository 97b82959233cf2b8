package dev.slicerelay.admin;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.TableIds;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where one relay or edge publishes its state: the source, or a parent that writes to it. One thread uses it, and opens another after a
 * failure. A session's key is a {@link dev.slicerelay.protocol.DeviceId#formatKey}.
 */
interface StateStore {
    /** Opens a store for the duration of some work. */
    @FunctionalInterface
    interface Opener {
        void runWithStore(Work work) throws SQLException, IOException, InterruptedException;
    }

    @FunctionalInterface
    interface Work {
        void runWork(StateStore store) throws SQLException, IOException, InterruptedException;
    }

    /** {@code relayLagMillis} is the age of the oldest horizon that the node lacks. */
    record Poll(SourceClock clock, long awaitedHorizon, long relayLagMillis) {}

    /** What the node has published before: the offices whose latest session it had, and the number of pages of each exception list. */
    record EarlierState(List<PublishedState.OfficeRow> offices, Map<UUID, Integer> pageCounts) {}

    /** A row of {@code office_state}. */
    record SessionRow(
            String key,
            SessionReport report,
            boolean connected,
            boolean interrupted,
            long connectedMicros,
            long seenMicros) {}

    /**
     * Consecutive rows of {@code exception_page}.
     *
     * @param parts each is a JSON array of entries
     * @param tableIds describes the schema of {@code schemaHash}, unless an earlier page has
     */
    record PageRows(
            String key,
            UUID listId,
            int firstIndex,
            boolean last,
            List<String> parts,
            @Nullable Long schemaHash,
            @Nullable TableIds tableIds) {}

    /** See {@link PauseStore#pauseForRemoval}. */
    record RefusedRemoval(String key, Position position, long targetHorizon, String description) {}

    /** A row of {@code large_delivery}. */
    record DeliveryRow(String key, long fromHorizon, long toHorizon, DeliveryReport report) {}

    Poll pollSource(long relayHorizon) throws SQLException, IOException;

    /** Closes the sessions that an earlier process or connection of this node left open. */
    EarlierState takeOverState() throws SQLException, IOException;

    /** Records the positions at which the sessions of some keys have begun, and returns their latest rows, from any node. */
    List<PublishedState.OfficeRow> beginSessions(Map<String, Position> positions) throws SQLException, IOException;

    void storeSessions(List<SessionRow> rows) throws SQLException, IOException;

    /** Storing a page again has no effect. */
    void storePages(List<PageRows> pages) throws SQLException, IOException;

    /** Only a central relay calls this. As {@link #storeDeliveries}, it stores nothing twice, and nothing on source format 6. */
    default void storeMoves(List<MoveReport> moves) throws SQLException, IOException {}

    void storeDeliveries(List<DeliveryRow> rows) throws SQLException, IOException;

    void storeRelay(RelayReport report, boolean running) throws SQLException, IOException;

    void pauseForRemoval(RefusedRemoval removal) throws SQLException, IOException;
}
