package dev.slicerelay.store.rows;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.store.blocks.BlockFormat;
import dev.slicerelay.store.blocks.PackedBlock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The formats of a store's blocks. A table's format is trained from a random sample of the rows that have been packed, and again whenever
 * they have become four times as many. Its first rows alone would mislead, if values follow a sequence or the time. Thread-safe.
 */
final class BlockFormats {
    private static final int MAX_SAMPLE_BYTES = 64 << 10;
    private static final int GROWTH_FACTOR = 4;

    private final Map<Integer, BlockFormat> formatsById = new ConcurrentHashMap<>();
    private final Map<Integer, Trainer> trainersByOwner = new ConcurrentHashMap<>();
    private final AtomicInteger idLimit = new AtomicInteger();

    /** A version of the layout of the table whose index has the id {@code owner}. */
    record Layout(int owner, int version, List<Column> columns) {}

    BlockFormat getFormat(int id) {
        return requireNonNull(formatsById.get(id));
    }

    /** Returns the format in which to pack about {@code rowCount} images of {@code layout}. It reads a few of them from {@code images}. */
    BlockFormat chooseFormat(Layout layout, int rowCount, Stream<byte[]> images) {
        return getTrainer(layout.owner()).chooseFormat(layout, rowCount, images);
    }

    private Trainer getTrainer(int owner) {
        return trainersByOwner.computeIfAbsent(owner, _ -> new Trainer());
    }

    void writeState(ByteWriter output, IntPredicate hasIndex) {
        List<BlockFormat> needed = formatsById.values().stream()
                .filter(format -> hasIndex.test(format.getOwner()))
                .sorted(Comparator.comparingInt(BlockFormat::getId))
                .toList();
        output.writeList(needed, format -> {
            format.writeTo(output);
            output.writeVarint(getTrainer(format.getOwner()).trainedRowCount);
        });
        output.writeVarint(idLimit.get());
    }

    void readState(ByteReader input) {
        for (int remaining = input.readLength(); remaining > 0; remaining--) {
            BlockFormat format = BlockFormat.readFrom(input);
            formatsById.put(format.getId(), format);
            getTrainer(format.getOwner()).restoreFormat(format, input.readVarint());
        }
        idLimit.set((int) input.readVarint());
    }

    private final class Trainer {
        private final List<byte[]> sample = new ArrayList<>();
        private final SplittableRandom random = new SplittableRandom(0);
        private int sampleBytes;
        private long seenRowCount;
        private @Nullable BlockFormat latest;

        /** The value of {@link #seenRowCount} at the last training. A checkpoint reads it without waiting for a training. */
        volatile long trainedRowCount;

        synchronized void restoreFormat(BlockFormat format, long rowCount) {
            latest = format;
            trainedRowCount = rowCount;
            seenRowCount = rowCount;
        }

        synchronized BlockFormat chooseFormat(Layout layout, int rowCount, Stream<byte[]> images) {
            BlockFormat format = latest;
            if (format != null && format.getLayoutVersion() != layout.version()) {
                format = null;
                sample.clear();
                sampleBytes = 0;
                seenRowCount = 0;
            }
            seenRowCount += rowCount;
            updateSample(
                    rowCount,
                    images.filter(image -> image.length <= PackedBlock.MAX_IMAGE_BYTES)
                            .iterator());
            if (format == null || seenRowCount > GROWTH_FACTOR * trainedRowCount) {
                format = BlockFormat.trainFormat(
                        idLimit.getAndIncrement(), layout.owner(), layout.version(), layout.columns(), sample);
                formatsById.put(format.getId(), format);
                latest = format;
                trainedRowCount = seenRowCount;
            }
            return format;
        }

        /** Fills the sample, or replaces as large a share of it as the new rows have of all rows. */
        private void updateSample(int rowCount, Iterator<byte[]> images) {
            for (double count = (double) sample.size() * rowCount / seenRowCount - random.nextDouble();
                    count > 0 && sampleBytes >= MAX_SAMPLE_BYTES / 2 && images.hasNext();
                    count--) {
                byte[] image = images.next();
                sampleBytes += image.length - sample.set(random.nextInt(sample.size()), image).length;
            }
            while (sampleBytes < MAX_SAMPLE_BYTES && images.hasNext()) {
                sample.add(images.next());
                sampleBytes += sample.getLast().length;
            }
        }
    }
}
