package dev.slicerelay.edge;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.History;
import dev.slicerelay.closure.AssignedOffices;
import dev.slicerelay.keys.KeyChange;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.sets.SlotEdits;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One element of the stream from a parent to an edge. An <em>update</em> is any number of {@link Rows} and {@link KeyChanges}, and a
 * {@link Commit}. It is one batch of the parent, unless it starts with {@link Begin}.
 */
sealed interface FeedRecord {
    /**
     * Starts a {@link StateTransfer}, and discards an unfinished update.
     *
     * @param from the edge's position, or {@link Position#NONE} if the edge must discard its store
     * @param schema null if the edge's schema stays and no table is replaced
     */
    record Begin(Position from, @Nullable Schema schema, BitSet replacedTables) implements FeedRecord {}

    /** {@code values} has an image or a key for each of {@code editNumbers}. The edits name the edge's slots. */
    @SuppressWarnings("ArrayRecordComponent")
    record Rows(int table, RowKind kind, List<byte[]> values, SlotEdits edits, int[] editNumbers)
            implements FeedRecord {}

    /** Entries of the key log, the latest first. Each record precedes those with earlier entries. */
    record KeyChanges(List<KeyChange> changes) implements FeedRecord {}

    /** Only a state transfer has {@code offices}, if they change, and {@code policy}. */
    record Commit(
            Position position,
            @Nullable AssignedOffices offices,
            @Nullable DeliveryPolicy policy) implements FeedRecord {}

    /** Comes between updates, and commits consecutive batches that change nothing for the edge. */
    record EmptyBatches(List<Position> positions) implements FeedRecord {}

    /** Comes between updates, and applies to the later ones. Within an update, it {@code onlyAddsPauses}. */
    record Policy(DeliveryPolicy policy, boolean onlyAddsPauses) implements FeedRecord {}

    /**
     * States, between updates, that the edge has every commit that preceded the poll that it sent at {@code pollNanos}.
     *
     * @param history null if it is that of the previous confirmation
     */
    record Confirmation(long pollNanos, @Nullable History history) implements FeedRecord {}

    /** The codes are the ordinals. */
    enum RowKind {
        /** The images of a rebuild's first pass, which have distinct keys and precede all other rows. */
        LOAD,
        IMAGE,
        /** The keys of rows that the edge has in the right version, or that it loses. */
        KEY
    }
}
