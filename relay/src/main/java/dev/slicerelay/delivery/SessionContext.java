package dev.slicerelay.delivery;

import dev.slicerelay.protocol.OfficeReport;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the parts of one session share. */
interface SessionContext {
    String getOfficeId();

    Link getLink();

    DeliveryHub getHub();

    DeliveryRuntime getRuntime();

    DeliveryOptions getOptions();

    /** Returns the office's latest report. */
    OfficeReport getReport();

    /** Wraps a task for the link's thread: it does nothing after the session has ended, and ends it on a failure. */
    Runnable guardTask(Runnable task);

    /** Runs {@code continuation} as a guarded task on the link's thread once {@code future} completes. */
    default <T> void continueOnLink(CompletableFuture<T> future, Consumer<T> continuation) {
        var _ = future.whenComplete((_, _) -> getLink().execute(guardTask(() -> continuation.accept(future.join()))));
    }
}
