package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.RowSink;
import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.keys.KeyUpdates;
import java.io.IOException;

/**
 * The change records that lead to {@code horizon}.
 *
 * @param decoder defines the leaf indexes of {@code changes}
 * @param reads what corrects {@code changes} for the records that cannot be interpreted
 */
record JournalBatch(
        Horizon horizon, RecordDecoder decoder, NetChange changes, RequiredReads reads, KeyUpdates keyUpdates) {
    void emitChanges(RowSink sink) throws IOException {
        changes.emitChanges(sink, decoder.getRelations(), decoder::countTriggers);
    }
}
