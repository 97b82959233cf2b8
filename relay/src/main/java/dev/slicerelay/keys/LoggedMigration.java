package dev.slicerelay.keys;

import dev.slicerelay.model.KeyFormat;

/**
 * A batch that has given all rows of a table other keys, or may have.
 *
 * @param startHorizon the horizon before the batch
 */
record LoggedMigration(
        long tableId, long startHorizon, long horizon, KeyFormat previousFormat, KeyFormat format, Outcome outcome)
        implements KeyChange {
    /** What the {@link KeyLog} has of the mapping. */
    enum Outcome {
        /** Each key has the text of the previous one, so the log needs no entry. */
        COPY,
        /** A row without an entry is new. */
        COMPLETE,
        /** A row without an entry may be any row that has none. */
        PARTIAL
    }

    long getSequence() {
        return KeyLog.getMigrationSequence(horizon);
    }

    LoggedMigration withoutCompleteness() {
        return outcome == Outcome.COMPLETE
                ? new LoggedMigration(tableId, startHorizon, horizon, previousFormat, format, Outcome.PARTIAL)
                : this;
    }
}
