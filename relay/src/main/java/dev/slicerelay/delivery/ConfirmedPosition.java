package dev.slicerelay.delivery;

import dev.slicerelay.model.Position;

/** States that {@code position} includes everything that the source committed before {@code asOfNanos}. */
public record ConfirmedPosition(Position position, long asOfNanos) {}
