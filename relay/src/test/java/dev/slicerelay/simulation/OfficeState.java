package dev.slicerelay.simulation;

import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The committed content of an office database.
 *
 * @param editedKeys the rows that a local program has changed and that no delivery has repaired since
 */
record OfficeState(Position position, @Nullable Schema schema, Map<RowKey, byte[]> rows, Set<RowKey> editedKeys) {
    static final OfficeState EMPTY = new OfficeState(Position.NONE, null, Map.of(), Set.of());
}
