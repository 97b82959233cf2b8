package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the scheduler and the throttles over a model network, whose capacity the busy links share equally. */
class TransferOrderTest {
    private static final int STEP_BYTES = DeliveryOptions.DEFAULT.turnBytes();
    private static final int BUFFER_BYTES = 448 * 1024;
    private static final int ROW_BYTES = 20;
    private static final long GAINER_BYTES = 10_000_000;
    private static final long TICK_NANOS = 200_000;
    private static final double NETWORK_BYTES_PER_SECOND = 450e6;
    private static final double FAST_BYTES_PER_SECOND = 100e6;
    private static final double SLOW_BYTES_PER_SECOND = 1.25e6;

    private final List<ModelTransfer> transfers = new ArrayList<>();
    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
    private long nowNanos;
    private int probeCount = 3;
    private final UplinkPacer pacer = new UplinkPacer(() -> nowNanos, STEP_BYTES);
    private final TransferSchedulers schedulers =
            new TransferSchedulers(new TransferScheduler(12), new TransferScheduler(12), pacer);
    private SessionStatus.Phase phase = SessionStatus.Phase.LIVE;

    private record Timer(long dueNanos, Runnable task) {}

    @Test
    void gainersFinishOneAfterAnotherAtTheFullRateOfTheNetwork() {
        List<ModelTransfer> gainers = startGainers(67, FAST_BYTES_PER_SECOND);
        runFor(3);

        double networkSeconds = 67 * GAINER_BYTES / NETWORK_BYTES_PER_SECOND;
        List<Double> seconds = listEndSeconds(gainers);
        assertThat(seconds.getFirst()).isLessThan(0.3 * networkSeconds);
        assertThat(seconds.get(33)).isLessThan(0.7 * networkSeconds);
        assertThat(seconds.getLast()).isLessThan(1.03 * networkSeconds);
    }

    @Test
    void loserAndSmallTransferOvertakeEarlierGainers() {
        startGainers(200, FAST_BYTES_PER_SECOND);
        runFor(1);
        ModelTransfer loser = startTransfer(3_000_000, 0, FAST_BYTES_PER_SECOND);
        ModelTransfer small = startTransfer(2_000_000, 100_000, FAST_BYTES_PER_SECOND);
        runFor(1);

        assertThat(listEndSeconds(List.of(loser, small)).getLast()).isLessThan(1.3);
    }

    @Test
    void moveOvertakesLoadsWhoseDeadlinesHavePassed() {
        phase = SessionStatus.Phase.LOADING;
        IntStream.range(0, 100).forEach(_ -> startTransfer(100 * GAINER_BYTES, 40_000, FAST_BYTES_PER_SECOND));
        runFor(1);
        phase = SessionStatus.Phase.LIVE;
        List<ModelTransfer> gainers = startGainers(67, FAST_BYTES_PER_SECOND);
        runFor(3);

        // The last gainers share the window with loads.
        assertThat(listEndSeconds(gainers).getLast())
                .isLessThan(1 + (67 + 30) * GAINER_BYTES / NETWORK_BYTES_PER_SECOND);
    }

    @Test
    void slowLinksSendTogetherOnceTheFastOnesLeaveRoom() {
        startGainers(67, FAST_BYTES_PER_SECOND);
        List<ModelTransfer> slow = startGainers(150, SLOW_BYTES_PER_SECOND);
        runFor(10);

        assertThat(listEndSeconds(slow).getLast())
                .isLessThan(1.03 * GAINER_BYTES * (1 / SLOW_BYTES_PER_SECOND + 67 / NETWORK_BYTES_PER_SECOND));
    }

    @Test
    void slowLinksKeepTheirRateBehindFastOnesWithoutPings() {
        probeCount = 0;
        startGainers(67, FAST_BYTES_PER_SECOND);
        runFor(0.01);
        List<ModelTransfer> slow = startGainers(150, SLOW_BYTES_PER_SECOND);
        runFor(10);

        assertThat(listEndSeconds(slow).getLast()).isLessThan(1.03 * GAINER_BYTES / SLOW_BYTES_PER_SECOND);
    }

    @Test
    void linksThatStallDuringTheirTurnDelayNoOtherTransfer() {
        List<ModelTransfer> stalled = startGainers(12, FAST_BYTES_PER_SECOND);
        runFor(0.1);
        stalled.forEach(transfer -> transfer.bytesPerSecond = 0);
        List<ModelTransfer> gainers = startGainers(48, FAST_BYTES_PER_SECOND);
        runFor(3);

        assertThat(listEndSeconds(gainers).getLast()).isLessThan(0.15 + 48 * GAINER_BYTES / NETWORK_BYTES_PER_SECOND);
    }

