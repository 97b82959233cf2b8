package dev.slicerelay.delivery;

import dev.slicerelay.capture.History;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Which generation a relay serves, and how recently it was current with the source. The capture thread writes; any reads. */
final class Readiness {
    /** How long after its last confirmation from the source a relay reports that it is not ready. */
    private static final long READY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LongSupplier nanoClock;
    private volatile @Nullable Generation generation;
    private volatile @Nullable Confirmation confirmation;
    private volatile long readySinceNanos;
    private volatile boolean switchingDefinition;

    /** States that the ledger includes everything that the source committed before {@code asOfNanos}. */
    record Confirmation(Generation generation, long asOfNanos, History history) {}

    Readiness(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void setGeneration(Generation next) {
        generation = next;
    }

    void clearGeneration(boolean isDefinitionChange) {
        switchingDefinition = isDefinitionChange;
        generation = null;
        confirmation = null;
    }

    void confirmCurrent(long asOfNanos, History history) {
        Generation current = generation;
        if (current != null) {
            if (!isReady()) {
                readySinceNanos = nanoClock.getAsLong();
            }
            confirmation = new Confirmation(current, asOfNanos, history);
        }
    }

    /** Returns true from a change of the definition until the first confirmation of the next generation. */
    boolean isSwitchingDefinition() {
        return switchingDefinition && confirmation == null;
    }

    boolean isReady() {
        return hasBeenReady(Duration.ZERO);
    }

    /** See {@link SessionAcceptor#hasBeenReady}. */
    boolean hasBeenReady(Duration duration) {
        Confirmation latest = confirmation;
        long sinceNanos = readySinceNanos;
        long nowNanos = nanoClock.getAsLong();
        return latest != null
                && nowNanos - latest.asOfNanos() < READY_TIMEOUT_NANOS
                && nowNanos - sinceNanos >= duration.toNanos();
    }

    boolean isCurrent(Generation candidate) {
        return candidate.equals(generation);
    }

    @Nullable
    Confirmation getConfirmation() {
        return confirmation;
    }
}
