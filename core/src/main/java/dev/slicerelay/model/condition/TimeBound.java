package dev.slicerelay.model.condition;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.ValueKind;

/**
 * The two sides of a comparison with the clock, as microseconds on one scale. Between two clock readings, the comparison
 * can change its result only for a row whose time lies between the two thresholds, inclusive.
 */
public final class TimeBound {
    /** The magnitude to which row times are clamped. Every threshold is smaller. */
    public static final long MAX_TIME = 1L << 61;

    private static final long MICROS_PER_DAY = 86_400_000_000L;

    private final BoundOperand operand;
    private final ClockExpression clock;

    TimeBound(BoundOperand operand, ClockExpression clock) {
        this.operand = operand;
        this.clock = clock;
    }

    /** Returns the time that {@code row} compares with the threshold. NULL counts as {@link #MAX_TIME}. */
    public long getRowTime(Row row) {
        if (isNull(row)) {
            return MAX_TIME;
        }
        long unit = operand.column().kind() == ValueKind.DATE ? MICROS_PER_DAY : 1;
        return Math.clamp(operand.selectRow(row).getLong(operand.index()), -MAX_TIME / unit, MAX_TIME / unit) * unit;
    }

    /** Returns the threshold at {@code nowMicros} since 1970. Around the end of a month it can fall while the clock rises. */
    public long computeThreshold(long nowMicros) {
        return clock.computeValue(nowMicros);
    }

    /** Returns whether the threshold changes only at midnight UTC. */
    public boolean changesDaily() {
        return clock.steps().indexOf(ClockExpression.Step.TO_DATE) == 0;
    }

    boolean isNull(Row row) {
        return operand.selectRow(row).isNull(operand.index());
    }
}
