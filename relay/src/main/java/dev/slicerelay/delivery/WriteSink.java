package dev.slicerelay.delivery;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Settlement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Decides offices' writes at the source. Thread-safe. */
@FunctionalInterface
public interface WriteSink {
    /**
     * Decides {@code writes} in order, without blocking the caller. The result completes once each has a committed receipt. If it
     * fails, no write after an undecided one was decided. The caller cancels or awaits it before it submits for the same device again.
     *
     * @param device empty for a token without one
     * @param writes may be empty
     */
    CompletableFuture<Void> submitWrites(
            String officeId, String device, List<OfficeWrite> writes, Settlement settlement);
}
