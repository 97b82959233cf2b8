package dev.slicerelay.keys;

import dev.slicerelay.model.Schema;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of a store between two batches. */
public interface StoredRows {
    Schema getSchema();

    /** Returns null if {@code table} has no row with {@code key}. */
    byte @Nullable [] findImage(int table, byte[] key);

    void scanImages(int table, Consumer<byte[]> consumer);
}
