package dev.slicerelay.capture;

import dev.slicerelay.keys.KeyEvidence;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;

/**
 * Receives the source's rows and changes, on the capture thread.
 *
 * <p>The calls between two {@link #commitBatch} calls take the receiver from one horizon to a later one. The last call for
 * a key decides. Horizons are committed one by one, empty ones included, except across a table copy. A batch that is
 * interrupted, by a lost connection or by an exception from the receiver, is followed by a rebuild.
 */
public interface ChangeSink extends RowSink {
    /** Discards all state, an uncommitted batch included. {@link #loadRows} calls and one commit follow. */
    void beginRebuild(Definition definition);

    /** Adds rows with distinct keys during a rebuild. Unlike the other methods, several threads call it at once. */
    void loadRows(int table, int partition, List<byte[]> images);

    /** Ends a load that lacks some relations at {@code position}, in place of its commit. One batch then completes the rebuild. */
    void finishPartialLoad(Position position);

    /** Returns the definition of the last commit. It lacks its rules if it is that of an outdated checkpoint. */
    Definition getDefinition();

    /** Returns false if only a rebuild can lead to {@code next}. */
    boolean canPrepare(Definition next);

    /** Returns false if {@code next} has no table to load, and {@link #changeDefinition} alone is fast. */
    boolean needsPreparation(Definition next);

    /**
     * Starts to prepare {@code next}, and returns its tables that {@link #loadPendingRows} must fill. Like the other calls of a
     * preparation, it occurs between batches and changes nothing that offices see.
     */
    BitSet prepareDefinition(Definition next);

    /** Adds rows with distinct keys to a table of the prepared definition. */
    void loadPendingRows(int table, int partition, List<byte[]> images);

    /** Does one short step after the load, and returns the completed fraction, which is 1 at the end. */
    double advancePreparation();

    /** Discards the preparation, if there is one. */
    void abandonPreparation();

    /** Starts a batch under {@code definition}, whose table indexes later calls use. Without a preparation, the commit does that work. */
    void changeDefinition(Definition definition);

    /** Announces what the next batch's records show about changed keys, before that batch starts. */
    default void expectKeyChanges(KeyEvidence evidence) {}

    void commitBatch(Position position);

    /** Announces, between batches, a definition with the current id and other unique keys or indexes. */
    void updateIndexes(Definition definition);

    /**
     * States that the last committed batch includes every transaction that committed before {@code asOfNanos}, a
     * value of the feed's clock. Called after every poll that finds so, on an idle source too.
     *
     * @param history valid at or after {@code asOfNanos}
     */
    void confirmCurrent(long asOfNanos, History history);

    /** Announces a policy. A pause precedes any batch with a later commit, and the first {@link #confirmCurrent}. */
    default void applyPolicy(DeliveryPolicy policy) {}

    /** Returns once no session has a grant that the source has ended before the call. */
    default void refreshAccess() throws SQLException {}

    /** States why the feed cannot advance and what an operator must do. It holds until {@link #confirmCurrent}. */
    void reportBlocked(String reason);

    /** Returns whether the sink pauses some office until the removal of a foreign key is active. */
    default boolean isPausedForDroppedKey() {
        return false;
    }
}
