package dev.slicerelay.model.condition;

import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** The current time in UTC, after each of {@code steps}. */
public record ClockExpression(List<Step> steps) {
    /** With at most 1,000 years in each field of a step, this keeps every value below {@link TimeBound#MAX_TIME}. */
    public static final int MAX_STEP_COUNT = 10;

    private static final LocalDateTime UNIX_EPOCH = LocalDateTime.of(1970, 1, 1, 0, 0);
    private static final LocalDateTime IMAGE_EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);

    /** Adds an interval field by field, as PostgreSQL does, and then removes the time of day if {@code truncatesToDate}. */
    public record Step(long months, long days, long micros, boolean truncatesToDate) {
        public static final Step TO_DATE = new Step(0, 0, 0, true);
    }

    /** Returns the value at {@code nowMicros} since 1970, in the form of a timestamp's image. */
    long computeValue(long nowMicros) {
        LocalDateTime time = UNIX_EPOCH.plus(nowMicros, ChronoUnit.MICROS);
        for (Step step : steps) {
            time = time.plusMonths(step.months).plusDays(step.days).plus(step.micros, ChronoUnit.MICROS);
            time = step.truncatesToDate ? time.truncatedTo(ChronoUnit.DAYS) : time;
        }
        return ChronoUnit.MICROS.between(IMAGE_EPOCH, time);
    }
}
