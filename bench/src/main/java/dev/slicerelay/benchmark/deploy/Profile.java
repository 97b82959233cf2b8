package dev.slicerelay.benchmark.deploy;

import dev.slicerelay.finvale.Scale;
import java.util.Locale;

/** The default sizes of a benchmark. */
public enum Profile {
    SMOKE(new Scale(1, 200_000, 12, 2, 3000, 8, 2), 12, 600, 3),
    PEER(new Scale(1, 2_000_000, 100, 1, 100_000, 25, 25), Integer.MAX_VALUE, 4000, 15),
    SINGLE_HOST(new Scale(1, 20_000_000, 300, 3, 300_000, 200, 40), Integer.MAX_VALUE, 12_000, 30),
    FLEET(new Scale(1, 30_000_000, 1500, 3, 300_000, 200, 40), Integer.MAX_VALUE, 12_000, 30),
    LARGE_FLEET(new Scale(1, 150_000_000, 1500, 3, 300_000, 200, 40), Integer.MAX_VALUE, 12_000, 30),
    FULL_DATA(new Scale(1, 400_000_000, 1500, 3, 300_000, 200, 40), 50, 12_000, 30),
    FULL_SLICES(new Scale(1, 400_000_000, 48, 6, 300_000, 30, 6, 1500, false), Integer.MAX_VALUE, 12_000, 12),
    FULL_FLEET(new Scale(1, 400_000_000, 1500, 6, 300_000, 200, 40), Integer.MAX_VALUE, 12_000, 30),
    CHAIN(new Scale(1, 400_000_000, 20_000, 3, 300_000, 2700, 530, 20_000, true), 4000, 6000, 30);

    @SuppressWarnings("ImmutableEnumChecker") // A record of primitives.
    final Scale scale;

    final int processOfficeCount;
    final int changeRate;
    final int seconds;

    Profile(Scale scale, int processOfficeCount, int changeRate, int seconds) {
        this.scale = scale;
        this.processOfficeCount = processOfficeCount;
        this.changeRate = changeRate;
        this.seconds = seconds;
    }

    public boolean requiresSeveralMachines() {
        return this == FLEET || this == LARGE_FLEET || this == FULL_FLEET || this == CHAIN;
    }

    public int getOfficeMachineCount() {
        return switch (this) {
            case FULL_FLEET, CHAIN -> 50;
            case LARGE_FLEET -> 40;
            default -> 8;
        };
    }

    boolean hasLocalWriters() {
        return hasFullData();
    }

    /** Half of a chain's changes come from its offices. */
    int getOfficeWriteRate() {
        return this == CHAIN ? changeRate : 0;
    }

    int getRegionCount() {
        return this == CHAIN ? Scale.CHAIN_REGION_COUNT : 0;
    }

    /** In a chain, each office machine also loads one checksum-only client. */
    int getLoadedOfficeCount() {
        return this == CHAIN ? processOfficeCount + getOfficeMachineCount() : Integer.MAX_VALUE;
    }

    private boolean hasFullData() {
        return this == FULL_SLICES || this == FULL_FLEET || this == CHAIN;
    }

    /** Whether the offices' files leave the page cache before each move. */
    public boolean evictsFiles() {
        return this == FULL_SLICES;
    }

    /** The number of random offices to compare with SQL, besides gainers and losers. */
    int getVerifiedOfficeCount() {
        return hasFullData() ? 4 : 50;
    }

    /** The larger sources leave little of their disk for WAL. */
    String getMaxWalSize() {
        return this == LARGE_FLEET || hasFullData() ? "2GB" : "6GB";
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
