package dev.slicerelay.ledger;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.Prefetcher;
import dev.slicerelay.store.RowImages;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * One office's slice at one horizon, readable while the store advances. One thread uses it at a time.
 *
 * <p>Each read takes the store's read lock briefly, and first copies the old state of the rows that later batches changed
 * for this office into an overlay. A row's state at the horizon is its overlay entry, or else its current state. The
 * writer pays nothing for a view, and the overlay grows only with this office's changes while the view is open.
 */
public final class SliceView implements AutoCloseable {
    private static final int ROWS_PER_LOCK = 1 << 16;

    private final Slices slices;
    private final Schema schema;
    private final BooleanSupplier isSchemaObsolete;
    private final Lock readLock;
    private final BatchWindow.Pin pin;
    private final int slot;
    private final Int2ObjectOpenHashMap<Overlay> overlays = new Int2ObjectOpenHashMap<>();
    private Batch lastOverlaidBatch;

    private record Overlay(RoaringBitmap rows, Int2LongOpenHashMap addresses) {}

    /** Receives a row id, the address of its version, and a cursor over that version. */
    @FunctionalInterface
    interface ImageConsumer {
        void accept(int row, long address, Row values);
    }

    SliceView(
            Slices slices,
            Schema schema,
            BooleanSupplier isSchemaObsolete,
            Lock readLock,
            BatchWindow.Pin pin,
            int slot) {
        this.schema = schema;
        this.isSchemaObsolete = isSchemaObsolete;
        this.slices = slices;
        this.readLock = readLock;
        this.pin = pin;
        this.slot = slot;
        lastOverlaidBatch = pin.getBatch();
    }

    public Position getPosition() {
        return pin.getBatch().getPosition();
    }

    public int getSlot() {
        return slot;
    }

    public Schema getSchema() {
        return schema;
    }

    public RowImages getImages() {
        return slices.getImages();
    }

    BatchWindow.Pin getPin() {
        return pin;
    }

    /** Visits all of the slice's rows of {@code table} with their values. */
    void scanImages(int table, ImageConsumer consumer) {
        RowReader reader = new RowReader(getSchema().getTable(table).columns());
        IntArrayList rows = new IntArrayList();
        LongArrayList addresses = new LongArrayList();
        // One office's rows are scattered over the image log, so their cache misses are overlapped.
        Runnable flushGroup = () -> {
            getImages().prefetchImages(addresses.toLongArray());
            for (int index = 0; index < rows.size(); index++) {
                long address = addresses.getLong(index);
                consumer.accept(
                        rows.getInt(index), address, reader.wrap(getImages().readImage(address)));
            }
            rows.clear();
            addresses.clear();
        };
        scanRows(table, -1, (row, address) -> {
            rows.add(row);
            addresses.add(address);
            if (rows.size() == Prefetcher.GROUP_SIZE) {
                flushGroup.run();
            }
        });
        flushGroup.run();
    }

    /** Visits the slice's rows of {@code table}. It may skip those whose version is from {@code changedAfter} or earlier. */
    void scanRows(int table, long changedAfter, Slices.RowConsumer consumer) {
        Overlay overlay = getOverlay(table);
        IntArrayList rows = new IntArrayList();
        LongArrayList addresses = new LongArrayList();
        int rowLimit = slot == Slices.NOT_FOUND ? 0 : readStore(() -> slices.getRowLimit(table));
        for (int start = 0; start < rowLimit; start += ROWS_PER_LOCK) {
            int fromRow = start;
            int toRow = Math.min(rowLimit, fromRow + ROWS_PER_LOCK);
            rows.clear();
            addresses.clear();
            int count = readStore(() -> {
                slices.scanRows(table, fromRow, toRow, slot, changedAfter, (row, address) -> {
                    rows.add(row);
                    addresses.add(address);
                });
                return rows.size();
            });
            boolean overlaid = overlay.rows().intersects(fromRow, toRow);
            for (int index = 0; index < count; index++) {
                if (!overlaid || !overlay.rows().contains(rows.getInt(index))) {
                    consumer.accept(rows.getInt(index), addresses.getLong(index));
                }
            }
            for (long row = overlay.rows().nextValue(fromRow);
                    row >= 0 && row < toRow;
                    row = overlay.rows().nextValue((int) row + 1)) {
                if (overlay.addresses().containsKey((int) row)) {
                    consumer.accept((int) row, overlay.addresses().get((int) row));
                }
            }
        }
    }

    /** Returns the row id of {@code key} if the row is in the slice, otherwise {@link Slices#NOT_FOUND}. */
    int findRow(int table, byte[] key) {
        return readStore(() -> {
            int row = slices.findRow(table, key);
            if (row == Slices.NOT_FOUND) {
                return row;
            }
            Overlay overlay = getOverlay(table);
            boolean inSlice = overlay.rows().contains(row)
                    ? overlay.addresses().containsKey(row)
                    : slices.getSets().containsOffice(slices.getSet(table, row), slot);
            return inSlice ? row : Slices.NOT_FOUND;
        });
    }

    /** Returns the address of each of {@code rows}, which are in the slice. */
    long[] findAddresses(int table, int... rows) {
        Overlay overlay = getOverlay(table);
        return readStore(() -> Arrays.stream(rows)
                .mapToLong(row ->
                        overlay.rows().contains(row) ? overlay.addresses().get(row) : slices.getAddress(table, row))
                .toArray());
    }

    /** Returns the key of a row that exists at a pinned horizon. */
    byte[] readKey(int table, int row) {
        return readStore(() -> slices.readKey(table, row));
    }

    @Override
    public void close() {
        pin.close();
    }

    private <T> T readStore(Supplier<T> read) {
        // The first call does nearly all the work, so that the writer does not wait for it.
        updateOverlays();
        readLock.lock();
        try {
            if (isSchemaObsolete.getAsBoolean()) {
                throw new IllegalStateException(
                        "the schema changed after horizon " + getPosition().horizon() + "; retry");
            }
            updateOverlays();
            return read.get();
        } finally {
            readLock.unlock();
        }
    }

    private void updateOverlays() {
        for (Batch batch = lastOverlaidBatch.getNext(); batch != null; batch = batch.getNext()) {
            batch.getIndex().scanChanges(slot, (table, row, oldAddress, _) -> {
                Overlay overlay = getOverlay(table);
                if (overlay.rows().checkedAdd(row) && oldAddress != RowImages.ABSENT) {
                    overlay.addresses().put(row, oldAddress);
                }
            });
            lastOverlaidBatch = batch;
        }
    }

    private Overlay getOverlay(int table) {
        return overlays.computeIfAbsent(table, _ -> new Overlay(new RoaringBitmap(), new Int2LongOpenHashMap()));
    }
}
