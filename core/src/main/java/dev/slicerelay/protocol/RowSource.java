package dev.slicerelay.protocol;

import dev.slicerelay.model.Row;
import java.util.function.Consumer;

/** A fixed set of rows that can be scanned repeatedly, in any order. */
@FunctionalInterface
public interface RowSource {
    void scanTable(int table, Consumer<Row> consumer);
}
