/** The control path between an edge and its parent: credentials and commands go down, and state and requests go up. */
@NullMarked
package dev.slicerelay.edge.control;

import org.jspecify.annotations.NullMarked;
