package dev.slicerelay.office.apply.outbox;

import dev.slicerelay.model.Position;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Copies receipts into the outbox, which <em>settles</em> their writes, so that the source can take the receipts out of the slice. The
 * caller provides the transaction.
 */
public final class SettledWrites {
    /** How long an applied write can be sent again after a restore of the source, by the source's clock. */
    private static final Duration RETENTION = Duration.ofDays(30);

    private static final String UNSETTLED_RECEIPTS = SqlText.loadResource("outbox/unsettled-receipts");
    private static final String SETTLE_WRITES =
            SqlText.loadResource("outbox/settle-writes").replace("%s", UNSETTLED_RECEIPTS);
    private static final int MIN_PRUNED_COUNT = 100;

    private final SqlSession session;

    public SettledWrites(SqlSession session) {
        this.session = session;
    }

    public boolean hasUnsettledReceipts() throws SQLException {
        return session.hasRows(UNSETTLED_RECEIPTS);
    }

    /** Also deletes old writes, at twice the rate at which it settles new ones. Returns whether it has written anything. */
    public boolean settleWrites() throws SQLException {
        session.executeUpdate("DELETE FROM slicerelay_outbox_operation WHERE sequence IN (" + UNSETTLED_RECEIPTS + ")");
        int settledCount = session.executeUpdate(SETTLE_WRITES);
        if (settledCount > 0) {
            session.executeUpdate(
                    "DELETE FROM slicerelay_outbox_entry WHERE settled_micros < (SELECT created_micros - ? FROM _slicerelay_state)"
                            + " AND sequence IN (SELECT sequence FROM slicerelay_outbox_entry"
                            + " WHERE receipt_number IS NOT NULL AND state <> 'rejected' ORDER BY sequence LIMIT ?)",
                    TimeUnit.MICROSECONDS.convert(RETENTION),
                    MIN_PRUNED_COUNT + 2L * settledCount);
        }
        return settledCount > 0;
    }

    /** Returns the highest number among the present receipts that are settled, or 0. Those of another installation have no position. */
    public long readSettledNumber() throws SQLException {
        return session.queryLong(
                "SELECT coalesce(max(r.number), 0) FROM _slicerelay_outbox_receipt r CROSS JOIN slicerelay_outbox_entry e"
                        + " WHERE e.nonce = r.nonce AND e.receipt_number = r.number AND (SELECT horizon FROM _slicerelay_state) > 0");
    }

    /**
     * Marks the writes that were settled at a position outside the history with {@code epochEnds}, and returns their number. They are
     * pending once the office's position has changed.
     */
    public int markLostWrites(List<Position> epochEnds) throws SQLException {
        int lostCount = 0;
        for (long epoch : session.queryList(
                "SELECT DISTINCT settled_epoch FROM slicerelay_outbox_entry WHERE receipt_number IS NOT NULL",
                result -> result.getLong(1))) {
            long lastHorizon = epochEnds.stream()
                    .filter(end -> end.epoch() == epoch)
                    .mapToLong(Position::horizon)
                    .max()
                    .orElse(0);
            lostCount += session.executeUpdate(
                    "UPDATE slicerelay_outbox_entry SET receipt_number = NULL, lost_micros = (SELECT created_micros FROM _slicerelay_state)"
                            + " WHERE receipt_number IS NOT NULL AND state <> 'discarded' AND settled_epoch = ? AND settled_horizon > ?"
                            + " AND settled_source_id = (SELECT source_id FROM _slicerelay_state)",
                    epoch,
                    lastHorizon);
        }
        if (lostCount > 0) {
            session.executeUpdate(
                    "INSERT INTO slicerelay_outbox_operation SELECT * FROM _slicerelay_outbox_parsed"
                            + " WHERE sequence IN (SELECT sequence FROM slicerelay_outbox_entry WHERE lost_micros IS NOT NULL) ON CONFLICT DO NOTHING");
        }
        return lostCount;
    }
}
