package dev.slicerelay.office.apply.rows;

import java.util.BitSet;

/** A set of 64-bit hashes with false positives, in at most 1 MiB. Each half of a hash selects one bit. Not thread-safe. */
final class BloomFilter {
    private static final int BIT_MASK = (1 << 23) - 1;

    private final BitSet bits = new BitSet();

    void addHash(long hash) {
        bits.set((int) hash & BIT_MASK);
        bits.set((int) (hash >>> Integer.SIZE) & BIT_MASK);
    }

    boolean mayContainHash(long hash) {
        return bits.get((int) hash & BIT_MASK) && bits.get((int) (hash >>> Integer.SIZE) & BIT_MASK);
    }
}
