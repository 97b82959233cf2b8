package dev.slicerelay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class HandshakePoolTest {
    @Test
    void runsTheLatestHandshakeFirstAndSkipsAbandonedOnes() {
        List<String> completed = new CopyOnWriteArrayList<>();
        Semaphore started = new Semaphore(0);
        Semaphore released = new Semaphore(0);
        EmbeddedChannel abandoned = new EmbeddedChannel();
        try (HandshakePool pool = new HandshakePool(1)) {
            pool.createExecutor(new EmbeddedChannel()).execute(() -> {
                started.release();
                released.acquireUninterruptibly();
            });
            started.acquireUninterruptibly();
            pool.createExecutor(new EmbeddedChannel()).execute(() -> completed.add("first"));
            pool.createExecutor(abandoned).execute(() -> completed.add("abandoned"));
            pool.createExecutor(new EmbeddedChannel()).execute(() -> completed.add("last"));
            var _ = abandoned.close().syncUninterruptibly();
            released.release();

            await().atMost(Duration.ofMinutes(1)).until(() -> completed.contains("first"));
            assertThat(completed).containsExactly("last", "first");
        }
    }
}
