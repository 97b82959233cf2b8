package dev.slicerelay.closure;

import dev.slicerelay.store.Region;
import dev.slicerelay.store.memory.Scalar;

/**
 * A part of the key graph that is derived from stored rows and from other nodes, and has its own memory.
 *
 * <p>A node is built for ascending row ids. It treats the rows that it does not {@link #coversRow cover} yet as absent, and
 * batches keep it exact for the others. Building can therefore alternate with batches, and needs no record of their changes.
 */
abstract sealed class GraphNode permits ChildSets, Edge, Layer, RuleMask, UniqueKeyDomain {
    final Region region;
    private final Scalar coveredRowLimit;

    GraphNode(Region region) {
        this.region = region;
        coveredRowLimit = region.getMemory().createScalar();
    }

    /** Returns the exclusive upper bound of the row ids that the node must cover. */
    abstract int getRowLimit();

    /** Removes the node from the table and the nodes that update it. */
    abstract void disconnectInputs();

    final boolean coversRow(int row) {
        return row < coveredRowLimit.get();
    }

    final int getCoveredRowLimit() {
        return (int) coveredRowLimit.get();
    }

    final boolean isBuilt() {
        return coveredRowLimit.get() == Integer.MAX_VALUE;
    }

    /** Covers the rows below {@code rowLimit} and, if those are all rows, any later one too. */
    final void coverRows(int rowLimit) {
        coveredRowLimit.set(rowLimit >= getRowLimit() ? Integer.MAX_VALUE : rowLimit);
    }
}
