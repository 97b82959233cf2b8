package dev.slicerelay.protocol;

import dev.slicerelay.model.ConfigurationException;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A token bucket for reads, with times from {@link System#nanoTime}. TCP's flow control slows the sender. Not thread-safe. */
public final class RateLimiter {
    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?) ?([kmg])bit(?:/s)?");
    /** A lower rate would not empty the socket buffers before the relay's timeout for an acknowledgement. */
    private static final long MIN_BITS_PER_SECOND = 32_000;

    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MIN_READS_PER_SECOND = 20;

    private final long bytesPerSecond;
    private long nextReadNanos;

    public RateLimiter(long bytesPerSecond, long nowNanos) {
        this.bytesPerSecond = bytesPerSecond;
        nextReadNanos = nowNanos;
    }

    /** Returns the bytes per second of a rate such as {@code 2Mbit}, or throws {@link ConfigurationException}. */
    public static long parseRate(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip().toLowerCase(Locale.ROOT));
        double bitsPerSecond = matcher.matches()
                ? Double.parseDouble(matcher.group(1)) * Math.pow(1000, 1 + "kmg".indexOf(matcher.group(2)))
                : 0;
        if (bitsPerSecond < MIN_BITS_PER_SECOND) {
            throw new ConfigurationException("invalid rate '" + text + "': expected at least "
                    + MIN_BITS_PER_SECOND / 1000 + "kbit, with the unit kbit, Mbit or Gbit, such as 2Mbit");
        }
        return Math.round(bitsPerSecond / Byte.SIZE);
    }

    /** Returns how many of {@code byteCount} bytes one read may request, so that no delay is long. */
    int limitReadSize(int byteCount) {
        return (int) Math.min(byteCount, bytesPerSecond / MIN_READS_PER_SECOND);
    }

    /** Returns the delay that must follow a read of {@code byteCount} bytes. */
    long recordRead(int byteCount, long nowNanos) {
        long delayNanos =
                Math.max(nextReadNanos - nowNanos, -BURST_NANOS) + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
        nextReadNanos = nowNanos + delayNanos;
        return Math.max(0, delayNanos);
    }
}
