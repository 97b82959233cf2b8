package dev.slicerelay.benchmark.measure;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.slicerelay.testkit.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The deliveries that one office has committed, in order. */
public record DeliveryLog(List<Entry> entries) {
    /**
     * One line of the file that {@code office --delivery-log} writes.
     *
     * @param receivedMicros when the last chunk arrived, or null if the log has no sixth column
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Entry(
            long horizon,
            long commitMicros,
            long rowCount,
            long byteCount,
            long beginMicros,
            @Nullable Long receivedMicros) {}

    public DeliveryLog {
        entries = new PackedEntries(entries);
    }

    /** Stores entries in one array, because a run with 20,000 offices has tens of millions. */
    private static final class PackedEntries extends AbstractList<Entry> implements RandomAccess {
        private static final int FIELD_COUNT = 6;
        private static final long ABSENT = Long.MIN_VALUE;

        private final long[] fields;

        PackedEntries(List<Entry> entries) {
            fields = entries.stream()
                    .flatMapToLong(entry -> LongStream.of(
                            entry.horizon(),
                            entry.commitMicros(),
                            entry.rowCount(),
                            entry.byteCount(),
                            entry.beginMicros(),
                            Objects.requireNonNullElse(entry.receivedMicros(), ABSENT)))
                    .toArray();
        }

        @Override
        public Entry get(int index) {
            int offset = index * FIELD_COUNT;
            return new Entry(
                    fields[offset],
                    fields[offset + 1],
                    fields[offset + 2],
                    fields[offset + 3],
                    fields[offset + 4],
                    fields[offset + 5] == ABSENT ? null : fields[offset + 5]);
        }

        @Override
        public int size() {
            return fields.length / FIELD_COUNT;
        }
    }

    /** Reads the complete lines of {@code file}, and adds {@code clockOffsetMicros} to their times. */
    public static DeliveryLog readFile(Path file, long clockOffsetMicros) {
        String text = Files.exists(file) ? FileTrees.readText(file) : "";
        return new DeliveryLog(text.substring(0, text.lastIndexOf('\n') + 1)
                .lines()
                .map(line -> Arrays.stream(line.split(" ", -1))
                        .mapToLong(Long::parseLong)
                        .toArray())
                .map(fields -> new Entry(
                        fields[0],
                        fields[1] + clockOffsetMicros,
                        fields[2],
                        fields[3],
                        fields[4] + clockOffsetMicros,
                        fields.length > 5 ? fields[5] + clockOffsetMicros : null))
                .toList());
    }

    /**
     * Returns how long, after {@code commitMicros}, the office waited for its relay until it had applied {@code horizon}. That is
     * the lag without the time that the office spent applying complete deliveries.
     */
    long computeRelayDelayMicros(long horizon, long commitMicros) {
        long delayMicros = 0;
        long idleSinceMicros = commitMicros;
        for (Entry entry : entries.subList(
                SortedLists.findFirstIndex(
                        entries, other -> other.commitMicros() > commitMicros || other.horizon() >= horizon),
                entries.size())) {
            delayMicros += Math.max(
                    0, Objects.requireNonNullElse(entry.receivedMicros(), entry.beginMicros()) - idleSinceMicros);
            idleSinceMicros = entry.commitMicros();
            if (entry.horizon() >= horizon) {
                return delayMicros;
            }
        }
        throw new IllegalStateException("an office never applied horizon " + horizon);
    }

    /** Returns the delivery that contains the changes of {@code horizon}. */
    Optional<Entry> findDelivery(long horizon) {
        return SortedLists.findFirst(entries, entry -> entry.horizon() >= horizon);
    }
}
