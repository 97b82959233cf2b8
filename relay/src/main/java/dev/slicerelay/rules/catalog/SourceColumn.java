package dev.slicerelay.rules.catalog;

import dev.slicerelay.model.Column;

/**
 * A column in the source's catalog.
 *
 * @param replicated the column as relays and offices see it
 * @param isPartitionKey whether it decides the partition of a row, on any level
 */
public record SourceColumn(Column replicated, SourceType type, Collation collation, boolean isPartitionKey) {
    public int id() {
        return replicated.id();
    }

    public SourceColumn withReplicated(Column column) {
        return new SourceColumn(column, type, collation, isPartitionKey);
    }

    public String name() {
        return replicated.name();
    }

    /**
     * A column's collation.
     *
     * @param byteOrdered whether it orders text as bytes in the database encoding
     */
    public record Collation(String name, boolean deterministic, boolean byteOrdered) {
        public static final Collation NONE = new Collation("default", true, false);
    }
}
