package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import java.util.Arrays;

/**
 * Judges from a sample of ascending keys whether rows are likely to arrive between the stored ones. Not thread-safe.
 *
 * <p>A <em>run</em> is a range of keys that is likely to come and go as a whole: consecutive integers, or composite keys with the
 * same first value. A key of any other type is a run by itself.
 */
final class KeyRuns {
    /** Longer runs fill several pages each, so that rows which arrive between them leave most pages unchanged. */
    private static final int MIN_LONG_RUN_ROW_COUNT = 256;

    private final boolean isComposite;
    private final boolean isInteger;
    private long rowCount;
    private long runCount;
    private long previousValue;

    KeyRuns(Table table) {
        isComposite = table.keyColumns().size() > 1;
        isInteger = table.columns().get(table.keyColumns().getFirst()).kind() == ValueKind.INTEGER;
    }

    /** Adds the first value of the next key, or a hash of it unless it is an integer. */
    void addValue(long value) {
        boolean continuesRun = isComposite ? value == previousValue : isInteger && value == previousValue + 1;
        runCount += continuesRun ? 0 : 1;
        rowCount++;
        previousValue = value;
    }

    boolean areScattered() {
        return rowCount < MIN_LONG_RUN_ROW_COUNT * runCount;
    }
}
