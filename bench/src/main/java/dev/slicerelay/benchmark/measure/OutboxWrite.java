package dev.slicerelay.benchmark.measure;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;

/**
 * One write that an office sent to head office.
 *
 * @param commitMicros when the office's application committed it
 * @param decisionMicros the time from then until the application saw it applied or rejected
 * @param rejectionReason null if it was applied
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record OutboxWrite(
        long commitMicros,
        long decisionMicros,
        int rowCount,
        boolean isOrder,
        @Nullable String rejectionReason) {
    public OutboxWrite addClockOffset(long offsetMicros) {
        return new OutboxWrite(commitMicros + offsetMicros, decisionMicros, rowCount, isOrder, rejectionReason);
    }
}
