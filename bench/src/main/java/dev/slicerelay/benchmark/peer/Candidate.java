package dev.slicerelay.benchmark.peer;

import java.util.Locale;

/** A compared system. */
enum Candidate {
    LOGICAL_REPLICATION,
    SLICERELAY_SQLITE,
    SLICERELAY_POSTGRESQL;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
