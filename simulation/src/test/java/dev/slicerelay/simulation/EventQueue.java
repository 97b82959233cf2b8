package dev.slicerelay.simulation;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** The simulated clock, and the tasks that wait for it. Tasks that are due at the same time run in submission order. */
final class EventQueue {
    private record Event(long dueNanos, long sequence, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::sequence));
    private long nowNanos;
    private long nextSequence;

    long getNanos() {
        return nowNanos;
    }

    void scheduleAt(long dueNanos, Runnable task) {
        events.add(new Event(Math.max(nowNanos, dueNanos), nextSequence++, task));
    }

    void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!events.isEmpty() && events.element().dueNanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.dueNanos();
            event.task().run();
        }
        nowNanos = endNanos;
    }
}
