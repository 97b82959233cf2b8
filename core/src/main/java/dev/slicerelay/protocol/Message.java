package dev.slicerelay.protocol;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Settlement;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every message of the protocol.
 *
 * <p>A client opens with {@link Hello}, {@link Probe} or {@link AdminRequest}. After {@link Welcome}, the relay sends one
 * delivery at a time: {@link Begin}, any number of {@link Chunk}s and {@link Commit}, which the office answers with
 * {@link Ack}. Comparisons, exception reports and heartbeats may be interleaved with a delivery.
 */
public sealed interface Message {
    /** The highest protocol version that this program speaks. Tagged fields and {@link Capability capabilities} need no new one. */
    int VERSION = 5;

    /** The lowest one, which is that of the previous release. */
    int MIN_VERSION = Version4Adapter.VERSION;

    /** A group of messages that has a file of its own. */
    sealed interface Group extends Message permits FeedMessage, AccessMessage {}

    /**
     * Opens an office's session.
     *
     * @param schemaHash {@link SchemaCodec#hashSchema} of the office's stored schema, or 0
     * @param transferId the delivery that the office has partly spooled, else its last comparison since its last commit, or 0
     * @param spooledChunkCount the number of chunks of that delivery in the spool
     * @param processId differs between two runs of an office, or is 0
     * @param acceptedMicros the {@link Welcome#acceptedMicros} of the history that the office's position belongs to, or
     *     {@link #UNKNOWN_ACCEPTANCE}
     * @param relayId the {@link Welcome#relayId} of the only relay that may accept the session, or {@link #ANY_RELAY}
     * @param progress what the office has spooled of a delivery from its position, which any relay may continue
     */
    record Hello(
            String officeId,
            byte[] secret,
            OfficeReport report,
            long schemaHash,
            long transferId,
            int spooledChunkCount,
            long processId,
            Availability availability,
            long acceptedMicros,
            long relayId,
            Peer peer,
            @Nullable TransferProgress progress)
            implements Message {
        public static final long ANY_RELAY = 0;

        /** Later than every acceptance, so that it causes no history to supersede the office's position. */
        public static final long UNKNOWN_ACCEPTANCE = Long.MAX_VALUE;

        /** Whether the office can receive deliveries. If not, the relay publishes the report's error and rejects it. */
        public enum Availability {
            AVAILABLE,
            DATABASE_UNAVAILABLE,
            /** The office is older than the previous release. */
            NEEDS_UPGRADE
        }

        /** Creates the message of an available office without a process id. */
        public Hello(
                String officeId,
                byte[] secret,
                OfficeReport report,
                long schemaHash,
                long transferId,
                int spooledChunkCount) {
            this(
                    officeId,
                    secret,
                    report,
                    schemaHash,
                    transferId,
                    spooledChunkCount,
                    0,
                    Availability.AVAILABLE,
                    UNKNOWN_ACCEPTANCE,
                    ANY_RELAY,
                    Peer.LOCAL,
                    null);
        }

        /** Creates the message of an office whose position and counts are unknown. */
        public static Hello ofUnavailable(
                String officeId, byte[] secret, Availability availability, String error, Peer peer) {
            return new Hello(
                    officeId,
                    secret,
                    new OfficeReport(Position.NONE, 0, 0, 0, 0, List.of(), false, error),
                    0,
                    0,
                    0,
                    0,
                    availability,
                    UNKNOWN_ACCEPTANCE,
                    ANY_RELAY,
                    peer,
                    null);
        }
    }

    /**
     * Asks whether a relay has been ready for the last {@code minReadyMillis}, in a history whose {@link
     * Welcome#acceptedMicros} is at least {@code minAcceptedMicros}. It answers {@link Heartbeat}. Another probe may follow.
     */
    record Probe(int minReadyMillis, long minAcceptedMicros) implements Message {
        /** Creates a probe for a relay of any history. */
        public Probe(int minReadyMillis) {
            this(minReadyMillis, 0);
        }
    }

    /** An operator's command as JSON. The relay answers with {@link AdminResponse}s. */
    record AdminRequest(byte[] secret, String json) implements Message {}

    /** One part of the answer to an {@link AdminRequest}. */
    record AdminResponse(String json, boolean last) implements Message {}

    /**
     * Accepts an office. Rows follow one schema until {@link NewSchema}. The office migrates to it in the transaction of
     * the next delivery.
     *
     * @param schema null if the office's stored schema is current
     * @param acceptedMicros when an operator last accepted the relay's history, or 0
     * @param relayId identifies the relay's process
     */
    record Welcome(@Nullable Schema schema, long acceptedMicros, long relayId, Peer peer) implements Message {
        /** Creates the message of a relay without an id, whose history no operator has had to accept. */
        public Welcome(@Nullable Schema schema) {
            this(schema, 0, Hello.ANY_RELAY, Peer.LOCAL);
        }
    }

