package dev.slicerelay.closure;

import dev.slicerelay.io.ByteCounts;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.TableSize;
import java.util.List;
import java.util.Locale;

/** An estimate of the memory and the disk space that a relay needs for one definition. */
public record RelaySize(long rowCount, long memoryBytes, long diskBytes) {
    private static final long MIN_PROCESS_BYTES = 512L << 20;
    private static final long RECORD_OVERHEAD_BYTES = 16;

    /** {@code sizes} has an element for each table of {@code definition}. */
    public static RelaySize estimateSize(Definition definition, List<TableSize> sizes) {
        return forStore(new MemoryEstimator(definition, sizes).estimateBytes(), sizes);
    }

    /**
     * Returns the size of a relay whose store takes {@code storeBytes} of memory. The Java heap may take a quarter of all memory.
     * Compaction keeps the images at 1.5 times their size, and a checkpoint may have two copies of each page.
     */
    public static RelaySize forStore(long storeBytes, List<TableSize> sizes) {
        long rowCount = sizes.stream().mapToLong(TableSize::rowCount).sum();
        long imageBytes = RECORD_OVERHEAD_BYTES * rowCount
                + sizes.stream().mapToLong(TableSize::valueBytes).sum();
        return new RelaySize(
                rowCount,
                storeBytes + Math.max(MIN_PROCESS_BYTES, storeBytes / 3),
                imageBytes * 3 / 2 + 2 * storeBytes);
    }

    /** Returns the object of a sentence that starts with "A relay needs". */
    public String formatNeeds() {
        return String.format(
                Locale.ROOT,
                "about %s of memory and %s of disk space for %,d rows",
                ByteCounts.formatBytes(memoryBytes),
                ByteCounts.formatBytes(diskBytes),
                rowCount);
    }
}
