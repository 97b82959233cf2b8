package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.RecordBatch;
import dev.slicerelay.sqlitefile.SortedRun;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one group of batches in the common pool while the caller merges another. An abandoned reader needs no clean-up, because
 * its one task ends by itself.
 */
final class ReadAheadReader implements SortedRun.Reader {
    private static final int GROUP_BATCH_COUNT = 5;

    private final BatchSource source;
    private BatchGroup current = new BatchGroup();
    private ForkJoinTask<BatchGroup> next;
    private int batchIndex;

    /** One thread at a time calls it. */
    interface BatchSource {
        /** Returns false at the end. */
        boolean fillBatch(RecordBatch batch) throws IOException;
    }

    ReadAheadReader(BatchSource source) {
        this.source = source;
        next = new BatchGroup().startFilling(source);
    }

    @Override
    public @Nullable RecordBatch readBatch() throws IOException {
        if (batchIndex == current.count) {
            BatchGroup filled = next.join();
            if (filled.failure instanceof IOException failure) {
                throw failure;
            }
            if (filled.failure instanceof RuntimeException failure) {
                throw failure;
            }
            if (filled.count == 0) {
                return null;
            }
            next = current.startFilling(source);
            current = filled;
            batchIndex = 0;
        }
        return current.batches[batchIndex++];
    }

    private static final class BatchGroup {
        final RecordBatch[] batches = new RecordBatch[GROUP_BATCH_COUNT];
        int count;

        @Nullable
        Exception failure;

        BatchGroup() {
            Arrays.setAll(batches, _ -> new RecordBatch());
        }

        ForkJoinTask<BatchGroup> startFilling(BatchSource source) {
            return ForkJoinTask.adapt(() -> fillBatches(source), this).fork();
        }

        private void fillBatches(BatchSource source) {
            try {
                count = 0;
                while (count < batches.length && source.fillBatch(batches[count])) {
                    count++;
                }
            } catch (IOException | RuntimeException e) {
                failure = e;
            }
        }
    }
}
