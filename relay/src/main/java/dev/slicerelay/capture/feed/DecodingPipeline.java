package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.feed.RecordDecoder.ChangeRecord;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds journal tuples to one batch, in order. Full blocks of tuples are decoded, and added if the batch has spilled, on other threads
 * while the caller reads further. Not thread-safe.
 */
final class DecodingPipeline implements Closeable {
    private static final int BLOCK_BYTES = 256 << 10;
    private static final int MAX_PENDING_BYTES = 16 * BLOCK_BYTES;

    private final RecordDecoder decoder;
    private final JournalBatch batch;
    private final OrderedTasks<DecodedBlock> tasks;
    private List<JournalTuple> tuples = new ArrayList<>();
    private long tupleBytes;
    private long blockCount;

    /** {@code records} are those that the batch still lacks. */
    private record DecodedBlock(long order, List<ChangeRecord> records) {}

    DecodingPipeline(RecordDecoder decoder, JournalBatch batch) {
        this.decoder = decoder;
        this.batch = batch;
        tasks = new OrderedTasks<>(
                MAX_PENDING_BYTES, block -> batch.changes().addRecords(block.order, block.records), _ -> {});
    }

    void addTuple(JournalTuple tuple) throws IOException {
        tuples.add(tuple);
        tupleBytes += tuple.countBytes();
        if (tupleBytes >= BLOCK_BYTES) {
            submitBlock();
        }
    }

    /** Adds tuples to a batch that has spilled, on the caller's thread. Calls of this method may overlap. */
    void addBlock(long order, List<JournalTuple> block) throws IOException {
        batch.changes().addRecords(order, decodeTuples(decoder.copyDecoder(), block));
    }

    void finishBatch() throws IOException {
        tasks.finishTasks();
        batch.changes().addRecords(blockCount, decodeTuples(decoder, tuples));
        batch.changes().reduceCounts();
    }

    private void submitBlock() throws IOException {
        List<JournalTuple> block = tuples;
        long order = blockCount++;
        boolean isSpilled = batch.changes().isSpilled();
        tasks.submitTask(tupleBytes, () -> {
            if (isSpilled) {
                addBlock(order, block);
                return new DecodedBlock(order, List.of());
            }
            return new DecodedBlock(order, decodeTuples(decoder.copyDecoder(), block));
        });
        tuples = new ArrayList<>();
        tupleBytes = 0;
    }

    private List<ChangeRecord> decodeTuples(RecordDecoder threadDecoder, List<JournalTuple> block) {
        return threadDecoder.decodeTuples(block, batch.reads(), batch.keyUpdates());
    }

    /** Waits for the blocks of an abandoned batch. */
    @Override
    public void close() throws IOException {
        tasks.close();
    }
}
