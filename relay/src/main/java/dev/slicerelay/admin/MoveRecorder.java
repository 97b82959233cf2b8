package dev.slicerelay.admin;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.OfficeChangeCounts;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.delivery.LargeDelivery;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.ApplyReport;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Stores what {@link MoveHistory} joins: the horizons that change many rows of an office, which a central relay finds in its ledger for
 * offline offices too, and the times of the large deliveries of a relay or an edge. All work happens on the publisher's thread, so a
 * delivery only adds an element to a queue.
 */
final class MoveRecorder {
    private static final int MAX_QUEUED_DELIVERY_COUNT = 100_000;

    /** Escaped in the worst way, this many still fit an edge's frame. */
    private static final int MAX_BATCH_SIZE = 2_000;

    private static final int MAX_TABLE_COUNT = 5;

    /** A delivery that finds this full is shown without its times. */
    private final Queue<LargeDelivery> deliveries = new LinkedBlockingQueue<>(MAX_QUEUED_DELIVERY_COUNT);

    private Position last = Position.NONE;

    /** Any thread may call this. */
    void addDelivery(LargeDelivery delivery) {
        deliveries.offer(delivery);
    }

    /** Stores the moves among the batches since the last call, as far as {@code ledger} still has those. */
    void storeMoves(StateStore store, Ledger ledger, SourceClock clock) throws SQLException, IOException {
        Position head = ledger.getHead();
        if (head.equals(last)) {
            return;
        }
        List<MoveReport> moves = new ArrayList<>();
        try (BatchWindow.Pin pin = pinStart(ledger)) {
            for (Batch batch = pin.getBatch().getNext();
                    batch != null && batch.getPosition().horizon() <= head.horizon();
                    batch = batch.getNext()) {
                List<OfficeChangeCounts> offices = OfficeChangeCounts.listLargeChanges(
                        batch.getChanges(), ledger.getOfficeSlots(), ApplyReport.MIN_ROW_COUNT);
                if (!offices.isEmpty()) {
                    long relayMillis = Math.max(
                                    0,
                                    clock.toMicros(batch.getPublishedNanos())
                                            - batch.getPosition().createdMicros())
                            / 1000;
                    moves.add(new MoveReport(
                            batch.getPosition(), relayMillis, listTables(ledger, batch.getChanges()), offices));
                }
            }
        }
        if (!moves.isEmpty()) {
            store.storeMoves(moves);
        }
        last = head;
    }

    /** Pins {@link #last} or, after a start, a rebuild or a long outage of the source, the oldest horizon in memory. */
    private BatchWindow.Pin pinStart(Ledger ledger) {
        BatchWindow.Pin pin = ledger.pinHorizon(last.horizon());
        if (pin != null) {
            return pin;
        }
        pin = ledger.pinHead();
        for (BatchWindow.Pin earlier;
                (earlier = ledger.pinHorizon(pin.getPosition().horizon() - 1)) != null;
                pin = earlier) {
            pin.close();
        }
        return pin;
    }

    /** Returns the tables with the most changed rows. The others of a batch are mostly those of concurrent transactions. */
    private static List<Move.TableRows> listTables(Ledger ledger, ChangeSet changes) {
        List<Move.TableRows> tables = new ArrayList<>();
        for (int entry = 0, end; entry < changes.size(); entry = end) {
            end = changes.findEntry(entry, ChangeSet.packRow(changes.getTableId(entry) + 1, 0));
            int table = ledger.getTableIndexes().findIndex(changes.getTableId(entry));
            if (table != Slices.NOT_FOUND && end - entry >= changes.size() / 100) {
                tables.add(new Move.TableRows(ledger.getSchema().getTable(table).getDisplayName(), end - entry));
            }
        }
        return tables.stream()
                .sorted(Comparator.comparingLong(table -> -table.rowCount()))
                .limit(MAX_TABLE_COUNT)
                .toList();
    }

    /** A delivery stays queued until it is stored. */
    void storeDeliveries(StateStore store, SourceClock clock) throws SQLException, IOException {
        for (int count = deliveries.size(); count > 0; count -= MAX_BATCH_SIZE) {
            List<StateStore.DeliveryRow> rows = deliveries.stream()
                    .limit(Math.min(count, MAX_BATCH_SIZE))
                    .map(delivery -> new StateStore.DeliveryRow(
                            delivery.key(),
                            delivery.fromHorizon(),
                            delivery.toHorizon(),
                            DeliveryReport.fromDelivery(delivery, clock)))
                    .toList();
            store.storeDeliveries(rows);
            rows.forEach(_ -> deliveries.remove());
        }
    }
}
