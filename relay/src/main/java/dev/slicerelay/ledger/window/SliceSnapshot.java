package dev.slicerelay.ledger.window;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The row ids and addresses of a {@link SliceView} in a temporary file, about four bytes a row. Like a {@code Plan}, it pins
 * only row images, so it costs no memory however long it is open. One thread uses it at a time.
 */
final class SliceSnapshot implements AutoCloseable {
    private final SpillBuffer storage;
    private final Runnable releaseImages;

    /** By table and by range of row ids. */
    private final List<List<SpillBuffer.Handle>> ranges = new ArrayList<>();

    private final Int2LongOpenHashMap cachedAddresses = new Int2LongOpenHashMap();
    private int cachedTable = Slices.NOT_FOUND;
    private int cachedRange;

    /** Takes ownership of {@code storage} and of the pin that {@code releaseImages} ends. */
    SliceSnapshot(SpillBuffer storage, Runnable releaseImages) {
        this.storage = storage;
        this.releaseImages = releaseImages;
    }

    void copyRows(SliceView view) {
        for (int table = 0; table < view.getSchema().tables().size(); table++) {
            List<SpillBuffer.Handle> tableRanges = new ArrayList<>();
            int rangeCount = view.countRanges(table);
            for (int range = 0; range < rangeCount; range++) {
                RangeWriter writer = new RangeWriter();
                view.scanRange(table, range * SliceView.RANGE_ROW_COUNT, -1, writer);
                tableRanges.add(storage.writeBytes(writer.output.toByteArray()));
            }
            ranges.add(tableRanges);
        }
    }

    int countRanges(int table) {
        return ranges.get(table).size();
    }

    /** Visits the rows of the range that contains {@code memberRow}. */
    void scanRange(int table, int memberRow, Slices.RowConsumer consumer) {
        ByteReader input =
                new ByteReader(storage.readBytes(ranges.get(table).get(memberRow / SliceView.RANGE_ROW_COUNT)));
        int row = 0;
        long address = 0;
        while (input.hasRemaining()) {
            row += (int) input.readSigned();
            address += input.readSigned();
            consumer.accept(row, address);
        }
    }

    /** Returns the address of {@code row}, or {@link RowImages#ABSENT}. It caches the row's range. */
    long findAddress(int table, int row) {
        if (table != cachedTable || row / SliceView.RANGE_ROW_COUNT != cachedRange) {
            cachedAddresses.clear();
            scanRange(table, row, cachedAddresses::put);
            cachedTable = table;
            cachedRange = row / SliceView.RANGE_ROW_COUNT;
        }
        return cachedAddresses.getOrDefault(row, RowImages.ABSENT);
    }

    void clearCache() {
        cachedTable = Slices.NOT_FOUND;
        cachedAddresses.clear();
        cachedAddresses.trim();
    }

    @Override
    public void close() {
        releaseImages.run();
        storage.close();
    }

    /** Writes each row id and address as the difference from the previous one. */
    private static final class RangeWriter implements Slices.RowConsumer {
        final ByteWriter output = new ByteWriter();
        private int previousRow;
        private long previousAddress;

        @Override
        public void accept(int row, long address) {
            output.writeSigned((long) row - previousRow);
            output.writeSigned(address - previousAddress);
            previousRow = row;
            previousAddress = address;
        }
    }
}
