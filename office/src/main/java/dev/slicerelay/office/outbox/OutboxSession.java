package dev.slicerelay.office.outbox;

import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.Capability;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.WriteSigner;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outbox's part of an office's session. It settles writes between deliveries, and runs a {@link WriteUploader} beside them while
 * the office is connected and has an outbox. The session's thread calls every method.
 */
public final class OutboxSession {
    private static final Logger LOG = LoggerFactory.getLogger(OutboxSession.class);
    private static final long SETTLE_INTERVAL_MILLIS = 5_000;

    /** Every scan for pending writes passes the unsettled ones, so this many receipts are settled at once. */
    private static final long MAX_UNSETTLED_COUNT = 2048;

    private final OfficeDatabase database;
    private final Environment environment;
    private @Nullable Consumer<Message> link;
    private @Nullable Upload upload;
    private long nextSettleMillis;
    private long settledReceiptCount;
    private long pendingCount;

    /**
     * The clock, randomness, credential and thread of an outbox. The uploader's thread calls the suppliers too.
     *
     * @param signers returns the signer of the office's present token
     */
    public record Environment(
            LongSupplier monotonicMillis, LongSupplier streamIds, Supplier<WriteSigner> signers, Poller poller) {
        /** Sends no writes. */
        public static final Environment DISABLED = new Environment(
                () -> 0,
                () -> 0,
                () -> {
                    throw new IllegalStateException("the outbox is disabled");
                },
                (_, _) -> new Poller.Handle() {});
    }

    /** Runs a task repeatedly, beside the session's thread. */
    public interface Poller {
        /** {@code task} returns the milliseconds until its next run. {@code cleanup} follows the last one. */
        Handle startPolling(IntSupplier task, Runnable cleanup);

        /** A task that is being polled. */
        interface Handle {
            /** Runs the task again without its delay. */
            default void wakeTask() {}

            default void stopPolling() {}
        }
    }

    private record Upload(WriteUploader uploader, Poller.Handle handle) {}

    public OutboxSession(OfficeDatabase database, Environment environment) {
        this.database = database;
        this.environment = environment;
    }

    /** Precedes the delivery that takes the office back to {@code history}. */
    public void onSourceHistory(Message.SourceHistory history) {
        if (hasOutbox()) {
            database.markLostWrites(history.epochEnds());
        }
    }

    public void onWelcome(Message.Welcome welcome, Consumer<Message> relayLink) {
        link = welcome.peer().hasCapability(Capability.OFFICE_WRITES) ? relayLink : null;
        updateUpload();
    }

    /** Follows the acknowledgement of each delivery, which may have created the outbox. */
    public void onCommit() {
        updateUpload();
    }

    /** Precedes each read of the connection. {@code isInDelivery} holds from a delivery's first message to its commit. */
    public void onRead(long nowMillis, boolean isInDelivery) {
        if (upload != null) {
            upload.uploader().recordRead(nowMillis, isInDelivery);
        }
    }

    public void onResult(Message.WriteResult result) {
        if (upload != null) {
            upload.uploader().addResult(result);
            upload.handle().wakeTask();
        }
    }

    public void onDisconnected() {
        link = null;
        updateUpload();
    }

    /** Returns the last known number, also between two connections. */
    public long getPendingCount() {
        if (upload != null && upload.uploader().getPendingCount() >= 0) {
            pendingCount = upload.uploader().getPendingCount();
        }
        return pendingCount;
    }

    /** Returns {@code warnings}, followed by the outbox's. */
    public List<Warning> appendWarnings(List<Warning> warnings) {
        String error = upload == null ? "" : upload.uploader().getPersistentError();
        return error.isEmpty()
                ? warnings
                : Stream.concat(
                                warnings.stream(),
                                Stream.of(new Warning(
                                        Warning.Kind.WRITES_FAILING,
                                        "Its writes cannot be sent, and stay pending: " + error + ".")))
                        .toList();
    }

    /** No delivery may be being applied. */
    public void settleIfDue() {
        long nowMillis = environment.monotonicMillis().getAsLong();
        if (upload == null
                || (nowMillis < nextSettleMillis
                        && upload.uploader().getReceiptCount() - settledReceiptCount < MAX_UNSETTLED_COUNT)) {
            return;
        }
        WriteUploader uploader = upload.uploader();
        nextSettleMillis = nowMillis + SETTLE_INTERVAL_MILLIS;
        settledReceiptCount = uploader.getReceiptCount();
        try {
            uploader.setSettlement(database.settleWrites());
        } catch (OfficeDatabaseException e) {
            LOG.info("Cannot copy receipts into the outbox, will retry: {}", e.getMessage());
        }
    }

    private void updateUpload() {
        if (link == null || !hasOutbox()) {
            if (upload != null) {
                upload.handle().stopPolling();
                upload = null;
            }
        } else if (upload == null) {
            WriteUploader uploader = new WriteUploader(database::openOutbox, link, environment);
            upload = new Upload(uploader, environment.poller().startPolling(uploader::poll, uploader::close));
            nextSettleMillis = environment.monotonicMillis().getAsLong();
            settledReceiptCount = 0;
        }
    }

    private boolean hasOutbox() {
        Schema schema = database.getSchema();
        return schema != null && ReceiptTable.findTable(schema).isPresent();
    }
}
