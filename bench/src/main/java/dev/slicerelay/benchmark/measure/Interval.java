package dev.slicerelay.benchmark.measure;

import dev.slicerelay.finvale.Transaction;

/** A half-open interval of the source machine's clock, in microseconds since 1970. */
public record Interval(long startMicros, long endMicros) {
    /** Returns the interval from {@code startMicros} until now. */
    public static Interval since(long startMicros) {
        return new Interval(startMicros, Transaction.readClockMicros());
    }

    public boolean contains(long micros) {
        return micros >= startMicros && micros < endMicros;
    }

    /** Returns the length, rounded to milliseconds. */
    public double toSeconds() {
        return Figures.toSeconds(endMicros - startMicros);
    }
}
