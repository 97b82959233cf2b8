package dev.slicerelay.writes;

import dev.slicerelay.model.OfficeWrite;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The submissions that wait for one {@link Lane}, which take turns. Thread-safe. */
final class LaneQueue {
    /** Each write is a subtransaction. With more than 64 in one transaction, every snapshot at the source gets slower. */
    static final int MAX_WRITE_COUNT = 56;

    private static final int MAX_BYTES = 64 << 10;

    /** A transaction starts at most this often unless it is full, because each costs the source as much as several writes. */
    private static final Duration INTERVAL = Duration.ofMillis(20);

    private final boolean isShared;
    private final Deque<Submission> submissions = new ArrayDeque<>();
    private long writeCount;
    private long nextStartNanos = System.nanoTime();

    LaneQueue(Lane lane) {
        isShared = lane == Lane.SHARED;
    }

    synchronized void addSubmission(Submission submission) {
        if (submission.hasBrieflyWaited()) {
            // It must not queue behind the devices that a long transaction keeps waiting.
            submissions.addFirst(submission);
        } else {
            submissions.addLast(submission);
        }
        writeCount += submission.getWrites().size();
        if (submissions.size() == 1 || writeCount >= MAX_WRITE_COUNT) {
            notifyAll();
        }
    }

    /** Returns the submissions of the next transaction with the number of writes of each, or none after {@code timeout} or a cancellation. */
    synchronized Map<Submission, Integer> takeSubmissions(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (long nowNanos = System.nanoTime(); ; nowNanos = System.nanoTime()) {
            long wakeNanos = submissions.isEmpty() ? deadlineNanos : nextStartNanos;
            if (wakeNanos - nowNanos <= 0 || writeCount >= MAX_WRITE_COUNT) {
                break;
            }
            TimeUnit.NANOSECONDS.timedWait(this, wakeNanos - nowNanos);
        }
        nextStartNanos = System.nanoTime() + (isShared && !submissions.isEmpty() ? INTERVAL.toNanos() : 0);
        // Each device gets an equal share, so a long backlog delays the others by one share at most.
        int share = isShared ? Math.max(1, MAX_WRITE_COUNT / Math.max(1, submissions.size())) : MAX_WRITE_COUNT;
        Map<Submission, Integer> counts = new LinkedHashMap<>();
        Budget budget = new Budget();
        while (!submissions.isEmpty() && (counts.isEmpty() || (isShared && budget.hasRoom()))) {
            Submission submission = submissions.remove();
            writeCount -= submission.getWrites().size();
            if (!submission.result.isDone()) {
                counts.put(submission, budget.takeWrites(submission, 0, share));
            }
        }
        counts.replaceAll((submission, count) -> budget.takeWrites(submission, count, MAX_WRITE_COUNT));
        return counts;
    }

    private static final class Budget {
        private int remainingCount = MAX_WRITE_COUNT;
        private long remainingBytes = MAX_BYTES;

        boolean hasRoom() {
            return remainingCount > 0 && remainingBytes > 0;
        }

        /** Returns {@code count} plus the further writes of {@code submission} that fit, up to {@code maxCount}. */
        int takeWrites(Submission submission, int count, int maxCount) {
            int total = count;
            for (; total < Math.min(maxCount, submission.getWrites().size()) && hasRoom(); total++) {
                OfficeWrite write = submission.getWrites().get(total);
                remainingCount--;
                remainingBytes -= write.operations().length();
            }
            return total;
        }
    }
}
