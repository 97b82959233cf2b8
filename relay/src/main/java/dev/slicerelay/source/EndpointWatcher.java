package dev.slicerelay.source;

import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects to a source periodically, so that its long-lived connections end once its address denotes another server. */
public final class EndpointWatcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EndpointWatcher.class);
    private static final long INTERVAL_SECONDS = 10;

    private final CountDownLatch closed = new CountDownLatch(1);

    private EndpointWatcher() {}

    public static EndpointWatcher start(Source source) {
        EndpointWatcher watcher = new EndpointWatcher();
        Thread.ofPlatform().name("endpoint-watcher").daemon().start(() -> watcher.watchEndpoint(source));
        return watcher;
    }

    private void watchEndpoint(Source source) {
        try {
            while (!closed.await(INTERVAL_SECONDS, TimeUnit.SECONDS)) {
                try {
                    source.checkServer();
                } catch (SQLException e) {
                    LOG.debug("Cannot check the source's address; open connections stay in use", e);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
