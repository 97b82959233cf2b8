package dev.slicerelay.store.rows;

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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import static java.util.Objects.requireNonNull;

/**
 * The formats of a store's blocks. A table's format is trained from the first images that are packed, and again whenever four times as
 * many have been seen, up to a limit. Thread-safe.
 */
final class BlockFormats {
    private static final int MAX_SAMPLE_BYTES = 128 << 10;
    private static final int GROWTH_FACTOR = 4;

    private final Map<Integer, BlockFormat> formatsById = new ConcurrentHashMap<>();
    private final Map<Integer, Trainer> trainersByOwner = new ConcurrentHashMap<>();
    private final AtomicInteger idLimit = new AtomicInteger();

    /** A version of the layout of the table whose index has the id {@code owner}. */
    record Layout(int owner, int version, List<Column> columns) {}

    BlockFormat getFormat(int id) {
        return requireNonNull(formatsById.get(id));
    }

    /** Returns the format in which to pack images of {@code layout}. It asks for some of them while it needs a larger sample. */
    BlockFormat chooseFormat(Layout layout, Supplier<Stream<byte[]>> images) {
        return getTrainer(layout.owner()).chooseFormat(layout, images);
    }

    private Trainer getTrainer(int owner) {
        return trainersByOwner.computeIfAbsent(owner, _ -> new Trainer());
    }

    void writeState(ByteWriter output, IntPredicate hasIndex) {
        List<BlockFormat> needed = formatsById.values().stream()
                .filter(format -> hasIndex.test(format.getOwner()))
                .sorted(Comparator.comparingInt(BlockFormat::getId))
                .toList();
        output.writeList(needed, format -> format.writeTo(output));
        output.writeVarint(idLimit.get());
    }

    void readState(ByteReader input) {
        for (BlockFormat format : input.readList(() -> BlockFormat.readFrom(input))) {
            formatsById.put(format.getId(), format);
            getTrainer(format.getOwner()).latest = format;
        }
        idLimit.set((int) input.readVarint());
    }

    private final class Trainer {
        private final List<byte[]> sample = new ArrayList<>();
        private int sampleBytes;
        private @Nullable BlockFormat latest;

        synchronized BlockFormat chooseFormat(Layout layout, Supplier<Stream<byte[]>> images) {
            BlockFormat format = latest;
            if (format != null && format.getLayoutVersion() != layout.version()) {
                format = null;
                clearSample();
            }
            if (format != null && isFinal(format)) {
                return format;
            }
            Iterator<byte[]> candidates = images.get().filter(image -> image.length <= PackedBlock.MAX_IMAGE_BYTES).iterator();
            while (sampleBytes < MAX_SAMPLE_BYTES && candidates.hasNext()) {
                sample.add(candidates.next());
                sampleBytes += sample.getLast().length;
            }
            if (format == null || sampleBytes > GROWTH_FACTOR * format.getSampleBytes()) {
                format = BlockFormat.trainFormat(idLimit.getAndIncrement(), layout.owner(), layout.version(), layout.columns(), sample);
                formatsById.put(format.getId(), format);
                latest = format;
            }
            if (isFinal(format)) {
                clearSample();
            }
            return format;
        }

        private static boolean isFinal(BlockFormat format) {
            return GROWTH_FACTOR * format.getSampleBytes() >= MAX_SAMPLE_BYTES;
        }

        private void clearSample() {
            sample.clear();
            sampleBytes = 0;
        }
    }
}
