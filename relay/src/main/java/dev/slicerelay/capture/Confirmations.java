package dev.slicerelay.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides as of when a sink is current, from the polls on one connection.
 *
 * <p>A relay may never append a horizon itself, because others are faster. If horizon n was the latest in the snapshot of
 * a poll, then n + 1 committed after that snapshot, and the snapshot of n + 2 is later still. So n + 2 includes every
 * transaction that committed before the poll.
 */
final class Confirmations {
    /** For each horizon, the start of the last poll that it is known to cover. */
    private final NavigableMap<Long, Long> coveredPolls = new TreeMap<>();

    private History history = new History(Map.of(), 0);

    /** Records {@code poll}, whose latest horizon {@code sink} has committed. Returns whether the sink was confirmed. */
    boolean confirmPoll(Connection connection, Horizons.Poll poll, long startNanos, ChangeSink sink)
            throws SQLException {
        if (poll.isCovered()) {
            coveredPolls.clear();
        }
        coveredPolls.put(poll.isCovered() ? poll.latestHorizon() : poll.visibleHorizon() + 2, startNanos);
        NavigableMap<Long, Long> reached = coveredPolls.headMap(poll.latestHorizon(), true);
        if (reached.isEmpty()) {
            return false;
        }
        if (!history.lastHorizons().containsKey(poll.epoch()) || history.acceptedMicros() != poll.acceptedMicros()) {
            history = Installation.readHistory(connection);
        }
        sink.confirmCurrent(reached.sequencedValues().getLast(), history);
        reached.clear();
        return true;
    }
}
