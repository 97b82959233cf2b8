package dev.slicerelay.finvale;

import java.util.List;
import java.util.SplittableRandom;

/**
 * A price list, whose prices have consecutive ids. The product ids are divided into {@code priceCount} equal ranges, and
 * the list has one price for a pseudorandom product of each range.
 *
 * @param offices the offices that hold the list in the generated database
 */
public record PriceList(int id, long firstPriceId, int priceCount, long productCount, List<Integer> offices) {
    boolean containsProduct(long productId) {
        return getProductId((int) ((productId * priceCount - 1) / productCount)) == productId;
    }

    long getProductId(int rangeIndex) {
        long start = rangeIndex * productCount / priceCount;
        long end = (rangeIndex + 1) * productCount / priceCount;
        return 1 + new SplittableRandom(firstPriceId + rangeIndex).nextLong(start, end);
    }
}
