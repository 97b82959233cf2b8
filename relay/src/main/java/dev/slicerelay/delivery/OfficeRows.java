package dev.slicerelay.delivery;

import dev.slicerelay.model.Position;
import java.util.Map;
import java.util.Set;

/**
 * The offices table at {@code position}.
 *
 * @param ids the offices that have a row
 * @param rowHashes see {@link dev.slicerelay.closure.Slices#getOfficeRowHashes}
 */
public record OfficeRows(Position position, Set<String> ids, Map<String, Long> rowHashes) {}
