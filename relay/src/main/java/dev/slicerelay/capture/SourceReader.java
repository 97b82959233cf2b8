package dev.slicerelay.capture;

import dev.slicerelay.keys.KeyEvidence;
import dev.slicerelay.keys.KeyUpdates;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.OptionalLong;

/**
 * Reads the source's changes from one horizon on, and moves to the end of each batch that its consumer accepts. Owned by the
 * capture thread. A read throws {@link JournalGapException} if the source does not continue from the reader's horizon.
 */
public interface SourceReader {
    /** The completely read changes of a batch, whose emission no longer depends on the source. */
    @FunctionalInterface
    interface Changes {
        void emitChanges(ChangeSink sink) throws IOException;

        /** Returns what the batch's records show about changed keys. The reader closes it. */
        default KeyEvidence getKeyEvidence() {
            return KeyEvidence.forUpdates(new KeyUpdates());
        }
    }

    @FunctionalInterface
    interface BatchConsumer {
        void acceptBatch(Position position, Changes changes) throws IOException;
    }

    @FunctionalInterface
    interface TransitionConsumer {
        /** Returns false to reject the batch, which leaves the reader unchanged. */
        boolean offerBatch(Position position, DeliveryPolicy policy, Changes changes) throws SQLException, IOException;
    }

    Position getPosition();

    Definition getDefinition();

    /** Returns the policy at this reader's horizon. Only {@link #readTransition} changes it. */
    DeliveryPolicy getPolicy();

    /** Returns the id of the definition that is pending at this reader's horizon. */
    OptionalLong getPendingDefinitionId();

    /**
     * Passes on the batches of a bounded number of horizons, one by one.
     *
     * @return the id of the next horizon's active definition, if only {@link #readTransition} can pass that horizon
     */
    OptionalLong readBatches(BatchConsumer consumer) throws SQLException, IOException;

    /**
     * Offers one batch that crosses a change of the catalog and ends under {@code next}, whose table indexes it uses. It
     * ends at the next horizon if possible. It ends at a new one if tables must be copied, if the next horizon precedes {@code
     * minHorizon}, or if the next horizon has another definition.
     *
     * @param skippedTables the tables for which the batch has no change. It replaces every other table that the current
     *     definition lacks.
     * @return false if the batch was rejected, or if it needed a new horizon and {@code next} was not active there
     */
    boolean readTransition(Definition next, long minHorizon, BitSet skippedTables, TransitionConsumer consumer)
            throws SQLException, IOException;
}
