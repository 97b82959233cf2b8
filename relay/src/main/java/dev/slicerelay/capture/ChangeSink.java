package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import java.util.List;

/**
 * Receives the source's rows and changes, on the capture thread.
 *
 * <p>The calls between two {@link #commitBatch} calls take the receiver from one horizon to a later one. The last call for
 * a key decides. Horizons are committed one by one, empty ones included, except across a table copy. A batch that is
 * interrupted, by a lost connection or by an exception from the receiver, is followed by a rebuild.
 */
public interface ChangeSink {
    /** Discards all state, an uncommitted batch included. {@link #loadRows} calls and one commit follow. */
    void beginRebuild(Definition definition);

    /** Adds rows with distinct keys during a rebuild. Unlike the other methods, several threads call it at once. */
    void loadRows(int table, List<byte[]> images);

    /**
     * Starts a batch under another definition with {@link Definition#hasSameGraph the same graph}. The batch replaces each
     * table whose layout differs.
     */
    void changeDefinition(Definition definition);

    /** Inserts or replaces a row. An image equal to the stored one has no effect. */
    void upsertRow(int table, byte[] image);

    /** Deletes a row, if it exists. */
    void deleteRow(int table, byte[] key);

    /** Deletes each row of {@code table} that is not upserted between this call and the commit. */
    void replaceTable(int table);

    void commitBatch(Position position);

    /** Announces, between batches, a definition with the current id and other unique keys or indexes. */
    void updateIndexes(Definition definition);

    /**
     * States that the last committed batch includes every transaction that committed before {@code asOfNanos}, a
     * {@link System#nanoTime} value. Called after every poll that finds so, on an idle source too.
     *
     * @param history valid at or after {@code asOfNanos}
     */
    void confirmCurrent(long asOfNanos, History history);

    /** States why the feed cannot advance and what an operator must do. It holds until {@link #confirmCurrent}. */
    void reportBlocked(String reason);
}
