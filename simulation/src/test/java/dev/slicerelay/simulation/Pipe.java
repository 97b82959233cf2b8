package dev.slicerelay.simulation;

import java.util.ArrayDeque;
import java.util.Queue;

/** One direction of a connection: encoded messages in order, with a latency, a bandwidth and stalls. */
final class Pipe {
    private record Frame(long arrivalNanos, int byteCount, Runnable handler) {}

    private final Environment environment;
    private final SimulatedProcess receiver;
    private final long latencyNanos;
    private final long nanosPerByte;
    private final Queue<Frame> frames = new ArrayDeque<>();
    private long busyUntilNanos;
    private long stalledUntilNanos;
    private int queuedBytes;
    private boolean isReading = true;
    private boolean isBroken;

    Pipe(Environment environment, SimulatedProcess receiver) {
        this.environment = environment;
        this.receiver = receiver;
        latencyNanos = environment.chooseDuration(0.1, 100).toNanos();
        nanosPerByte = environment.chooseDuration(0.001, 0.3).toNanos();
    }

    int getQueuedBytes() {
        return queuedBytes;
    }

    /** Runs {@code handler} in the receiving process once {@code byteCount} more bytes have arrived. */
    void sendFrame(int byteCount, Runnable handler) {
        queuedBytes += byteCount;
        busyUntilNanos = Math.max(busyUntilNanos, environment.queue.getNanos()) + byteCount * nanosPerByte;
        frames.add(new Frame(busyUntilNanos + latencyNanos, byteCount, handler));
        receiver.scheduleAt(busyUntilNanos + latencyNanos, this::receiveFrames);
    }

    void stallUntil(long endNanos) {
        stalledUntilNanos = endNanos;
        receiver.scheduleAt(endNanos, this::receiveFrames);
    }

    void setReading(boolean reading) {
        isReading = reading;
        receiver.scheduleAt(environment.queue.getNanos(), this::receiveFrames);
    }

    /** Loses the frames in flight and all later ones. */
    void dropFrames() {
        isBroken = true;
    }

    private void receiveFrames() {
        while (!isBroken
                && isReading
                && receiver.isAlive()
                && !frames.isEmpty()
                && Math.max(stalledUntilNanos, frames.element().arrivalNanos()) <= environment.queue.getNanos()) {
            Frame frame = frames.remove();
            queuedBytes -= frame.byteCount();
            frame.handler().run();
        }
    }
}
