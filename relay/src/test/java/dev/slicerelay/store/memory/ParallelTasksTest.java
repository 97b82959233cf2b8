package dev.slicerelay.store.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.MalformedDataException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParallelTasksTest {
    @Test
    void runsEachTaskOnce() {
        Queue<Integer> tasks = new ConcurrentLinkedQueue<>();
        ParallelTasks.runTasks(30, outer -> ParallelTasks.runTasks(30, inner -> tasks.add(30 * outer + inner)));
        assertThat(tasks.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, 900).boxed().toList());
    }

    @Test
    void throwsOnlyAfterTheRunningTasksHaveEnded() {
        Semaphore started = new Semaphore(0);
        AtomicBoolean hasEnded = new AtomicBoolean();
        MalformedDataException failure = new MalformedDataException("task 0 failed");
        assertThatThrownBy(() -> ParallelTasks.runTasks(2, 2, (threadIndex, _) -> {
                    if (threadIndex == 0) {
                        started.acquireUninterruptibly();
                        throw failure;
                    }
                    started.release();
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
                    hasEnded.set(true);
                }))
                .isSameAs(failure);
        assertThat(hasEnded).isTrue();
    }
}
