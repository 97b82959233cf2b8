package dev.slicerelay.simulation;

import dev.slicerelay.capture.History;
import dev.slicerelay.delivery.WriteStreams;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection from an office to the {@link WriteSource}: a model of a relay's deliveries, and the production {@link WriteStreams}
 * behind an edge that loses, repeats and reorders batches. Batches that are on their way outlive the connection.
 */
final class WriteRoute {
    static final String SECRET_HASH = "ab".repeat(32);

    private final Environment environment;
    private final WriteSource source;
    private final long epoch;
    private final Consumer<Message> office;
    private final Pipe toOffice;
    private final Pipe toRelay;
    private final SimulatedProcess process;
    private final Executor edgeThread;
    private final WriteStreams streams;
    private final int faultPercent;

    /** The office's position, unless a delivery is in flight. */
    private @Nullable Position idlePosition;

    WriteRoute(Environment environment, WriteSource source, SimulatedProcess officeProcess, Consumer<Message> office) {
        this.environment = environment;
        this.source = source;
        this.office = office;
        epoch = source.getEpoch();
        process = new SimulatedProcess(environment);
        toOffice = new Pipe(environment, officeProcess);
        toRelay = new Pipe(environment, process);
        edgeThread = process.createThread(environment.chooseInt(1, 300));
        streams = new WriteStreams(_ -> List.of(new WriteStreams.Signer("", SECRET_HASH)), this::submitWrites);
        faultPercent = environment.chooseInt(0, 2, 10);
    }

    void sendToRelay(Message message) {
        byte[] frame = MessageCodec.encodeMessage(message);
        toRelay.sendFrame(frame.length, () -> receiveAtRelay(MessageCodec.decodeMessage(frame)));
    }

    private void sendToOffice(Message message) {
        byte[] frame = MessageCodec.encodeMessage(message);
        toOffice.sendFrame(frame.length, () -> office.accept(MessageCodec.decodeMessage(frame)));
    }

    void dropConnection() {
        toOffice.dropFrames();
        toRelay.dropFrames();
        idlePosition = null;
    }

    void deliverChanges() {
        Position from = idlePosition;
        if (from != null && !from.equals(source.getHead().position())) {
            idlePosition = null;
            sendToOffice(new Message.Begin(from, 0, 0, 1));
            source.computeDifference(from).forEach(this::sendToOffice);
            sendToOffice(new Message.Commit(source.getHead().position()));
        }
    }

    private void receiveAtRelay(Message message) {
        switch (message) {
            case Message.Hello hello -> {
                Position position = hello.report().position();
                History history = source.getHistory();
                if (!position.equals(Position.NONE) && !history.containsPosition(position)) {
                    sendToOffice(new Message.SourceHistory(history.listEpochEnds()));
                }
                sendToOffice(new Message.Welcome(WriteSource.SCHEMA));
                idlePosition = position;
            }
            case Message.Ack ack -> idlePosition = ack.report().position();
            case Message.WriteBatch batch -> {
                if (environment.shouldInjectFault(faultPercent)) {
                    process.scheduleAt(environment.chooseDeadline(1, 5000), () -> forwardBatch(batch));
                }
                if (!environment.shouldInjectFault(faultPercent)) {
                    edgeThread.execute(() -> forwardBatch(batch));
                }
            }
            default -> {}
        }
    }

    private void forwardBatch(Message.WriteBatch batch) {
        var _ = streams.submitBatch("1", batch).thenAccept(this::sendToOffice);
    }

    /** A call may fail before or after any of its writes, and decides nothing in a later epoch. */
    private CompletableFuture<Void> submitWrites(
            String officeId, String device, List<OfficeWrite> writes, Settlement settlement) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        process.scheduleAt(environment.chooseDeadline(1, 8000), () -> source.deleteReceipts(settlement));
        process.scheduleAt(environment.chooseDeadline(1, 500), () -> {
            boolean fails = environment.shouldInjectFault(faultPercent);
            if (epoch == source.getEpoch()) {
                source.decideWrites(fails ? writes.subList(0, environment.random.nextInt(writes.size() + 1)) : writes);
            }
            if (fails || epoch != source.getEpoch()) {
                result.completeExceptionally(new IllegalStateException("the connection to the source is lost"));
            } else {
                result.complete(null);
            }
        });
        return result;
    }
}
