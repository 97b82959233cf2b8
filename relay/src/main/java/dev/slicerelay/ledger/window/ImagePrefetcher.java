package dev.slicerelay.ledger.window;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Passes rows to a consumer that reads their images, in groups, which overlaps the cache misses. Not thread-safe. */
public final class ImagePrefetcher implements Slices.RowConsumer {
    private final RowImages images;
    private final Slices.RowConsumer consumer;
    private final IntArrayList rows = new IntArrayList();
    private final LongArrayList addresses = new LongArrayList();

    public ImagePrefetcher(RowImages images, Slices.RowConsumer consumer) {
        this.images = images;
        this.consumer = consumer;
    }

    @Override
    public void accept(int row, long address) {
        rows.add(row);
        addresses.add(address);
        if (rows.size() == Prefetcher.GROUP_SIZE) {
            flushRows();
        }
    }

    /** Passes the remaining rows to the consumer. */
    public void flushRows() {
        images.prefetchImages(addresses.toLongArray());
        for (int index = 0; index < rows.size(); index++) {
            consumer.accept(rows.getInt(index), addresses.getLong(index));
        }
        rows.clear();
        addresses.clear();
    }
}
