package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;

/** Reads batches of change records under one catalog state. Not thread-safe. */
final class JournalReader {

    private static final long MEMORY_LIMIT =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    /** About what socket buffers hold, so that the source produces the next batches while these are applied. */
    private static final long MAX_PENDING_BYTES = 1 << 20;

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
        JournalQuery.TupleStream tuples = JournalQuery.queryTuples(connection, horizons);
        JournalTuple tuple = tuples.readTuple();
        Position start = horizons.getFirst().position();
        Queue<DecodingPipeline> pending = new ArrayDeque<>();
        long pendingBytes = 0;
        try {
            for (int index = 1; index < horizons.size(); index++) {
                if (pendingBytes > MAX_PENDING_BYTES) {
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
                DecodingPipeline pipeline = new DecodingPipeline(decoder, batch);
                pending.add(pipeline);
                while (tuple != null && tuple.batchIndex() == index) {
                    pendingBytes += tuple.countBytes();
                    pipeline.addTuple(tuple);
                    tuple = tuples.readTuple();
                }
                if (pending.size() > 1) {
                    pipeline.decodeAhead();
                }
            }
            if (tuple != null) {
                throw new IllegalStateException("the journal query returned records out of batch order");
            }
            requireCoverage(connection, start);
            drainBatches(pending, consumer);
        } finally {
            for (DecodingPipeline pipeline : pending) {
                pipeline.getBatch().changes().close();
            }
        }
    }

    /** TRUNCATE is not MVCC-safe, so only a snapshot taken after the read shows that the read missed nothing. */
    private static void requireCoverage(Connection connection, Position start) throws SQLException {
        if (Horizons.findHorizon(connection, start).isEmpty()) {
            throw new JournalGapException(start);
        }
    }

    private static void drainBatches(Queue<DecodingPipeline> pending, BatchConsumer consumer)
            throws SQLException, IOException {
        while (!pending.isEmpty()) {
            pending.element().finishBatch();
            consumer.acceptBatch(pending.element().getBatch());
            pending.remove().getBatch().changes().close();
        }
    }
}
