package dev.slicerelay.edge;

import dev.slicerelay.model.Position;
import org.jspecify.annotations.Nullable;

/** Chooses the rows that take an edge from its position to a later one. One thread uses it at a time. */
sealed interface Update extends AutoCloseable permits BatchUpdate, StateTransfer {
    /** Adds a bounded number of rows to {@code rows}. */
    void collectRows(RowQueue rows);

    /** Returns the position that the collected rows lead to, or null while there are more. */
    @Nullable
    Position findTarget();

    Scope getScope();

    @Override
    default void close() {}
}