    @Test
    void feedOfAnEdgeOvertakesEarlierGainersAndReleasesItsAdmission() {
        List<ModelTransfer> gainers = startGainers(134, FAST_BYTES_PER_SECOND);
        runFor(0.5);
        int[] resumeCount = {0};
        FeedThrottle feed = new FeedThrottle(
                schedulers,
                () -> nowNanos,
                STEP_BYTES,
                task -> timers.add(new Timer(nowNanos, task)),
                (task, delayNanos) -> timers.add(new Timer(nowNanos + delayNanos, task)),
                () -> resumeCount[0]++);
        assertThat(feed.tryAcquireBytes(STEP_BYTES, false)).isTrue();
        assertThat(feed.tryAcquireBytes(STEP_BYTES, false)).isFalse();
        runFor(0.02);
        assertThat(resumeCount[0]).isOne();
        for (int step = 0; step < 50; step++) {
            assertThat(feed.tryAcquireBytes(STEP_BYTES, false)).isTrue();
        }
        feed.endBurst();

        assertThat(feed.tryAcquireBytes(STEP_BYTES, true)).isTrue();
        assertThat(feed.tryAcquireBytes(STEP_BYTES, true)).isFalse();
        runFor(1);
        assertThat(resumeCount[0]).as("a load follows the move").isOne();
        runFor(2);
        assertThat(resumeCount[0]).isEqualTo(2);
        assertThat(listEndSeconds(gainers).getLast()).isLessThan(1.03 * 134 * GAINER_BYTES / NETWORK_BYTES_PER_SECOND);
    }

    private List<ModelTransfer> startGainers(int count, double bytesPerSecond) {
        return IntStream.range(0, count)
                .mapToObj(index -> startTransfer(GAINER_BYTES, GAINER_BYTES / ROW_BYTES + index, bytesPerSecond))
                .toList();
    }

    private ModelTransfer startTransfer(long byteCount, long upsertCount, double bytesPerSecond) {
        ModelTransfer transfer = new ModelTransfer(byteCount, upsertCount, bytesPerSecond);
        transfers.add(transfer);
        return transfer;
    }

    private static List<Double> listEndSeconds(List<ModelTransfer> selected) {
        return selected.stream().map(transfer -> transfer.endSeconds).sorted().toList();
    }

    private void runFor(double seconds) {
        for (long endNanos = nowNanos + (long) (seconds * 1e9); nowNanos < endNanos; nowNanos += TICK_NANOS) {
            while (!timers.isEmpty() && timers.element().dueNanos() <= nowNanos) {
                timers.remove().task().run();
            }
            transfers.forEach(ModelTransfer::sendIfWritable);
            double queuedBytes = 0;
            List<ModelTransfer> busy = transfers.stream()
                    .filter(transfer -> transfer.bufferedBytes > 0)
                    .sorted(Comparator.comparingDouble(ModelTransfer::getDemandBytes))
                    .toList();
            double capacityBytes = NETWORK_BYTES_PER_SECOND * TICK_NANOS / 1e9;
            for (int index = 0; index < busy.size(); index++) {
                ModelTransfer transfer = busy.get(index);
                double shareBytes = capacityBytes / (busy.size() - index);
                queuedBytes += transfer.getDemandBytes() > shareBytes ? transfer.bufferedBytes : 0;
                capacityBytes -= transfer.transmitBytes(shareBytes);
            }
            answerPings((long) (queuedBytes / NETWORK_BYTES_PER_SECOND * 1e9));
        }
    }

    private void answerPings(long delayNanos) {
        for (int probe = 0; probe < probeCount; probe++) {
            boolean _ = pacer.getDelay().tryAddPing(probe, 0, nowNanos);
            pacer.getDelay().recordAnswer(probe, delayNanos, nowNanos);
        }
    }

    private final class ModelTransfer {
        final TransferThrottle throttle;
        double bytesPerSecond;
        double bufferedBytes;
        double endSeconds = Double.POSITIVE_INFINITY;
        long unsentBytes;
        long blockedNanos;
        boolean awaitsTurn;

        ModelTransfer(long byteCount, long upsertCount, double bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
            unsentBytes = byteCount;
            throttle = new TransferThrottle(
                    schedulers,
                    phase,
                    nowNanos,
                    upsertCount,
                    task -> timers.add(new Timer(nowNanos, task)),
                    this::sendStep,
                    (task, delayNanos) -> timers.add(new Timer(nowNanos + delayNanos, task)),
                    STEP_BYTES);
        }

        void sendIfWritable() {
            if (bufferedBytes > BUFFER_BYTES) {
                blockedNanos += TICK_NANOS;
            } else if (unsentBytes > 0 && !awaitsTurn) {
                throttle.onWritable(blockedNanos);
                blockedNanos = 0;
                awaitsTurn = !throttle.tryStartStep();
                if (!awaitsTurn) {
                    sendStep();
                }
            }
        }

        void sendStep() {
            long byteCount = Math.min(STEP_BYTES, unsentBytes);
            awaitsTurn = false;
            unsentBytes -= byteCount;
            bufferedBytes += (double) byteCount;
            throttle.onStepEncoded(byteCount);
            if (unsentBytes == 0) {
                throttle.releaseAll();
            }
        }

        double getDemandBytes() {
            return Math.min(bufferedBytes, bytesPerSecond * TICK_NANOS / 1e9);
        }

        double transmitBytes(double shareBytes) {
            double byteCount = Math.min(getDemandBytes(), shareBytes);
            bufferedBytes -= byteCount;
            if (bufferedBytes == 0 && unsentBytes == 0) {
                endSeconds = nowNanos / 1e9;
            }
            return byteCount;
        }
    }
}
