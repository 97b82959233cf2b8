package dev.slicerelay.io;

import java.util.Locale;

/** Formats sizes for operators. */
public final class ByteCounts {
    private ByteCounts() {}

    public static String formatBytes(long byteCount) {
        int exponent = Math.clamp((63 - Long.numberOfLeadingZeros(byteCount)) / 10, 1, 4);
        return String.format(
                Locale.ROOT, "%.1f %ciB", byteCount / Math.pow(1024, exponent), "KMGT".charAt(exponent - 1));
    }
}
