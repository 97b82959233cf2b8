package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Reads batches of change records under one catalog state. Not thread-safe. */
final class JournalReader {

    /** The signature, flags and extension length of binary COPY. */
    private static final int COPY_HEADER_BYTES = 19;

    private static final long MEMORY_LIMIT =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    private final Source source;
    private final Schema schema;
    private final Path spillDirectory;
    private final RecordDecoder decoder;

    @FunctionalInterface
    interface BatchConsumer {
        /** Must not use the reader's connection, which may be in the middle of a COPY. */
        void acceptBatch(JournalBatch batch) throws SQLException, IOException;
    }

    /** The journal has lost records that the reader has not read, or belongs to another history. */
    static final class JournalGapException extends SQLException {
        JournalGapException(Position position) {
            super("the source's journal does not continue from horizon " + position.horizon());
        }
    }

    JournalReader(Source source, Schema schema, CatalogState state, Path spillDirectory) {
        this.source = source;
        this.schema = schema;
        this.spillDirectory = spillDirectory;
        decoder = new RecordDecoder(schema, state);
    }

    /**
     * Passes on the batch between each two consecutive elements of {@code horizons}, once it is known to be complete.
     *
     * @param skippedTables tables to report as unreadable without parsing their records
     */
    void readBatches(Connection connection, List<Horizon> horizons, BitSet skippedTables, BatchConsumer consumer)
            throws SQLException, IOException {
        CopyOut copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(buildQuery(horizons));
        ByteBuffer tuple = readTuple(copy, COPY_HEADER_BYTES);
        Position start = horizons.getFirst().position();
        Queue<JournalBatch> pending = new ArrayDeque<>();
        long pendingBytes = 0;
        try {
            for (int index = 1; index < horizons.size(); index++) {
                if (pendingBytes > MEMORY_LIMIT / 4) {
                    try (Connection idleConnection = source.getConnection()) {
                        requireCoverage(idleConnection, start);
                    }
                    drainBatches(pending, consumer);
                    pendingBytes = 0;
                    start = horizons.get(index - 1).position();
                }
                JournalBatch batch = new JournalBatch(
                        horizons.get(index), new NetChange(schema, spillDirectory, MEMORY_LIMIT), (BitSet)
                                skippedTables.clone());
                pending.add(batch);
                DecodingPipeline pipeline = new DecodingPipeline(decoder, batch);
                // The first field, after its length, is the index of the record's batch.
                while (tuple != null && tuple.getLong(tuple.position() + Integer.BYTES) == index) {
                    pendingBytes += tuple.remaining();
                    pipeline.addTuple(tuple);
                    tuple = readTuple(copy, 0);
                }
                pipeline.finishBatch();
            }
            if (tuple != null) {
                throw new IllegalStateException("the journal query returned records out of batch order");
            }
            requireCoverage(connection, start);
            drainBatches(pending, consumer);
        } finally {
            for (JournalBatch batch : pending) {
                batch.changes().close();
            }
        }
    }

    private static String buildQuery(List<Horizon> horizons) {
        List<String> snapshots =
                horizons.stream().map(horizon -> "'" + horizon.snapshot() + "'").toList();
        return "COPY (SELECT batch.index, xid, relation, old_row, new_row FROM unnest(ARRAY["
                + String.join(",", snapshots.subList(0, snapshots.size() - 1))
                + "]::pg_snapshot[], ARRAY[" + String.join(",", snapshots.subList(1, snapshots.size()))
                + "]::pg_snapshot[]) WITH ORDINALITY batch(earlier, later, index),"
                + " slicerelay.read_batch(earlier, later) record ORDER BY batch.index) TO STDOUT (FORMAT binary)";
    }

    /** TRUNCATE is not MVCC-safe, so only a snapshot taken after the read shows that the read missed nothing. */
    private static void requireCoverage(Connection connection, Position start) throws SQLException {
        if (Horizons.findHorizon(connection, start).isEmpty()) {
            throw new JournalGapException(start);
        }
    }

    private static void drainBatches(Queue<JournalBatch> pending, BatchConsumer consumer)
            throws SQLException, IOException {
        while (!pending.isEmpty()) {
            consumer.acceptBatch(pending.element());
            pending.remove().changes().close();
        }
    }

    /** Returns the next tuple after its field count, or null at the end. The server sends one tuple per message. */
    private static @Nullable ByteBuffer readTuple(CopyOut copy, int offset) throws SQLException {
        byte[] message = copy.readFromCopy();
        if (message == null) {
            return null;
        }
        ByteBuffer tuple = ByteBuffer.wrap(message).position(offset);
        boolean isTrailer = tuple.getShort() < 0;
        return isTrailer ? readTuple(copy, 0) : tuple;
    }
}
