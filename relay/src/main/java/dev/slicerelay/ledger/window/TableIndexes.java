package dev.slicerelay.ledger.window;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Schema;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.stream.IntStream;

/** Maps {@linkplain Slices#getTableId table ids}, which batches and the log keep, to the indexes of one office schema. Immutable. */
public record TableIndexes(Int2IntMap indexesById) {
    /** {@code schema} is the office schema of the present definition of {@code slices}. */
    public static TableIndexes forSchema(Slices slices, Schema schema) {
        Int2IntMap indexesById = new Int2IntOpenHashMap();
        IntStream.range(0, schema.tables().size()).forEach(table -> indexesById.put(slices.getTableId(table), table));
        return new TableIndexes(indexesById);
    }

    /** Returns {@link Slices#NOT_FOUND} for a table that offices no longer have, or have under another key. */
    public int findIndex(int tableId) {
        return indexesById.getOrDefault(tableId, Slices.NOT_FOUND);
    }
}
