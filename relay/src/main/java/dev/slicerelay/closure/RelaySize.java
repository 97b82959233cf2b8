package dev.slicerelay.closure;

import dev.slicerelay.capture.rows.TableSampler;
import dev.slicerelay.io.ByteCounts;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.catalog.TableSize;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** An estimate of the memory and the disk space that a relay needs for one definition. */
public record RelaySize(long rowCount, long memoryBytes, long diskBytes) {
    private static final long MIN_PROCESS_BYTES = 512L << 20;

    /** Under load, the image log has garbage, changed rows that are not packed yet, and segments that await their deletion. */
    private static final double LOG_GROWTH_FACTOR = 1.4;

    /** A checkpoint writes the changed pages beside those of the previous one. */
    private static final double PAGE_FILE_FACTOR = 1.3;

    /** Estimates for data that compresses as is typical. {@code sizes} has an element for each table of {@code definition}. */
    public static RelaySize estimateSize(Definition definition, List<TableSize> sizes) {
        return estimateSize(definition, sizes, _ -> List.of());
    }

    /** {@code runsByTable} returns runs of {@link TableSampler#RUN_ROW_COUNT} adjacent rows. */
    public static RelaySize estimateSize(
            Definition definition, List<TableSize> sizes, IntFunction<List<List<byte[]>>> runsByTable) {
        List<TableProfile> profiles = IntStream.range(0, sizes.size())
                .mapToObj(table -> new TableProfile(
                        definition.schema().getTable(table), sizes.get(table), runsByTable.apply(table)))
                .toList();
        return computeSize(
                sizes.stream().mapToLong(TableSize::rowCount).sum(),
                new MemoryEstimator(definition, profiles).estimateBytes(),
                profiles.stream().mapToDouble(TableProfile::estimateImageBytes).sum());
    }

    /** Returns the size that a loaded store needs under load. */
    public static RelaySize measureStore(SliceStore store) {
        return computeSize(store.getRowCount(), store.getMemoryBytes(), (double) store.getLiveImageBytes());
    }

    /** The Java heap may take a quarter of all memory. */
    private static RelaySize computeSize(long rowCount, long storeBytes, double imageBytes) {
        return new RelaySize(rowCount, storeBytes + Math.max(MIN_PROCESS_BYTES, storeBytes / 3), (long)
                (LOG_GROWTH_FACTOR * imageBytes + PAGE_FILE_FACTOR * storeBytes));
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
