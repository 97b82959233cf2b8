package dev.slicerelay.closure;

import dev.slicerelay.store.sets.SlotEdits;
import java.util.List;

/**
 * Rows of one table of an {@link AssignedStore}.
 *
 * @param values keys, unless it {@code hasImages}
 * @param editNumbers for each row, which of {@code edits} applies to its office set
 */
@SuppressWarnings("ArrayRecordComponent")
public record AssignedRows(int table, boolean hasImages, List<byte[]> values, SlotEdits edits, int[] editNumbers) {}
