package dev.slicerelay.benchmark.floor;

import java.util.Locale;

/** The SQLite settings of a floor measurement. Every variant commits with {@code synchronous = FULL} in WAL mode. */
public enum FloorVariant {
    /** The office floor: no foreign key checks, and a page cache that holds the whole transaction. */
    BARE("PRAGMA foreign_keys = OFF; PRAGMA cache_size = -131072"),
    /** The same loop with foreign key checks, and a page cache that fits an office's memory limit. */
    CONSTRAINED("PRAGMA foreign_keys = ON; PRAGMA cache_size = -16384");

    private final String pragmas;

    FloorVariant(String pragmas) {
        this.pragmas = pragmas;
    }

    String getPragmas() {
        return pragmas;
    }

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
