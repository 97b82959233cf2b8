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
 */
public record Scale(
        long seed,
        long rowCount,
        int officeCount,
        int moveCount,
        int movedPriceCount,
        int gainerCount,
        int loserCount,
        int fleetOfficeCount) {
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
        this(seed, rowCount, officeCount, moveCount, movedPriceCount, gainerCount, loserCount, officeCount);
    }

    public boolean isSample() {
        return officeCount < fleetOfficeCount;
    }

    /** Returns the fraction of the fleet's offices that the database has. */
    double getOfficeFraction() {
        return officeCount / (double) fleetOfficeCount;
    }

    /** Returns the number of rows that each office holds at least: 200,000 with the full-size move. */
    long getMinimumOfficeRowCount() {
        return movedPriceCount * 2L / 3;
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
