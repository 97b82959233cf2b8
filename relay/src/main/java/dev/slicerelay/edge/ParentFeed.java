package dev.slicerelay.edge;

import dev.slicerelay.delivery.Link;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.FeedMessage;
import dev.slicerelay.protocol.Message;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The edge's end of its feed: passes the records of one connection at a time to the {@link AssignedReplica}. The caller chooses the parent, and notices its silence. Thread-safe. */
public final class ParentFeed {
    private static final Logger LOG = LoggerFactory.getLogger(ParentFeed.class);

    /** An office waits this long and a round trip to the parent for its admission. */
    private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    /** A failure such as a full disk must not make the edge download its rows in a tight loop. */
    private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

    private final AssignedReplica replica;
    private final Executor writer;
    private final LongSupplier nanoClock;

    // The writer owns these.
    private @Nullable Connection current;
    private long retryNanos;

    /** {@code writer} runs tasks in order, on the thread that owns {@code replica}. */
    public ParentFeed(AssignedReplica replica, Executor writer, LongSupplier nanoClock) {
        this.replica = replica;
        this.writer = writer;
        this.nanoClock = nanoClock;
        retryNanos = nanoClock.getAsLong();
    }

    /** Follows the authenticated parent at {@code link}, whose thread calls this. The listener takes only {@link FeedMessage}s. */
    public Link.Listener openConnection(Link link) {
        Connection connection = new Connection(link);
        writer.execute(connection::subscribe);
        return connection;
    }

    /** Frees old versions and writes checkpoints, also without a parent. The writer calls it about every second. */
    public void maintainStore() {
        runWrite(replica::maintainPublishedStore);
    }

    /** Any failure may have left a part of a batch in the store, which therefore is rebuilt. */
    private void runWrite(Runnable write) {
        try {
            write.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.warn("Discarding the edge's store, which will be copied again: {}", e.toString());
            LOG.debug("Cause of the discarded store", e);
            discardStore();
            replica.reportBlocked("its store failed: " + e.getMessage());
            retryNanos = nanoClock.getAsLong() + RETRY_DELAY_NANOS;
        }
    }

    /** Makes the edge copy its rows again, as after they were found to differ from its parent's. */
    public void requestRebuild() {
        writer.execute(this::discardStore);
    }

    private void discardStore() {
        replica.discardUpdate();
        replica.close();
        if (current != null) {
            current.link.execute(current.link::close);
            current = null;
        }
    }

    private final class Connection implements Link.Listener {
        private final Link link;
        private final AtomicLong consumedBytes = new AtomicLong();

        // The writer owns this.
        private ByteWriter recordParts = new ByteWriter();

        // The link's thread owns this.
        private boolean isClosed;

        Connection(Link link) {
            this.link = link;
        }

        void subscribe() {
            current = this;
            replica.discardUpdate();
            FeedMessage.Subscribe message =
                    new FeedMessage.Subscribe(replica.createSubscription().encodeState());
            long delayNanos = Math.max(0, retryNanos - nanoClock.getAsLong());
            link.execute(() -> link.schedule(
                    () -> {
                        link.send(message);
                        sendPoll();
                    },
                    delayNanos));
        }

        private void sendPoll() {
            if (isClosed) {
                return;
            }
            if (link.isWritable()) {
                link.send(new FeedMessage.Poll(nanoClock.getAsLong(), consumedBytes.get()));
            }
            link.flush();
            link.schedule(this::sendPoll, POLL_INTERVAL_NANOS);
        }

        @Override
        public void onMessage(Message message) {
            if (message instanceof FeedMessage.Data data) {
                writer.execute(() -> consumeData(data));
            } else {
                throw new MalformedDataException(
                        "unexpected " + message.getClass().getSimpleName() + " from the parent");
            }
        }

        private void consumeData(FeedMessage.Data data) {
            if (!equals(current)) {
                return;
            }
            runWrite(() -> {
                if (data.last() && recordParts.size() == 0) {
                    replica.applyRecord(data.bytes());
                    return;
                }
                recordParts.writeRaw(data.bytes(), 0, data.bytes().length);
                if (data.last()) {
                    byte[] record = recordParts.toByteArray();
                    recordParts = new ByteWriter();
                    replica.applyRecord(record);
                }
            });
            consumedBytes.addAndGet(data.bytes().length);
        }

        @Override
        public void onWritable() {}

        @Override
        public void onClosed() {
            isClosed = true;
            writer.execute(() -> {
                if (equals(current)) {
                    current = null;
                    replica.discardUpdate();
                }
            });
        }
    }
}
