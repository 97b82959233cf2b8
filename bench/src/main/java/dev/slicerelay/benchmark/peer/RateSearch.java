package dev.slicerelay.benchmark.peer;

/** Finds the highest sustained rate among the geometric series {@code 1000 * 2^(level / 4)}. */
final class RateSearch {
    private static final double BASE_RATE = 1000;
    private static final double LEVELS_PER_DOUBLING = 4;
    private static final int MINIMUM_LEVEL = -16;

    /** Offers a rate, and returns whether it was sustained. */
    @FunctionalInterface
    interface Probe {
        boolean sustainsRate(int changeRate) throws Exception;
    }

    private RateSearch() {}

    /** Runs an exponential search from the level nearest to {@code initialRate}, and then a binary search. */
    static int findHighestRate(int initialRate, Probe probe) throws Exception {
        int level = (int) Math.round(LEVELS_PER_DOUBLING * Math.log(initialRate / BASE_RATE) / Math.log(2));
        int sustainedLevel = Integer.MIN_VALUE;
        int failedLevel = Integer.MAX_VALUE;
        for (int stride = 1; sustainedLevel + 1 != failedLevel; stride *= 2) {
            if (probe.sustainsRate(toRate(level))) {
                sustainedLevel = level;
            } else if (level <= MINIMUM_LEVEL) {
                throw new IllegalStateException("the rate of " + toRate(level) + " changes/s is not sustained");
            } else {
                failedLevel = level;
            }
            if (failedLevel == Integer.MAX_VALUE) {
                level += stride;
            } else {
                level = sustainedLevel == Integer.MIN_VALUE
                        ? level - stride
                        : Math.floorDiv(sustainedLevel + failedLevel, 2);
            }
        }
        return toRate(sustainedLevel);
    }

    private static int toRate(int level) {
        return (int) Math.round(BASE_RATE * Math.pow(2, level / LEVELS_PER_DOUBLING));
    }
}
