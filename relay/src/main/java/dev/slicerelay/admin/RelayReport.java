package dev.slicerelay.admin;

/**
 * What a relay publishes about itself.
 *
 * @param lagMillis the age of the oldest horizon that the relay has not applied
 */
record RelayReport(
        RelayOperations.RelayState state, long lagMillis, long changesPerSecond, long deliveredRowsPerSecond) {}
