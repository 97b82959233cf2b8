package dev.slicerelay.finvale;

import java.util.random.RandomGenerator;

/** Draws from a Zipf distribution by inverting its continuous approximation. */
final class Zipf {
    private static final double KEY_EXPONENT = 0.9;
    private static final long SCATTER_PRIME = 2_147_483_647;

    private Zipf() {}

    /** Returns a rank in [0, count); rank 0 is the most frequent. {@code exponent} must not be 1. */
    static int drawRank(RandomGenerator random, long count, double exponent) {
        double power = 1 - exponent;
        double rank = Math.pow(1 + random.nextDouble() * (Math.pow(count + 1.0, power) - 1), 1 / power);
        return (int) Math.min(count - 1, (long) rank - 1);
    }

    /** Returns an index in [0, count), with the frequent indexes scattered over the range. */
    static int drawIndex(RandomGenerator random, long count) {
        return (int) ((drawRank(random, count, KEY_EXPONENT) + 1) * SCATTER_PRIME % count);
    }
}
