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

    /** Of the stream. Only the writer changes it. */
    private final AtomicLong consumedBytes = new AtomicLong();

    // The writer owns these.
    private @Nullable Connection current;
    private long retryNanos;
    private long streamId;
    private ByteWriter recordParts = new ByteWriter();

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

    /** Leaves the store between batches, so that it can write a checkpoint. The writer calls it last. */
    public void stopWriting() {
        current = null;
        runWrite(replica::undoEarlyWrites);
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
        replica.close();
        startStream(0);
        if (current != null) {
            current.link.execute(current.link::close);
            current = null;
        }
    }

    private void startStream(long id) {
        if (id != streamId) {
            replica.discardUpdate();
            recordParts = new ByteWriter();
            consumedBytes.set(0);
        }
        streamId = id;
    }

    private void consumeData(FeedMessage.Data data) {
        consumedBytes.addAndGet(data.bytes().length);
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
    }

    private final class Connection implements Link.Listener {
        private final Link link;

        /** The link's thread owns it. */
        private boolean isClosed;

        Connection(Link link) {
            this.link = link;
        }

        void subscribe() {
            current = this;
            FeedMessage.Subscribe message = new FeedMessage.Subscribe(
                    replica.createSubscription().encodeState(), streamId, consumedBytes.get());
            long delayNanos = Math.max(0, retryNanos - nanoClock.getAsLong());
            link.execute(() -> link.schedule(() -> sendMessage(message), delayNanos));
        }

        private void sendMessage(Message message) {
            link.send(message);
            link.flush();
        }

        private void sendPoll() {
            if (!isClosed) {
                if (link.isWritable()) {
                    sendMessage(new FeedMessage.Poll(nanoClock.getAsLong(), consumedBytes.get()));
                }
                link.schedule(this::sendPoll, POLL_INTERVAL_NANOS);
            }
        }

        @Override
        public void onMessage(Message message) {
            if (message instanceof FeedMessage.Data data) {
                executeIfCurrent(() -> consumeData(data));
            } else if (message instanceof FeedMessage.StreamStart start) {
                executeIfCurrent(() -> {
                    startStream(start.streamId());
                    link.execute(this::sendPoll);
                });
            } else {
                throw new MalformedDataException(
                        "unexpected " + message.getClass().getSimpleName() + " from the parent");
            }
        }

        private void executeIfCurrent(Runnable write) {
            writer.execute(() -> {
                if (equals(current)) {
                    runWrite(write);
                }
            });
        }

        @Override
        public void onWritable() {}

        /** An unfinished update stays, because the next connection may continue its stream. */
        @Override
        public void onClosed() {
            isClosed = true;
            executeIfCurrent(replica::undoEarlyWrites);
        }
    }
}
