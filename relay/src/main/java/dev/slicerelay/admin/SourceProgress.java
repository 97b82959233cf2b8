package dev.slicerelay.admin;

/**
 * What an edge needs to know of the source to publish its state. Its parent sends it every second, and when {@code wait} names a horizon.
 *
 * @param controlBatchNumber the latest batch of the control log that the edge has been sent before this
 * @param writerId changes when the central relay has lost the connection on which it wrote the edge's state
 */
public record SourceProgress(long nowMicros, long awaitedHorizon, long controlBatchNumber, long writerId) {}
