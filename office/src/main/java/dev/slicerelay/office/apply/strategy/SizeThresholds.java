package dev.slicerelay.office.apply.strategy;

/**
 * The sizes from which a SQLite office changes how it writes. Tests lower the defaults through system properties.
 *
 * @param minMergedRowCount the size of a delivery that is a page merge
 * @param minArrivalOrderRowCount the size of a table with scattered keys that is stored in arrival order
 */
public record SizeThresholds(long minMergedRowCount, long minArrivalOrderRowCount) {
    public static final SizeThresholds DEFAULT = new SizeThresholds(
            Long.getLong("slicerelay.minMergedRows", 20_000), Long.getLong("slicerelay.minArrivalOrderRows", 100_000));

    /** Those of a PostgreSQL office. */
    public static final SizeThresholds UNREACHABLE = new SizeThresholds(Long.MAX_VALUE, Long.MAX_VALUE);
}
