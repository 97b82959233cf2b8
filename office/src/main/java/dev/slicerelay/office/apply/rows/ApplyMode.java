package dev.slicerelay.office.apply.rows;

import org.jspecify.annotations.Nullable;

/** How a transaction applies rows. When the database rejects it, it is rolled back and repeated in the fallback mode. */
public enum ApplyMode {
    /** As {@link #DIRECT}, and a {@link BulkLoad} rebuilds indexes and validates foreign keys for whole tables. */
    BULK,
    /** Bulk statements with no savepoints, wherever the database's own foreign keys are a sufficient check. */
    DIRECT,
    /** As {@link #DIRECT} for the updates that change neither end of a foreign key, and as {@link #CHECKED} for other rows. */
    MIGRATING,
    /** References are checked before each write, and savepoints isolate refused rows. */
    CHECKED,
    /** As {@link #CHECKED}, and local constraints that would fail the whole transaction fail one statement instead. */
    IMMEDIATE,
    /**
     * As {@link #IMMEDIATE}, and a scan for orphans replaces SQLite's count of deferred violations. That count can stay
     * above zero with no orphan left, when rows of one table swap the values by which they reference each other.
     */
    SCANNED;

    @Nullable
    public ApplyMode getFallback() {
        return switch (this) {
            case BULK, DIRECT, MIGRATING -> CHECKED;
            case CHECKED -> IMMEDIATE;
            case IMMEDIATE -> SCANNED;
            case SCANNED -> null;
        };
    }
}
