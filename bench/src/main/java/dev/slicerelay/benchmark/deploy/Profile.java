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
    FULL_DATA(new Scale(1, 400_000_000, 1500, 3, 300_000, 200, 40), 50, 12_000, 30);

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
        return this == FLEET || this == LARGE_FLEET;
    }

    public int getOfficeMachineCount() {
        return this == LARGE_FLEET ? 40 : 8;
    }

    /** The source of {@link #LARGE_FLEET} leaves little of its disk for WAL. */
    String getMaxWalSize() {
        return this == LARGE_FLEET ? "2GB" : "6GB";
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
