package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Everything that a relay's feed asks of the source. The capture thread calls the methods, except where one says otherwise,
 * and calls {@link #connect} first and after every failure.
 */
public interface FeedSource {
    /** The other relays that are preparing a definition. */
    enum Peers {
        /** One is not prepared, or the definition is too new for all of them to have reported. */
        PREPARING,
        PREPARED
    }

    void connect() throws SQLException;

    /** Appends a horizon if one is due. If {@code isBusy}, it may prefetch the batches after {@code horizon}. */
    Poll pollSource(long horizon, boolean isBusy) throws SQLException;

    /** Appends the first horizon of a changed catalog, after a poll has asked for that. */
    void recordCatalog() throws SQLException;

    /** Returns the definitions of the current catalog, which may be later than the latest horizon. */
    Definitions readDefinitions() throws SQLException;

    History readHistory() throws SQLException;

    /** Returns a reader at {@code position}, if the journal continues from there and {@code definition} is active there. */
    Optional<SourceReader> resumeReader(Position position, Definition definition) throws SQLException;

    /**
     * Calls {@link ChangeSink#beginRebuild} and {@link ChangeSink#loadRows} with a copy of all tables at a new horizon, and
     * returns a reader at that horizon.
     */
    SourceReader copySource(ChangeSink sink) throws SQLException;

    /**
     * Copies {@code tables} of {@code definition} at a new horizon, on a background thread. It fails unless {@code
     * definition} is pending or active there.
     *
     * @param progress receives the row count of each block, on any thread, and may throw to cancel the copy
     */
    TableLoad copyTables(Definition definition, BitSet tables, LongConsumer progress) throws SQLException;

    /** Publishes this relay's progress. A relay that stops reporting no longer delays the activation. */
    Peers reportPreparation(long definitionId, boolean isPrepared, String progress) throws SQLException;

    /** Makes the next horizon activate {@code definitionId}, unless another definition has replaced it. */
    void activateDefinition(long definitionId) throws SQLException;

    /** Makes the next horizon activate the pending definition, if there is one and no other relay is preparing it. */
    void activateUnattendedDefinition() throws SQLException;

    /** Leases the journal after {@code durableHorizon} or, if that is too old, after {@code readHorizon}. */
    void leaseJournal(long durableHorizon, long readHorizon);

    /** States whether capture waits for an operator. */
    void setBlocked(boolean isBlocked);
}
