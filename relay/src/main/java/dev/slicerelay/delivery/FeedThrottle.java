package dev.slicerelay.delivery;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts the bursts of an edge's feed under the {@link UplinkPacer}. A burst of live changes precedes the transfers to offices, and the
 * first step of any burst does not wait. Owned by the link's thread.
 */
public final class FeedThrottle {
    private final TransferSchedulers schedulers;
    private final LongSupplier nanoClock;
    private final int stepBytes;
    private final Executor executor;
    private final ObjLongConsumer<Runnable> timer;
    private final Runnable resumeHandler;

    /** Null until the burst has exceeded its first step. */
    private @Nullable Burst burst;

    private long allowedBytes;

    FeedThrottle(
            TransferSchedulers schedulers,
            LongSupplier nanoClock,
            int stepBytes,
            Executor executor,
            ObjLongConsumer<Runnable> timer,
            Runnable resumeHandler) {
        this.schedulers = schedulers;
        this.nanoClock = nanoClock;
        this.stepBytes = stepBytes;
        this.executor = executor;
        this.timer = timer;
        this.resumeHandler = resumeHandler;
        allowedBytes = stepBytes;
    }

    /**
     * Returns whether the writable link may send {@code byteCount} bytes now. If not, the resume handler runs once it may.
     *
     * @param isLoad whether they are part of a first load or a catch-up, which follows all live deliveries
     */
    public boolean tryAcquireBytes(int byteCount, boolean isLoad) {
        if (allowedBytes <= 0) {
            if (burst == null) {
                burst = new Burst(isLoad);
            }
            burst.requestStep();
        }
        if (allowedBytes <= 0) {
            return false;
        }
        allowedBytes -= byteCount;
        return true;
    }

    /** Ends the burst, because the feed has nothing more to send or its connection has ended. */
    public void endBurst() {
        if (burst != null) {
            burst.throttle.releaseAll();
            burst = null;
        }
        allowedBytes = stepBytes;
    }

    private final class Burst {
        final TransferThrottle throttle;
        boolean isWaiting;

        Burst(boolean isLoad) {
            throttle = new TransferThrottle(
                    schedulers,
                    isLoad ? SessionStatus.Phase.LOADING : SessionStatus.Phase.LIVE,
                    nanoClock.getAsLong(),
                    isLoad ? TransferThrottle.SMALL_UPSERT_COUNT + 1 : 0,
                    executor,
                    this::onGranted,
                    timer,
                    stepBytes);
        }

        void requestStep() {
            if (!isWaiting) {
                isWaiting = !throttle.tryStartStep();
                if (!isWaiting) {
                    allowStep();
                }
            }
        }

        private void onGranted() {
            if (!equals(burst)) {
                throttle.releaseAll();
                return;
            }
            isWaiting = false;
            allowStep();
            resumeHandler.run();
        }

        /** The step also covers the excess of the last message. */
        private void allowStep() {
            throttle.onStepEncoded(stepBytes - allowedBytes);
            allowedBytes = stepBytes;
        }
    }
}
