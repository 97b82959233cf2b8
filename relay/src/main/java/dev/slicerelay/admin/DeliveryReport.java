package dev.slicerelay.admin;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.delivery.LargeDelivery;
import dev.slicerelay.protocol.ApplyReport;
import java.util.concurrent.TimeUnit;

/**
 * What a relay or an edge stores about a {@link LargeDelivery}. Times in microseconds are those of the source's clock.
 *
 * @param queuedMillis the part of {@code transferMillis} in which it waited for other transfers
 */
record DeliveryReport(
        LargeDelivery.Kind kind,
        long rowCount,
        long byteCount,
        long idleMicros,
        long beginMicros,
        long transferMillis,
        long queuedMillis,
        ApplyReport apply) {
    private static final int MAX_REASON_LENGTH = 300;

    /** The link still holds chunks when the relay sends Commit, so the office's own measurement ends the transfer, if it has one. */
    static DeliveryReport fromDelivery(LargeDelivery delivery, SourceClock clock) {
        long afterCommitMillis = TimeUnit.NANOSECONDS.toMillis(delivery.ackNanos() - delivery.commitNanos());
        ApplyReport apply = delivery.apply() == null ? new ApplyReport(afterCommitMillis, 0, "") : delivery.apply();
        long applyMillis = Math.clamp(apply.applyMillis(), 0, afterCommitMillis);
        return new DeliveryReport(
                        delivery.kind(),
                        delivery.rowCount(),
                        delivery.byteCount(),
                        clock.toMicros(delivery.idleNanos()),
                        clock.toMicros(delivery.beginNanos()),
                        TimeUnit.NANOSECONDS.toMillis(delivery.ackNanos() - delivery.beginNanos()) - applyMillis,
                        TimeUnit.NANOSECONDS.toMillis(delivery.queuedNanos()),
                        new ApplyReport(
                                applyMillis, Math.clamp(apply.queuedMillis(), 0, applyMillis), apply.slowPath()))
                .applyLimits();
    }

    /** Returns this report with a bounded text. It throws if an edge has left out a value. */
    DeliveryReport applyLimits() {
        String slowPath =
                apply.slowPath().substring(0, Math.min(apply.slowPath().length(), MAX_REASON_LENGTH));
        return new DeliveryReport(
                requireNonNull(kind),
                rowCount,
                byteCount,
                idleMicros,
                beginMicros,
                transferMillis,
                queuedMillis,
                new ApplyReport(apply.applyMillis(), apply.queuedMillis(), slowPath));
    }
}
