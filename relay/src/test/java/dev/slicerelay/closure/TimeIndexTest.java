package dev.slicerelay.closure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.condition.TimeBound;
import dev.slicerelay.store.memory.PagedMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeIndexTest {
    @Test
    void visitsExactlyTheRowsThatTheThresholdPasses() {
        Random random = new Random(1);
        long[] times = random.longs(40_000, -100_000, 100_000).toArray();
        try (PagedMemory memory = new PagedMemory()) {
            TimeIndex index = new TimeIndex(memory, 0);
            IntConsumer writeRow = row -> {
                index.storeTime(row, times[row]);
                index.indexRow(row);
            };
            IntStream.range(0, times.length).forEach(writeRow);
            long threshold = 0;
            for (int step = 0; step < 1000; step++) {
                for (int row : random.ints(10, 0, times.length).toArray()) {
                    times[row] = random.nextInt(5) == 0
                            ? TimeBound.MAX_TIME * random.nextInt(-1, 2)
                            : threshold + random.nextInt(-20, 20);
                    writeRow.accept(row);
                }
                long previous = threshold;
                long next = previous + random.nextInt(-3, 6) * (step % 50 == 0 ? 1000L : 1L);
                List<Integer> visited = new ArrayList<>();
                index.moveThreshold(next, times.length, writeRow.andThen(visited::add));
                assertThat(visited)
                        .isEqualTo(IntStream.range(0, times.length)
                                .filter(row -> previous != next
                                        && times[row] >= Math.min(previous, next)
                                        && times[row] <= Math.max(previous, next))
                                .boxed()
                                .toList());
                threshold = next;
            }
        }
    }
}
