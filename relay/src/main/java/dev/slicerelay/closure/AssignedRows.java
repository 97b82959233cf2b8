package dev.slicerelay.closure;

import dev.slicerelay.store.sets.SlotEdit;
import java.util.List;

/** Rows of one table of an {@link AssignedStore}, with an edit of each one's office set. {@code values} are keys unless it {@code hasImages}. */
public record AssignedRows(int table, boolean hasImages, List<byte[]> values, List<SlotEdit> edits) {}
