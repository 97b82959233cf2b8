package dev.slicerelay.benchmark.floor;

import java.util.Locale;

/** The loops whose fastest is the office floor. Each commits once, with {@code synchronous = FULL} in WAL mode. */
public enum FloorVariant {
    /** No foreign key checks, and a page cache that holds the whole transaction. */
    BARE("PRAGMA foreign_keys = OFF; PRAGMA cache_size = -131072"),
    /** Drops and recreates the indexes of each table of which a large share changes, which sorts fastest with a small cache. */
    REINDEXING("PRAGMA foreign_keys = OFF; PRAGMA cache_size = -1024"),
    /** The bare loop with foreign key checks, and a page cache that fits an office's memory limit. */
    CONSTRAINED("PRAGMA foreign_keys = ON; PRAGMA cache_size = -16384");

    private final String pragmas;

    FloorVariant(String pragmas) {
        this.pragmas = pragmas;
    }

    String getPragmas() {
        return pragmas;
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
