package dev.slicerelay.office;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OutboxReader;
import dev.slicerelay.protocol.AppliedWrite;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.ComparisonScanner;
import dev.slicerelay.protocol.DiscardedRows;
import dev.slicerelay.protocol.Message;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One comparison: a read snapshot whose queries run on an executor while deliveries continue. */
final class ComparisonResponder {
    /** An empty page after this many rows shows the relay that a long scan makes progress. */
    private static final int PROGRESS_ROW_COUNT = 1 << 16;

    private static final int WRITE_PAGE_BYTES = 32 << 10;

    private final long comparisonId;
    private final OfficeDatabase database;
    private final ComparisonScanner scanner;
    private final OfficeDatabase.ComparisonSnapshot snapshot;
    private final Executor executor;
    private final RelayLink link;

    private long scannedRowCount;
    private volatile boolean cancelled;

    ComparisonResponder(
            long comparisonId,
            Schema schema,
            OfficeDatabase database,
            SpillBuffer cache,
            Executor executor,
            RelayLink link) {
        this.comparisonId = comparisonId;
        this.database = database;
        this.scanner = new ComparisonScanner(schema, this::scanTable, cache);
        this.snapshot = database.openComparison(schema);
        this.executor = executor;
        this.link = link;
    }

    long getComparisonId() {
        return comparisonId;
    }

    /** Queues a query. If it fails, the executor closes the link, and calls {@code failureHandler} unless the database cancelled it. */
    void submitQuery(ComparisonQuery query, Consumer<Throwable> failureHandler) {
        if (query.expectsDifferences()) {
            snapshot.markAsReconciliation();
        }
        executor.execute(() -> {
            try {
                if (query.epochEnds() != null) {
                    sendLostWrites(query.epochEnds());
                    return;
                }
                List<DiscardedRows> trailer = query.scopes().isEmpty() ? List.of() : snapshot.listDiscardedRows();
                scanner.answerQuery(
                        query,
                        (page, last) -> sendPage(last ? DiscardedRows.appendTrailer(page, trailer) : page, last));
            } catch (RuntimeException | OutOfMemoryError e) {
                if (!cancelled) {
                    if (!(e instanceof CancellationException)) {
                        failureHandler.accept(e);
                    }
                    link.close();
                }
            }
        });
    }

    /** Cancels the queries and releases the snapshot. */
    void close() {
        cancelled = true;
        executor.execute(() -> {
            snapshot.close();
            scanner.close();
        });
    }

    private void sendLostWrites(List<Position> epochEnds) {
        byte[] answer;
        try (OutboxReader outbox = database.openOutbox()) {
            answer = AppliedWrite.encodeList(outbox.listLostWrites(epochEnds));
        }
        for (int start = 0; start < answer.length; start += WRITE_PAGE_BYTES) {
            int end = Math.min(answer.length, start + WRITE_PAGE_BYTES);
            sendPage(Arrays.copyOfRange(answer, start, end), end == answer.length);
        }
    }

    private void scanTable(int table, Consumer<Row> consumer) {
        snapshot.scanTable(table, row -> {
            checkNotCancelled();
            consumer.accept(row);
            if (++scannedRowCount % PROGRESS_ROW_COUNT == 0) {
                sendPage(new byte[0], false);
            }
        });
    }

    private void sendPage(byte[] data, boolean last) {
        link.awaitWritable();
        checkNotCancelled();
        link.send(new Message.ComparisonPage(comparisonId, data, last));
    }

    private void checkNotCancelled() {
        if (cancelled) {
            throw new CancellationException();
        }
    }
}
