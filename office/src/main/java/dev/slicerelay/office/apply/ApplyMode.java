package dev.slicerelay.office.apply;

/** How a transaction applies rows. When the database rejects it, it is rolled back and repeated in the next mode. */
enum ApplyMode {
    /** Bulk statements with no savepoints, wherever the database's own foreign keys are a sufficient check. */
    DIRECT,
    /** References are checked before each write, and savepoints isolate refused rows. */
    CHECKED,
    /** As {@link #CHECKED}, and local constraints that would fail the whole transaction fail one statement instead. */
    IMMEDIATE
}
