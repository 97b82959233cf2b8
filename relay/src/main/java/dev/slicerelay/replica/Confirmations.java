package dev.slicerelay.replica;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.FeedSource;
import dev.slicerelay.capture.History;
import dev.slicerelay.capture.Poll;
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

    private final FeedSource source;
    private final ChangeSink sink;
    private History history = new History(Map.of(), 0);

    Confirmations(FeedSource source, ChangeSink sink) {
        this.source = source;
        this.sink = sink;
    }

    /** Records {@code poll}, whose latest horizon the sink has committed. Returns whether the sink was confirmed. */
    boolean confirmPoll(Poll poll, long startNanos) throws SQLException {
        if (poll.isCovered()) {
            coveredPolls.clear();
        }
        coveredPolls.put(poll.isCovered() ? poll.latestHorizon() : poll.visibleHorizon() + 2, startNanos);
        NavigableMap<Long, Long> reached = coveredPolls.headMap(poll.latestHorizon(), true);
        if (reached.isEmpty()) {
            return false;
        }
        if (!history.lastHorizons().containsKey(poll.epoch()) || history.acceptedMicros() != poll.acceptedMicros()) {
            history = source.readHistory();
        }
        sink.confirmCurrent(reached.sequencedValues().getLast(), history);
        reached.clear();
        return true;
    }
}
