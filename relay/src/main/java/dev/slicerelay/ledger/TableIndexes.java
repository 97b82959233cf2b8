package dev.slicerelay.ledger;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Schema;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Maps {@linkplain Slices#getTableId table ids}, which batches and the log keep, to the indexes of one office schema. Immutable. */
record TableIndexes(Map<Integer, Integer> indexesById) {
    /** {@code schema} is the office schema of the present definition of {@code slices}. */
    static TableIndexes forSchema(Slices slices, Schema schema) {
        return new TableIndexes(IntStream.range(0, schema.tables().size())
                .boxed()
                .collect(Collectors.toUnmodifiableMap(slices::getTableId, table -> table)));
    }

    /** Returns {@link Slices#NOT_FOUND} for a table that offices no longer have, or have under another key. */
    int findIndex(int tableId) {
        return indexesById.getOrDefault(tableId, Slices.NOT_FOUND);
    }
}
