package dev.slicerelay.benchmark.measure;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * One transaction of an office's local writer.
 *
 * @param waitMicros the wait for the write lock
 * @param durationMicros the wait, the commit, and any checkpoint that the commit ran
 * @param failed whether the busy timeout expired
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LocalWrite(long startMicros, long waitMicros, long durationMicros, boolean failed) {
    public LocalWrite addClockOffset(long offsetMicros) {
        return new LocalWrite(startMicros + offsetMicros, waitMicros, durationMicros, failed);
    }
}
