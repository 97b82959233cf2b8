package dev.slicerelay.protocol;

/**
 * What a chunk does to its rows. {@link #INSERT} and {@link #UPDATE} say what the relay expects the office to hold; both
 * must leave the given row in the table when that expectation is wrong. Deleting an absent key does nothing.
 */
public enum Operation {
    INSERT,
    UPDATE,
    DELETE
}
