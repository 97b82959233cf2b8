package dev.slicerelay.finvale;

import java.util.SplittableRandom;

/**
 * The size of a Finvale database and of its reassignments. Equal values generate equal databases.
 *
 * @param rowCount the approximate number of rows in all tables, with the whole fleet
 * @param moveCount the number of price lists that are prepared for a move
 * @param movedPriceCount the number of prices in each such list, which is also the largest list size
 * @param fleetOfficeCount the number of offices that share {@code rowCount} rows. If it exceeds {@code officeCount}, the
 *     database is a sample: each office has the slice and the load that it has in the whole fleet, and the customers and
 *     lists of the absent offices are omitted.
 * @param isChain whether the offices are the stores of a chain: each holds few lists, only the first fifth take part in
 *     moves, and a moved list starts in two of {@link #CHAIN_REGION_COUNT} regions
 */
public record Scale(
        long seed,
        long rowCount,
        int officeCount,
        int moveCount,
        int movedPriceCount,
        int gainerCount,
        int loserCount,
        int fleetOfficeCount,
        boolean isChain) {
    public static final int CHAIN_REGION_COUNT = 10;

    private static final int CHAIN_OFFICES_PER_MOVER = 5;
    private static final double FULL_ROW_COUNT = 400e6;

    public Scale {
        if (fleetOfficeCount < officeCount) {
            throw new IllegalArgumentException(
                    "officeCount " + officeCount + " must be at most fleetOfficeCount " + fleetOfficeCount);
        }
        if (gainerCount < 1 || loserCount < 1 || gainerCount + loserCount > officeCount) {
            throw new IllegalArgumentException("gainerCount " + gainerCount + " and loserCount " + loserCount
                    + " must be positive, and their sum at most officeCount " + officeCount);
        }
        int moverCount = officeCount / CHAIN_OFFICES_PER_MOVER;
        if (isChain && (gainerCount + loserCount > moverCount || loserCount > moverCount / CHAIN_REGION_COUNT * 2)) {
            throw new IllegalArgumentException("in a chain, gainerCount " + gainerCount + " and loserCount "
                    + loserCount + " must fit in the first " + moverCount
                    + " offices, and the losers in two of their regions");
        }
        if (moveCount < 1 || movedPriceCount < 300 || rowCount < 5L * (moveCount + 2) * movedPriceCount) {
            throw new IllegalArgumentException("moveCount " + moveCount + " must be positive, movedPriceCount "
                    + movedPriceCount + " at least 300, and rowCount " + rowCount
                    + " at least 5 * (moveCount + 2) * movedPriceCount");
        }
    }

    /** Creates the scale of a whole fleet. */
    public Scale(
            long seed,
            long rowCount,
            int officeCount,
            int moveCount,
            int movedPriceCount,
            int gainerCount,
            int loserCount) {
        this(seed, rowCount, officeCount, moveCount, movedPriceCount, gainerCount, loserCount, officeCount, false);
    }

    public boolean isSample() {
        return officeCount < fleetOfficeCount;
    }

    /** Returns the {@code region_id} of {@code office}, from 1, where edges serve {@code regionCount} regions. */
    public static int getRegion(int office, int regionCount) {
        return 1 + office % regionCount;
    }

    /** Returns the number of offices, counted from the first, that can gain or lose a moved list. */
    int getMoverCount() {
        return isChain ? officeCount / CHAIN_OFFICES_PER_MOVER : officeCount;
    }

    /** Returns the fraction of the fleet's offices that the database has. */
    double getOfficeFraction() {
        return officeCount / (double) fleetOfficeCount;
    }

    /** Returns the number of rows that each office holds at least: 200,000 with the full-size move, and outside a chain 1% of all. */
    long getMinimumOfficeRowCount() {
        return Math.max(isChain ? 0 : rowCount / 100, movedPriceCount * 2L / 3);
    }

    /** Converts a row count at full scale to this scale. */
    long scaleRowCount(double fullRowCount) {
        return Math.round(fullRowCount * rowCount / FULL_ROW_COUNT);
    }

    /** Returns a generator that depends only on the seed and the arguments. */
    SplittableRandom createRandom(String purpose, long index) {
        return new SplittableRandom(new SplittableRandom((seed << 32) + purpose.hashCode()).nextLong() + index);
    }
}
