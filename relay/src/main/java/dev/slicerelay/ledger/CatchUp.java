package dev.slicerelay.ledger;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.store.RowImages;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/**
 * Computes the net difference between an office's slice at an old horizon and a {@link SliceView}.
 *
 * <p>The office held a key at the old horizon exactly when its first later event is the loss of a row that already existed
 * then, or, without an event, when the row is in the view and already existed. Updates are not logged: a row's version
 * carries its horizon. The cost is the office's own events plus one scan, however often a row changed.
 */
final class CatchUp {
    private final SliceView view;
    private final long fromHorizon;
    private final BitSet skippedTables;
    private final DifferenceSink sink;
    private final List<TableEvents> tables;
    private boolean officeToggled;

    /**
     * @param held rows of the view with an event, which the office held
     * @param notHeld rows of the view with an event, which the office did not hold
     * @param gainedKeys keys outside the view whose latest event so far is a gain
     */
    private record TableEvents(RoaringBitmap held, RoaringBitmap notHeld, Set<ByteBuffer> gainedKeys) {}

    CatchUp(SliceView view, long fromHorizon, BitSet skippedTables, DifferenceSink sink) {
        this.skippedTables = skippedTables;
        this.view = view;
        this.fromHorizon = fromHorizon;
        this.sink = sink;
        tables = view.getSchema().tables().stream()
                .map(_ -> new TableEvents(new RoaringBitmap(), new RoaringBitmap(), new HashSet<>()))
                .toList();
    }

    /**
     * Writes the difference, or returns false if the log cannot give it; the sink's content is then meaningless.
     *
     * @param resendRegained whether to include unchanged rows that left the slice and came back
     */
    boolean writeDifference(MembershipLog log, boolean resendRegained) {
        if (view.getSlot() == Slices.NOT_FOUND
                || !log.scanEvents(
                        view.getSlot(), fromHorizon, view.getPosition().horizon(), this::processEvent)
                || officeToggled) {
            return false;
        }
        for (int table = 0; table < tables.size(); table++) {
            if (!skippedTables.get(table)) {
                writeUpserts(table, resendRegained);
            }
        }
        return true;
    }

    private void processEvent(LogEvent event) {
        if (event.kind() == LogEvent.Kind.OFFICE_TOGGLED) {
            officeToggled = true;
            return;
        }
        if (skippedTables.get(event.table())) {
            return;
        }
        TableEvents events = tables.get(event.table());
        boolean heldIfFirst = event.kind() == LogEvent.Kind.LOSS && event.createdHorizon() <= fromHorizon;
        int row = view.findRow(event.table(), event.key());
        if (row != Slices.NOT_FOUND) {
            if (!events.held().contains(row) && !events.notHeld().contains(row)) {
                (heldIfFirst ? events.held() : events.notHeld()).add(row);
            }
        } else if (event.kind() == LogEvent.Kind.GAIN) {
            events.gainedKeys().add(ByteBuffer.wrap(event.key()));
        } else if (!events.gainedKeys().remove(ByteBuffer.wrap(event.key())) && heldIfFirst) {
            sink.deleteKey(event.table(), event.key());
        }
    }

    private void writeUpserts(int table, boolean resendRegained) {
        TableEvents events = tables.get(table);
        RowImages images = view.getImages();
        boolean hasEvents = !events.held().isEmpty() || !events.notHeld().isEmpty();
        view.scanRows(table, hasEvents ? -1 : fromHorizon, (row, address) -> {
            boolean regained = events.held().contains(row);
            if (events.notHeld().contains(row) || (!regained && images.getCreatedHorizon(address) > fromHorizon)) {
                sink.insertRow(table, row, address);
            } else if ((regained && resendRegained) || images.getChangedHorizon(address) > fromHorizon) {
                sink.updateRow(table, row, RowImages.ABSENT, address);
            }
        });
    }
}
