package dev.slicerelay.ledger.compare;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.window.ImagePrefetcher;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.ComparisonScanner;
import dev.slicerelay.store.rows.RowImages;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hashes rows of one table. Not thread-safe. */
final class RowHasher implements Slices.RowConsumer {
    private final RowImages images;
    private final Table table;
    private final HashConsumer consumer;
    private final @Nullable Consumer<byte[]> keyConsumer;
    private final RowReader reader;
    private final ImagePrefetcher prefetcher;

    /** Receives a row id, the row's bucket at {@link ComparisonQuery#MAX_DEPTH}, and its hash. */
    @FunctionalInterface
    interface HashConsumer {
        void accept(int row, int bucket, long hash);
    }

    RowHasher(SliceView view, int tableIndex, HashConsumer consumer) {
        this(view.getImages(), view.getSchema().getTable(tableIndex), consumer, null);
    }

    /** {@code keyConsumer} receives each row's key after {@code consumer} has received its hash. */
    RowHasher(RowImages images, Table table, HashConsumer consumer, @Nullable Consumer<byte[]> keyConsumer) {
        this.images = images;
        this.table = table;
        this.consumer = consumer;
        this.keyConsumer = keyConsumer;
        reader = new RowReader(table.columns());
        prefetcher = new ImagePrefetcher(images, this::hashRow);
    }

    @Override
    public void accept(int row, long address) {
        prefetcher.accept(row, address);
    }

    /** Passes the remaining rows to the consumer. */
    void flushRows() {
        prefetcher.flushRows();
    }

    private void hashRow(int row, long address) {
        reader.wrap(images.readImage(address));
        consumer.accept(
                row, ComparisonScanner.computeBucket(table, reader, ComparisonQuery.MAX_DEPTH), reader.computeHash());
        if (keyConsumer != null) {
            keyConsumer.accept(RowWriter.encodeKey(table, reader));
        }
    }
}
