package dev.slicerelay.store.memory;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillArrayTest {
    /** The budget suffices for one part, so the 7 million elements are on the heap, in native memory and in files. */
    @Test
    void concurrentAppendsFillAllKindsOfStorage(@TempDir Path directory) {
        long budgetBytes = 12 << 20;
        int length = 300_001;
        AtomicLong budget = new AtomicLong(budgetBytes);
        try (SpillArray array = new SpillArray(directory, budget)) {
            long[] starts = IntStream.range(0, 20)
                    .parallel()
                    .mapToLong(task -> array.addAll(
                            LongArrayList.toList(LongStream.range((long) task * length, (task + 1L) * length))))
                    .toArray();
            LongStream.range(array.size(), 7_000_000).forEach(array::add);

            assertThat(budget.get()).isEqualTo(4 << 20);
            assertThat(LongStream.range(0, array.size())
                            .filter(value -> value
                                    != array.get(
                                            value / length < starts.length
                                                    ? starts[(int) (value / length)] + value % length
                                                    : value))
                            .findFirst())
                    .isEmpty();
            assertThat(Arrays.mismatch(
                            array.copyRange(3, 6_999_997),
                            LongStream.range(3, 7_000_000).map(array::get).toArray()))
                    .isEqualTo(-1);
        }
        assertThat(budget.get()).isEqualTo(budgetBytes);
    }
}
