package dev.slicerelay.store.rows;

/** A new version of the row with {@code id}. */
@SuppressWarnings("ArrayRecordComponent")
public record RowWrite(int id, byte[] image, long changedHorizon, long createdHorizon) {}
