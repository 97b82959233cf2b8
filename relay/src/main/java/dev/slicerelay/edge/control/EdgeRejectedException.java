package dev.slicerelay.edge.control;

/** A central relay has confirmed that an edge's token is not valid. */
public final class EdgeRejectedException extends RuntimeException {
    EdgeRejectedException(String message) {
        super(message);
    }
}
