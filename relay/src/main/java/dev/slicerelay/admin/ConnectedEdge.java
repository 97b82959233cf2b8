package dev.slicerelay.admin;

import dev.slicerelay.protocol.TokenHolder;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One connection of an edge, directly to this central relay or through another edge. Instances are compared by identity. Thread-safe. */
public interface ConnectedEdge {
    TokenHolder getHolder();

    String getAddress();

    /** Returns the address of the edge that this one follows, or null if it follows the central relay. */
    @Nullable
    String getParentAddress();

    /** Returns the offices that the edge may report on. It is the same instance while they do not change. */
    Set<String> getOfficeIds();

    /** Returns the name of its rows in the source. It starts with the scope, so that no edge can choose the name of another scope's. */
    default String formatName() {
        return getHolder() + "@" + getAddress();
    }
}
