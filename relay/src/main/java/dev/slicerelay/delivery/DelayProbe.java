package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Capability;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.ProtocolViolationException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Measures by how much one connection's round trip exceeds its minimum, for the {@link UplinkDelay}. It pings rarely to learn the
 * minimum, and continuously for a short time while the relay has bulk transfers. Owned by the link's thread.
 */
final class DelayProbe {
    private static final long BASE_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long SERIES_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

    /** The first pings follow each other at once, since a starting office is often busy. */
    private static final int INITIAL_PING_COUNT = 3;

    /** The minimum covers one to two such periods, so that it follows a change of route. */
    private static final long BASE_PERIOD_NANOS = Duration.ofMinutes(5).toNanos();

    private static final long UNKNOWN_NANOS = Long.MAX_VALUE / 2;

    private final OfficeConnection office;
    private final UplinkPacer pacer;
    private final LongSupplier nanoClock;
    private final BooleanSupplier isLinkIdle;

    private long pingCount;
    private long pingNanos;
    private boolean isOutstanding;

    /** Whether bulk data may still be queued on this connection, so that the next round trip says nothing about the uplink. */
    private boolean followsBulkData;

    private boolean isPingValid;
    private long periodStartNanos;
    private long periodMinNanos = UNKNOWN_NANOS;
    private long previousPeriodMinNanos = UNKNOWN_NANOS;

    /** {@code isLinkIdle} is true while the session sends nothing and the office has nothing to apply. */
    DelayProbe(OfficeConnection office, UplinkPacer pacer, LongSupplier nanoClock, BooleanSupplier isLinkIdle) {
        this.office = office;
        this.pacer = pacer;
        this.nanoClock = nanoClock;
        this.isLinkIdle = isLinkIdle;
        periodStartNanos = nanoClock.getAsLong();
    }

    void sendPingIfDue() {
        if (isOutstanding || !office.hasCapability(Capability.PING) || !isLinkIdle.getAsBoolean()) {
            return;
        }
        long nowNanos = nanoClock.getAsLong();
        long elapsedNanos = nowNanos - pingNanos;
        boolean isDue;
        if (pingCount < INITIAL_PING_COUNT || elapsedNanos >= BASE_INTERVAL_NANOS) {
            isDue = true;
        } else if (elapsedNanos < SERIES_INTERVAL_NANOS || !pacer.isActive(nowNanos)) {
            isDue = false;
        } else {
            isDue = followsBulkData || pacer.getDelay().tryAddPing(this, getMinNanos(), nowNanos);
        }
        if (isDue) {
            pingCount++;
            pingNanos = nowNanos;
            isOutstanding = true;
            isPingValid = !followsBulkData;
            followsBulkData = false;
            office.link().send(new Message.Ping());
            office.link().flush();
        }
    }

    void onAnswer() {
        if (!isOutstanding) {
            throw new ProtocolViolationException("the office answered a ping that the relay did not send");
        }
        isOutstanding = false;
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - periodStartNanos >= BASE_PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            previousPeriodMinNanos = periodMinNanos;
            periodMinNanos = UNKNOWN_NANOS;
        }
        long roundTripNanos = nowNanos - pingNanos;
        periodMinNanos = Math.min(periodMinNanos, roundTripNanos);
        if (isPingValid && !pacer.isActive(pingNanos)) {
            pacer.getDelay().recordIdleDelay(roundTripNanos - getMinNanos());
        } else if (isPingValid) {
            pacer.getDelay().recordAnswer(this, roundTripNanos - getMinNanos(), nowNanos);
        }
        if (pacer.isActive(nowNanos) || pingCount < INITIAL_PING_COUNT) {
            office.executor().scheduleTask(this::sendPingIfDue, SERIES_INTERVAL_NANOS);
        } else {
            pacer.getDelay().removeProbe(this);
        }
    }

    /** Records that the connection sends bulk data. */
    void onBulkData() {
        if (!followsBulkData) {
            followsBulkData = true;
            pacer.getDelay().removeProbe(this);
        }
    }

    /** Records that the office has received everything that was sent. */
    void onAck() {
        followsBulkData = false;
    }

    private long getMinNanos() {
        return Math.min(periodMinNanos, previousPeriodMinNanos);
    }
}
