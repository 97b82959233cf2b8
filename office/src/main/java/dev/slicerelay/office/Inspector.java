package dev.slicerelay.office;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.protocol.InventoryQuery;
import dev.slicerelay.protocol.InventoryScanner;
import dev.slicerelay.protocol.Message;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One inspection: a read snapshot whose queries run on an executor while deliveries continue. */
final class Inspector {
    private final long inspectionId;
    private final InventoryScanner scanner;
    private final OfficeDatabase.Inspection snapshot;
    private final Executor executor;
    private final RelayLink link;

    private volatile boolean cancelled;

    Inspector(
            long inspectionId,
            Schema schema,
            OfficeDatabase database,
            SpillBuffer cache,
            Executor executor,
            RelayLink link) {
        this.inspectionId = inspectionId;
        this.scanner = new InventoryScanner(schema, this::scanTable, cache);
        this.snapshot = database.openInspection(schema);
        this.executor = executor;
        this.link = link;
    }

    long getInspectionId() {
        return inspectionId;
    }

    /** Queues a query. If it fails, the executor calls {@code failureHandler} and closes the link. */
    void submitQuery(InventoryQuery query, Consumer<Throwable> failureHandler) {
        executor.execute(() -> {
            try {
                scanner.answerQuery(query, this::sendPage);
            } catch (RuntimeException | OutOfMemoryError e) {
                if (!cancelled) {
                    failureHandler.accept(e);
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

    private void scanTable(int table, Consumer<Row> consumer) {
        snapshot.scanTable(table, row -> {
            checkNotCancelled();
            consumer.accept(row);
        });
    }

    private void sendPage(byte[] data, boolean last) {
        link.awaitWritable();
        checkNotCancelled();
        link.send(new Message.InventoryPage(inspectionId, data, last));
    }

    private void checkNotCancelled() {
        if (cancelled) {
            throw new CancellationException();
        }
    }
}
