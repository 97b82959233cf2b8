package dev.slicerelay.replica;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.keys.StoredRows;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.rows.RowImages;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of a store, for its capture thread. */
record SliceRows(Slices slices) implements StoredRows {
    @Override
    public Schema getSchema() {
        return slices.getDefinition().schema();
    }

    @Override
    public byte @Nullable [] findImage(int table, byte[] key) {
        int row = slices.findRow(table, key);
        return row == Slices.NOT_FOUND ? null : readImage(table, row);
    }

    @Override
    public void scanImages(int table, Consumer<byte[]> consumer) {
        for (int row = 0; row < slices.getRowLimit(table); row++) {
            byte[] image = readImage(table, row);
            if (image != null) {
                consumer.accept(image);
            }
        }
    }

    private byte @Nullable [] readImage(int table, int row) {
        long address = slices.getAddress(table, row);
        return address == RowImages.ABSENT ? null : slices.getImages().readImage(address);
    }
}