    /**
     * Replaces the connection's schema, as {@link Welcome} sets it, and cancels any unfinished delivery or comparison. It never
     * comes between {@link Commit} and {@link Ack}. {@code schema} may equal the previous one.
     */
    record NewSchema(Schema schema) implements Message {}

    /** Follows a schema in {@link Welcome} or {@link NewSchema}, if the office has {@link Capability#COMPARED_KEYS} and the relay has compared a key. */
    record ComparedKeys(KeyComparisons comparisons) implements Message {}

    /**
     * Precedes the {@link Commit} of a delivery in which rows of {@code table} have other keys than at its start. A table may have several.
     *
     * @param previousFormatHash the {@link KeyFormat#computeHash} of the previous keys
     * @param isCopy whether a row that no message lists had a key with the text of its present one
     */
    record KeyOrigins(int table, long previousFormatHash, boolean isCopy, List<KeyOrigin> origins) implements Message {}

    /** Precedes the {@link Commit} of a delivery that may need the operator's {@code declaration} for {@code table}. */
    record DeclaredKey(int table, KeyDeclaration declaration) implements Message {}

    /** Precedes the closing of a connection by the relay. */
    record Rejection(Reason reason, String detail) implements Message {
        /** The category of a rejection. */
        public enum Reason {
            /** This relay cannot serve now; another one may. */
            UNAVAILABLE,
            UNAUTHORIZED,
            /** The office's position is from a history that the source no longer has. */
            FOREIGN_HISTORY,
            PROTOCOL_ERROR,
            /** An operator accepted a history. The office reconnects to the same relay, for its new {@link Welcome}. */
            HISTORY_ACCEPTED,
            /** The relay does not have the {@link Hello#relayId}. */
            OTHER_RELAY,
            /** The edge does not serve this office; another edge or a central relay may. */
            OUTSIDE_SCOPE
        }
    }

    /**
     * Sent by each side after {@link #INTERVAL_MILLIS} without another message.
     *
     * @param ready false from a relay that is not current with the source: the office moves if another relay is ready
     */
    record Heartbeat(boolean ready) implements Message {
        public static final int INTERVAL_MILLIS = 700;
    }

    /**
     * Starts or resumes a delivery, which the office applies only if its position equals {@code from}.
     *
     * @param transferId nonzero if the delivery can resume on a later connection to the same relay
     * @param firstChunkIndex 0 to discard the spool, otherwise the {@link Hello#spooledChunkCount} to continue from
     * @param expectedRowCount an estimate, for progress and for choosing a strategy
     */
    record Begin(Position from, long transferId, int firstChunkIndex, long expectedRowCount) implements Message {}

    /**
     * Rows or keys of one table, encoded by {@link ChunkCodec}.
     *
     * <p>A delivery has inserts and updates in table order, then deletes in reverse table order, and names a key once. A
     * resumed delivery is several such sequences, in which the last operation on a key decides.
     *
     * @param changedColumns for an update, a superset of the columns that differ from the version that the office was last
     *     sent; null if unknown. The rows are complete, except in a {@link PartialChunk}.
     * @param rowCount may be 0
     */
    record Chunk(int table, Operation operation, @Nullable BitSet changedColumns, int rowCount, byte[] payload)
            implements Message {}

    /**
     * Precedes Hello if the previous connection ended within a chunk.
     *
     * @param frameLength the length of the body of the chunk's frame
     * @param byteCount how many bytes of that body the office has
     * @param digest the {@link Token#computeDigest} of those bytes
     */
    record ChunkPrefix(int frameLength, int byteCount, String digest) implements Message {}

    /**
     * Follows a chunk on a slow link, if the office has {@link Capability#TRANSFER_PROGRESS}. It states that the chunks so far have every
     * insert and update in {@code range} of the delivery from {@code from} to {@code target}.
     */
    record TransferProgress(Position from, Position target, long schemaHash, KeyRange range) implements Message {}

    /** Precedes a {@link Begin} whose chunks follow the spooled rows in the range of {@link Hello#progress}. */
    record ProgressContinuation() implements Message {}

    /** Replaces the bytes of a chunk's frame that {@link ChunkPrefix} describes. The rest of that frame follows it. */
    record ChunkContinuation() implements Message {}

    /**
     * Completes a delivery.
     *
     * @param to equals the delivery's start position in a repair of an idle office, and is {@link Position#NONE} if the
     *     delivery empties an office whose token is suspended
     * @param officeAbsent whether the offices table has no row for the token's office, which must then erase the removed
     *     values from its files before it acknowledges
     * @param repairChunkCount the number of leading chunks that only undo the office's own differences from its slice
     */
    record Commit(Position to, boolean officeAbsent, int repairChunkCount) implements Message {
        public Commit(Position to) {
            this(to, false);
        }

