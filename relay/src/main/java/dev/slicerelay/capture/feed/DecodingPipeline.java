package dev.slicerelay.capture.feed;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Adds journal tuples to one batch, in order. Full blocks of tuples are decoded, and partitioned if the batch has spilled, on other
 * threads while the caller reads further. Not thread-safe.
 */
final class DecodingPipeline {
    private static final int BLOCK_BYTES = 256 << 10;
    private static final int MAX_PENDING_BYTES = 8 * BLOCK_BYTES;

    private final RecordDecoder decoder;
    private final JournalBatch batch;
    private final Queue<PendingBlock> pendingBlocks = new ArrayDeque<>();
    private List<JournalTuple> tuples = new ArrayList<>();
    private long tupleBytes;
    private long pendingBytes;

    /** Each record is either in {@code records} or in {@code partitionedImages}. */
    private record DecodedBlock(
            List<RecordDecoder.ChangeRecord> records, Int2ObjectMap<SpillFile.EncodedEntries> partitionedImages) {}

    private record PendingBlock(CompletableFuture<DecodedBlock> decoded, long byteCount) {}

    DecodingPipeline(RecordDecoder decoder, JournalBatch batch) {
        this.decoder = decoder;
        this.batch = batch;
    }

    void addTuple(JournalTuple tuple) throws IOException {
        tuples.add(tuple);
        tupleBytes += tuple.countBytes();
        if (tupleBytes >= BLOCK_BYTES) {
            submitBlock();
            drainBlocks(MAX_PENDING_BYTES);
        }
    }

    /** Adds tuples to a batch that has spilled, on the caller's thread. Calls of this method may overlap. */
    void addBlock(List<JournalTuple> block) throws IOException {
        DecodedBlock decoded =
                prepareBlock(decoder.copyDecoder().decodeTuples(block, batch.reads(), batch.keyUpdates()), true);
        batch.changes().addPartitionedImages(decoded.partitionedImages());
    }

    void finishBatch() throws IOException {
        drainBlocks(0);
        addRecords(decoder.decodeTuples(tuples, batch.reads(), batch.keyUpdates()));
        batch.changes().reduceCounts();
    }

    private void submitBlock() {
        List<JournalTuple> block = tuples;
        RecordDecoder blockDecoder = decoder.copyDecoder();

        boolean isSpilled = batch.changes().isSpilled();
        pendingBlocks.add(new PendingBlock(
                CompletableFuture.supplyAsync(
                        () -> prepareBlock(
                                blockDecoder.decodeTuples(block, batch.reads(), batch.keyUpdates()), isSpilled),
                        Thread::startVirtualThread),
                tupleBytes));
        pendingBytes += tupleBytes;
        tuples = new ArrayList<>();
        tupleBytes = 0;
    }

    private DecodedBlock prepareBlock(List<RecordDecoder.ChangeRecord> records, boolean isSpilled) {
        if (!isSpilled) {
            return new DecodedBlock(records, Int2ObjectMaps.emptyMap());
        }
        return new DecodedBlock(List.of(), batch.changes().partitionImages(records));
    }

    private void drainBlocks(long remainingBytes) throws IOException {
        while (pendingBytes > remainingBytes) {
            PendingBlock block = pendingBlocks.remove();
            pendingBytes -= block.byteCount();
            DecodedBlock decoded = block.decoded().join();
            addRecords(decoded.records());
            batch.changes().addPartitionedImages(decoded.partitionedImages());
        }
    }

    private void addRecords(List<RecordDecoder.ChangeRecord> records) throws IOException {
        for (RecordDecoder.ChangeRecord record : records) {
            batch.changes().addRecord(record);
        }
    }
}
