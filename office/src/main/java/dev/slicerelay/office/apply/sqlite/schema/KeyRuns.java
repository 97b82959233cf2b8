package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;

/**
 * Judges from a sample of ascending keys whether rows are likely to arrive between the stored ones. Not thread-safe.
 *
 * <p>A <em>run</em> is a range of keys that is likely to come and go as a whole. Their first values are equal, or consecutive
 * integers. So each uuid is a run by itself.
 */
final class KeyRuns {
    /** Runs of this length fill several pages each, so rows that arrive between them leave most pages unchanged. */
    private static final int MIN_LONG_RUN_ROW_COUNT = 256;

    private final boolean isInteger;
    private long rowCount;
    private long runCount;
    private long previousValue;

    KeyRuns(Table table) {
        isInteger = table.columns().get(table.keyColumns().getFirst()).kind() == ValueKind.INTEGER;
    }

    /** Adds the first value of the next key, or a hash of it unless it is an integer. */
    void addValue(long value) {
        if (rowCount++ == 0 || !(value == previousValue || (isInteger && value == previousValue + 1))) {
            runCount++;
        }
        previousValue = value;
    }

    boolean areScattered() {
        return rowCount < MIN_LONG_RUN_ROW_COUNT * runCount;
    }
}