        public Commit(Position to, boolean officeAbsent) {
            this(to, officeAbsent, 0);
        }
    }

    /**
     * Precedes the Commit of a delivery that may shrink a table with a limit.
     *
     * @param removedTableIds the tables that the delivery's migration may remove only if they are empty
     */
    record RemovalLimits(List<TableLimit> limits, List<Long> removedTableIds) implements Message {
        public static final RemovalLimits NONE = new RemovalLimits(List.of(), List.of());
    }

    /**
     * Replaces {@link Ack} if the delivery was rolled back, because it removed {@code removedCount} of {@code rowCount} rows.
     *
     * @param removedTableName replaces {@code table} if the delivery's schema lacks the table
     */
    record RemovalRefused(
            int table,
            long removedCount,
            long rowCount,
            @Nullable String removedTableName) implements Message {}

    /** Confirms that a delivery is durable. An office that fails to apply one closes the connection instead. */
    record Ack(OfficeReport report, @Nullable ApplyReport apply) implements Message {
        public Ack(OfficeReport report) {
            this(report, null);
        }
    }

    /** Reports a change between deliveries, such as the result of a retry. */
    record Status(OfficeReport report) implements Message {}

    /** One page of the office's complete exception list, which it sends after {@link Welcome} and after a change. */
    record ExceptionPage(boolean first, boolean last, List<ExceptionEntry> entries) implements Message {}

    /**
     * An office's next writes, for a relay with {@link Capability#OFFICE_WRITES}, which answers with {@link WriteResult}. A stream
     * starts at the office's first write without a receipt, and the relay decides its batches only in order.
     *
     * @param streamId random
     * @param batchIndex counts the stream's batches from 0
     * @param signature see {@link WriteSigner}
     */
    record WriteBatch(long streamId, long batchIndex, List<OfficeWrite> writes, Settlement settlement, byte[] signature)
            implements Message {
        /** The most that an office leaves unanswered, as the sum of {@link #computeWeight}. One write may weigh more. */
        public static final int MAX_WINDOW_BYTES = 768 * 1024;

        /** Returns an upper bound of the bytes that {@code write} takes in a frame. */
        public static long computeWeight(OfficeWrite write) {
            String texts = write.writeId() + write.operations() + Objects.requireNonNullElse(write.lostResult(), "");
            return 80L + texts.getBytes(StandardCharsets.UTF_8).length;
        }

        /** Returns an upper bound of the length of this message's frame. */
        public long computeWeight() {
            return 80L
                    + signature.length
                    + writes.stream().mapToLong(WriteBatch::computeWeight).sum();
        }
    }

    /**
     * Answers a {@link WriteBatch}. The outcome of each write reaches the office as a receipt, in a delivery.
     *
     * @param error empty if the source has decided every write. Otherwise the stream has ended, and the office starts another.
     */
    record WriteResult(long streamId, long batchIndex, String error) implements Message {
        public static WriteResult forBatch(WriteBatch batch, String error) {
            return new WriteResult(batch.streamId(), batch.batchIndex(), error);
        }
    }

    /**
     * Precedes {@link Welcome} if the source has lost the position of an office with {@link Capability#OFFICE_WRITES}. That office
     * sends the writes again whose receipts it got outside this history.
     *
     * @param epochEnds the last horizon of each epoch of the source's history
     */
    record SourceHistory(List<Position> epochEnds) implements Message {}

    /** Makes the office retry its parked, held and retained rows now. */
    record RetryParked() implements Message {}

    /**
     * Sent by an office. The relay echoes it between two deliveries, once the office has acknowledged everything that the source
     * committed before the relay received it. It may omit the echo if it has a later check.
     *
     * @param sentMillis the office's clock, in milliseconds since 1970
     */
    record FreshnessCheck(long sentMillis) implements Message {
        public static final int INTERVAL_MILLIS = 10_000;
    }

    /** Sent by a relay to an office with {@link Capability#PING}, which echoes it at once. */
    record Ping() implements Message {}

    /** Replaces the office's token. */
    record NewToken(String token) implements Message {}

    /**
     * Asks what the office really holds. The first query of a comparison opens a read snapshot of the office database,
     * before any later message is processed, and ends the previous comparison. Later queries read the same snapshot.
     */
    record ComparisonRequest(long comparisonId, ComparisonQuery query) implements Message {}

    /** One page of the answer that {@link ComparisonScanner} computes. */
    record ComparisonPage(long comparisonId, byte[] data, boolean last) implements Message {}

    /** Releases the read snapshot of a comparison. */
    record EndComparison(long comparisonId) implements Message {}
}
