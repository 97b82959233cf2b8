package dev.slicerelay.capture;

import java.io.IOException;
import java.util.List;

/**
 * The change records that lead to {@code horizon}.
 *
 * @param relations those that the leaf indexes of {@code changes} denote
 * @param reads what corrects {@code changes} for the records that cannot be interpreted
 */
record JournalBatch(Horizon horizon, List<LeafRelation> relations, NetChange changes, RequiredReads reads) {
    void emitChanges(RowSink sink) throws IOException {
        changes.emitChanges(sink, relations);
    }
}
