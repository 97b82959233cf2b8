package dev.slicerelay.ledger.window;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.RowRangeReader;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One office's slice at one horizon, readable while the store advances. One thread uses it at a time.
 *
 * <p>Each read takes the store's read lock briefly, and first copies the old state of the rows that later batches changed
 * for this office into an overlay. A row's state at the horizon is its overlay entry, or else its current state. The
 * writer pays nothing for a view, and the overlay grows only with this office's changes while the view is open.
 *
 * <p>An owner that waits for another process must {@link #suspend} the view, which may then be revoked, or else detach it.
 */
public final class SliceView implements AutoCloseable {
    /** The number of row ids that are read under one lock. It is also the size of a bitmap container. */
    public static final int RANGE_ROW_COUNT = 1 << 16;

    /** The number of row ids in each range from which {@link #estimateRowCount} extrapolates. */
    private static final int SAMPLE_ROW_COUNT = 1024;

    private final Slices slices;
    private final Schema schema;
    private final BooleanSupplier isSchemaObsolete;
    private final Lock readLock;
    private final BatchWindow.Pin pin;
    private final int slot;
    private final Int2ObjectOpenHashMap<Overlay> overlays = new Int2ObjectOpenHashMap<>();

    /** Null while there are no overlays. */
    private @Nullable Batch lastOverlaidBatch;

    /** Replaces the pin and the store in a detached view. */
    private @Nullable SliceSnapshot snapshot;

    private record Overlay(RoaringBitmap rows, Int2LongOpenHashMap addresses) {}

    public SliceView(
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
    }

    public Position getPosition() {
        return pin.getPosition();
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

    public BatchWindow.Pin getPin() {
        return pin;
    }

    /** Frees the view's memory and allows its revocation. The caller must not read it until {@link #tryResume} succeeds. */
    public void suspend() {
        overlays.clear();
        lastOverlaidBatch = null;
        if (snapshot != null) {
            snapshot.clearCache();
        }
        pin.suspend();
    }

    /** Ends a suspension, or returns false if the view was revoked. The addresses that it gave are then invalid too. */
    public boolean tryResume() {
        return isDetached() || pin.tryResume();
    }

    /** Implements {@code Ledger.detachView}, and takes ownership of {@code storage}. */
    public void detach(SpillBuffer storage) {
        SliceSnapshot copy = new SliceSnapshot(storage, pin.retainImages());
        try {
            copy.copyRows(this);
        } finally {
            snapshot = copy;
        }
        pin.close();
        suspend();
    }

    public boolean isDetached() {
        return snapshot != null;
    }

    /** Returns the number of ranges of row ids in which the slice may have rows of {@code table}. */
    public int countRanges(int table) {
        if (snapshot != null) {
            return snapshot.countRanges(table);
        }
        return slot == Slices.NOT_FOUND ? 0 : readStore(() -> Math.ceilDiv(slices.getRowLimit(table), RANGE_ROW_COUNT));
    }

    /** Visits the slice's rows of {@code table}. It may skip those whose version is from {@code changedAfter} or earlier. */
    public void scanRows(int table, long changedAfter, Slices.RowConsumer consumer) {
        int rangeCount = countRanges(table);
        for (int range = 0; range < rangeCount; range++) {
            scanRange(table, range * RANGE_ROW_COUNT, changedAfter, consumer);
        }
    }

    /** Counts the slice's rows of {@code table}. It may stop once it has reached {@code maxRowCount}. */
    public long countRows(int table, long maxRowCount) {
        long[] rowCount = {0};
        int rangeCount = countRanges(table);
        for (int range = 0; range < rangeCount && rowCount[0] < maxRowCount; range++) {
            scanRange(table, range * RANGE_ROW_COUNT, -1, (_, _) -> rowCount[0]++);
        }
        return rowCount[0];
    }

    /** Estimates how many rows {@link #scanRows} visits in all tables. It stops counting beyond {@code maxRowCount}. */
    public long estimateRowCount(long changedAfter, long maxRowCount) {
        long rowCount = 0;
        for (int table = 0; table < schema.tables().size(); table++) {
            int rangeCount = countRanges(table);
            for (int range = 0; range < rangeCount && rowCount <= maxRowCount; range++) {
                rowCount += estimateRangeRowCount(table, range * RANGE_ROW_COUNT, changedAfter);
            }
        }
        return rowCount;
    }

    private int estimateRangeRowCount(int table, int fromRow, long changedAfter) {
        return readStore(() -> {
            int[] sampledCount = {0};
            slices.scanRows(
                    table, fromRow, fromRow + SAMPLE_ROW_COUNT, slot, changedAfter, (_, _) -> sampledCount[0]++);
            return sampledCount[0]
                    * Math.ceilDiv(Math.min(RANGE_ROW_COUNT, slices.getRowLimit(table) - fromRow), SAMPLE_ROW_COUNT);
        });
    }

    /** As {@link #scanRows}, for the range that starts at {@code fromRow}. */
    public void scanRange(int table, int fromRow, long changedAfter, Slices.RowConsumer consumer) {
        if (snapshot != null) {
            snapshot.scanRange(table, fromRow, consumer);
            return;
        }
        Overlay overlay = getOverlay(table);
        IntArrayList rows = new IntArrayList();
        LongArrayList addresses = new LongArrayList();
        int toRow = fromRow + Math.min(RANGE_ROW_COUNT, Integer.MAX_VALUE - fromRow);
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

    /** Returns the rows that changed for the office between the view's horizon and the head. The view owns the result. */
    public RoaringBitmap findLaterChangedRows(int table) {
        updateOverlays();
        return getOverlay(table).rows();
    }

    /**
     * Reads the range that starts at {@code firstRow} for all offices, in parts, and each at the head instead of the view's horizon.
     * Returns no part if they would exceed {@code maxByteCount}.
     */
    public List<ChangeSet> readStoredRange(int table, int firstRow, long maxByteCount) {
        RowRangeReader reader = new RowRangeReader(slices);
        List<ChangeSet> parts = new ArrayList<>();
        int endRow = firstRow + readStore(() -> Math.min(RANGE_ROW_COUNT, slices.getRowLimit(table) - firstRow));
        long byteCount = 0;
        for (int row = firstRow; row < endRow && byteCount <= maxByteCount; ) {
            int fromRow = row;
            int toRow = fromRow + Math.min(endRow - fromRow, readStore(reader::getMaxRangeLength));
            parts.add(readStore(() -> reader.readRange(table, fromRow, toRow)));
            byteCount += parts.getLast().getByteCount();
            row = toRow;
        }
        return byteCount <= maxByteCount ? parts : List.of();
    }

    /** Returns the row id of each of {@code keys}, or {@link Slices#NOT_FOUND} for one outside the slice. */
    public int[] findRows(int table, List<byte[]> keys) {
        Overlay overlay = getOverlay(table);
        return readStore(() -> keys.stream()
                .mapToInt(key -> slices.findRow(table, key))
                .map(row -> row == Slices.NOT_FOUND || findAddress(table, overlay, row) == RowImages.ABSENT
                        ? Slices.NOT_FOUND
                        : row)
                .toArray());
    }

    /** Returns the address of each of {@code rows}, or {@link RowImages#ABSENT} for one outside the slice. */
    public long[] findAddresses(int table, int... rows) {
        SliceSnapshot copy = snapshot;
        if (copy != null) {
            return Arrays.stream(rows)
                    .mapToLong(row -> copy.findAddress(table, row))
                    .toArray();
        }
        Overlay overlay = getOverlay(table);
        return readStore(() -> Arrays.stream(rows)
                .mapToLong(row -> findAddress(table, overlay, row))
                .toArray());
    }

    private long findAddress(int table, Overlay overlay, int row) {
        if (overlay.rows().contains(row)) {
            return overlay.addresses().getOrDefault(row, RowImages.ABSENT);
        }
        return slices.getSets().containsOffice(slices.getSet(table, row), slot)
                ? slices.getAddress(table, row)
                : RowImages.ABSENT;
    }

    @Override
    public void close() {
        pin.close();
        try (SliceSnapshot _ = snapshot) {
            snapshot = null;
        }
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
        Batch start = lastOverlaidBatch == null ? pin.getBatch() : lastOverlaidBatch;
        for (Batch batch = start.getNext(); batch != null; batch = batch.getNext()) {
            batch.getChanges().scanChanges(slot, (table, row, oldAddress, _) -> {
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
