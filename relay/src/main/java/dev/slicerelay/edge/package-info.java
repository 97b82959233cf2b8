/**
 * The data path of edges. A parent's {@link dev.slicerelay.edge.EdgeHub} sends each edge the rows of its offices, with their office
 * sets. The edge's {@link dev.slicerelay.edge.ParentFeed} writes them to its store. Neither does network I/O or starts a thread.
 */
package dev.slicerelay.edge;
