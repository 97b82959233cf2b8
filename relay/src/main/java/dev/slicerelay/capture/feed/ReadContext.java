package dev.slicerelay.capture.feed;

import dev.slicerelay.source.Source;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;

/**
 * What one thread of a feed needs to read the source.
 *
 * @param cancellationCheck throws {@link CancellationException} once the feed is closed
 */
record ReadContext(
        Source source,
        Path spillDirectory,
        FullVacuums vacuums,
        CopyPreemptions preemptions,
        Runnable cancellationCheck) {}
