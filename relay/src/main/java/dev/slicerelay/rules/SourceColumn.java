package dev.slicerelay.rules;

import dev.slicerelay.model.Column;

/**
 * A column in the source's catalog.
 *
 * @param replicated the column as relays and offices see it
 * @param isPartitionKey whether it decides the partition of a row, on any level
 */
record SourceColumn(Column replicated, SourceType type, Collation collation, boolean isPartitionKey) {
    int id() {
        return replicated.id();
    }

    SourceColumn withReplicated(Column column) {
        return new SourceColumn(column, type, collation, isPartitionKey);
    }

    String name() {
        return replicated.name();
    }

    /**
     * A column's collation.
     *
     * @param byteOrdered whether it orders text as bytes in the database encoding
     */
    record Collation(String name, boolean deterministic, boolean byteOrdered) {
        static final Collation NONE = new Collation("default", true, false);
    }
}
