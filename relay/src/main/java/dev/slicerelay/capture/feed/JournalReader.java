package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.keys.KeyUpdates;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import dev.slicerelay.source.Source;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reads batches of change records with one decoder. Not thread-safe. */
public final class JournalReader {

    static final long MEMORY_LIMIT = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    /** Each group of batches costs one round trip to the source. */
    private static final long MIN_GROUP_BYTES = 1 << 20;

    private final Source source;
    private final List<Table> tables;
    private final Path spillDirectory;
    private final RecordDecoder decoder;

    @FunctionalInterface
    interface BatchConsumer {
        /** Must not use the reader's connection, which may be in the middle of a COPY. */
        void acceptBatch(JournalBatch batch) throws SQLException, IOException;
    }

    /** Consecutive batches that one check has shown to be complete. */
    private record Group(int batchCount, long byteCount) {}

    public JournalReader(Source source, RecordDecoder decoder, Path spillDirectory) {
        this.source = source;
        tables = decoder.listTables();
        this.spillDirectory = spillDirectory;
        this.decoder = decoder;
    }

    /**
     * Passes on the batch between each two consecutive elements of {@code horizons}, once it is known to be complete. While
     * the caller's thread consumes one group of batches, another thread reads the next. No read continues after the return.
     */
    void readBatches(Connection connection, List<Horizon> horizons, BatchConsumer consumer)
            throws SQLException, IOException {
        List<Horizon> remaining = horizons;
        while (remaining.size() > 1) {
            int largeIndex = JournalScan.findLargeBatch(connection, remaining).orElse(remaining.size());
            if (largeIndex > 1) {
                streamBatches(connection, remaining.subList(0, largeIndex), consumer);
            }
            if (largeIndex < remaining.size()) {
                scanBatch(connection, remaining.get(largeIndex - 1), createBatch(remaining.get(largeIndex)), consumer);
            }
            remaining = remaining.subList(largeIndex, remaining.size());
        }
    }

    private JournalBatch createBatch(Horizon end) {
        return new JournalBatch(
                end,
                decoder,
                new NetChange(tables, spillDirectory, MEMORY_LIMIT),
                new RequiredReads(),
                new KeyUpdates());
    }

    private void scanBatch(Connection connection, Horizon start, JournalBatch batch, BatchConsumer consumer)
            throws SQLException, IOException {
        try (NetChange changes = batch.changes();
                DecodingPipeline pipeline = new DecodingPipeline(decoder, batch)) {
            changes.spillCounts();
            new JournalScan(start, batch.horizon(), pipeline::addBlock).scanTuples(source, connection);
            requireCoverage(connection, start.position(), batch.horizon().position());
            consumer.acceptBatch(batch);
        }
    }

    private void streamBatches(Connection connection, List<Horizon> horizons, BatchConsumer consumer)
            throws SQLException, IOException {
        // The executor closes first, which waits for its task.
        try (GroupReader reader = new GroupReader(connection, horizons);
                ExecutorService executor = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("journal-reader").factory())) {
            Group group = reader.readGroup();
            while (reader.hasNextGroup()) {
                // Two groups with very large rows might not fit in the heap together.
                Future<Group> nextGroup = group.byteCount() <= MEMORY_LIMIT ? executor.submit(reader::readGroup) : null;
                reader.consumeGroup(group, consumer);
                group = nextGroup == null ? reader.readGroup() : awaitGroup(nextGroup);
            }
            reader.consumeGroup(group, consumer);
        }
    }

    /** As {@link #readBatches}, for the first {@code batchCount} batches between the horizons of {@code prefix}. */
    void continuePrefix(Connection connection, JournalPrefix prefix, int batchCount, BatchConsumer consumer)
            throws SQLException, IOException {
        Queue<JournalTuple> tuples = new ArrayDeque<>(prefix.tuples());
        for (int index = 1; index <= Math.min(batchCount, prefix.batchCount()); index++) {
            JournalBatch batch = createBatch(prefix.horizons().get(index));
            try (NetChange _ = batch.changes();
                    DecodingPipeline pipeline = new DecodingPipeline(decoder, batch)) {
                while (!tuples.isEmpty() && tuples.element().batchIndex() == index) {
                    pipeline.addTuple(tuples.remove());
                }
                pipeline.finishBatch();
                consumer.acceptBatch(batch);
            }
        }
        if (prefix.batchCount() < batchCount) {
            readBatches(connection, prefix.horizons().subList(prefix.batchCount(), batchCount + 1), consumer);
        }
    }

    /** Rethrows the reader's own exception, whose type decides between a retry and a rebuild. */
    private static Group awaitGroup(Future<Group> group) throws SQLException, IOException {
        try {
            return group.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case SQLException cause -> throw cause;
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException("cannot read the journal", e);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the journal read was interrupted", e);
        }
    }

    /** Divides the result of one journal query into groups of complete batches. */
    private final class GroupReader implements Closeable {
        private final Connection connection;
        private final List<Horizon> horizons;
        private final JournalStream tuples;

        /** The batches that are not consumed yet, in order. */
        private final Queue<JournalBatch> openBatches = new ConcurrentLinkedQueue<>();

        private int lastBatchIndex;
        private @Nullable JournalTuple nextTuple;

        GroupReader(Connection connection, List<Horizon> horizons) throws SQLException {
            this.connection = connection;
            this.horizons = horizons;
            tuples = new JournalStream(connection, horizons);
            nextTuple = tuples.readTuple();
        }

        boolean hasNextGroup() {
            return lastBatchIndex < horizons.size() - 1;
        }

        Group readGroup() throws SQLException, IOException {
            int firstIndex = lastBatchIndex;

            long groupBytes = 0;
            while (hasNextGroup() && groupBytes < MIN_GROUP_BYTES) {
                JournalBatch batch = createBatch(horizons.get(++lastBatchIndex));
                openBatches.add(batch);
                try (DecodingPipeline pipeline = new DecodingPipeline(decoder, batch)) {
                    while (nextTuple != null && nextTuple.batchIndex() == lastBatchIndex) {
                        groupBytes += nextTuple.countBytes();
                        pipeline.addTuple(nextTuple);
                        nextTuple = tuples.readTuple();
                    }
                    pipeline.finishBatch();
                }
            }
            requireCompleteGroup(
                    horizons.get(firstIndex).position(),
                    horizons.get(lastBatchIndex).position());
            return new Group(lastBatchIndex - firstIndex, groupBytes);
        }

        /** Passes on the batches of the oldest group. Another thread may be in {@link #readGroup} meanwhile. */
        void consumeGroup(Group group, BatchConsumer consumer) throws SQLException, IOException {
            for (int index = 0; index < group.batchCount(); index++) {
                consumer.acceptBatch(openBatches.element());
                openBatches.remove().changes().close();
            }
        }

        private void requireCompleteGroup(Position start, Position end) throws SQLException {
            if (hasNextGroup()) {
                try (Connection idleConnection = source.getPeerConnection(connection)) {
                    requireCoverage(idleConnection, start, end);
                }
            } else if (nextTuple == null) {
                requireCoverage(connection, start, end);
            } else {
                throw new IllegalStateException("the journal query returned records out of batch order");
            }
        }

        @Override
        public void close() throws IOException {
            for (JournalBatch batch : openBatches) {
                batch.changes().close();
            }
        }
    }

    /** TRUNCATE is not MVCC-safe, so only a snapshot taken after the read shows that the read missed nothing. */
    private static void requireCoverage(Connection connection, Position start, Position end) throws SQLException {
        if (!Horizons.coversRange(connection, start, end)) {
            throw new JournalGapException(start);
        }
    }
}
