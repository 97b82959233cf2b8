package dev.slicerelay.replica;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.feed.OfficeRowTracker;
import dev.slicerelay.capture.feed.PostgresFeedSource;
import dev.slicerelay.source.Source;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Runs a {@link ChangeFeed} against PostgreSQL, on the capture thread and one background thread. Thread-safe. */
public final class FeedThread implements AutoCloseable {
    private final PostgresFeedSource source;
    private final ChangeFeed feed;
    private final ExecutorService background = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("preparation").daemon().factory());
    private final Thread thread = Thread.ofPlatform().name("capture").unstarted(this::runFeed);
    private final CountDownLatch closed = new CountDownLatch(1);

    public FeedThread(Source source, ChangeSink sink, PostgresFeedSource.Options options) {
        this.source = new PostgresFeedSource(
                source,
                options,
                new OfficeRowTracker(source, sink),
                wait -> getFeed().reportLockWait(wait));
        feed = new ChangeFeed(this.source, sink, System::nanoTime, background);
    }

    public ChangeFeed getFeed() {
        return feed;
    }

    public void start() {
        source.startMaintenance();
        thread.start();
    }

    private void runFeed() {
        try (source;
                feed) {
            Duration delay = Duration.ZERO;
            while (!closed.await(delay.toNanos(), TimeUnit.NANOSECONDS)) {
                delay = feed.runStep();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            background.shutdown();
        }
    }

    /** Returns once the sink gets no further call. The thread is not interrupted, which would close the sink's files. */
    @Override
    public void close() {
        closed.countDown();
        feed.requestStop();
        source.close();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
