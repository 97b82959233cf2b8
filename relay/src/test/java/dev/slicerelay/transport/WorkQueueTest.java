package dev.slicerelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkQueueTest {
    private static final long WORK_NANOS = WorkQueue.SLICE_NANOS / 4;

    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final List<Integer> servedLinks = new ArrayList<>();
    private long nowNanos;
    private final WorkQueue queue = new WorkQueue(() -> nowNanos, (task, _) -> timers.add(task));

    @Test
    void servesABacklogInOrderAndInSlices() {
        IntStream.range(0, 10).forEach(this::requestWork);
        assertThat(servedLinks).hasSize(4);

        timers.remove().run();
        requestWork(10);
        assertThat(servedLinks).hasSize(8);

        timers.remove().run();
        assertThat(servedLinks).isEqualTo(IntStream.rangeClosed(0, 10).boxed().toList());
        assertThat(timers).isEmpty();
    }

    @Test
    void startsWorkAtOnceAfterAnIdleTime() {
        requestWork(0);
        timers.remove().run();
        nowNanos += 100 * WorkQueue.SLICE_NANOS;

        requestWork(1);

        assertThat(servedLinks).containsExactly(0, 1);
    }

    @Test
    void servesTheEarliestHorizonFirstAndReportsALastingBacklog() {
        IntStream.of(20, 21, 22, 23, 9, 8, 7, 6, 5).forEach(this::requestWork);
        assertThat(queue.isOverloaded()).isFalse();
        nowNanos += WorkQueue.OVERLOAD_NANOS;

        timers.remove().run();
        assertThat(queue.isOverloaded()).isTrue();
        timers.remove().run();

        assertThat(servedLinks).endsWith(5, 6, 7, 8, 9);
        assertThat(queue.isOverloaded()).isFalse();
    }

    /** The link's number is also its horizon. */
    private void requestWork(int link) {
        if (queue.tryStartWork(link, () -> requestWork(link))) {
            servedLinks.add(link);
            nowNanos += WORK_NANOS;
        }
    }
}
