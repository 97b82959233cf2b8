package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.office.RelayLink;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection between an office and a relay. Every message passes through {@link MessageCodec}. */
final class SimulatedConnection {
    final SimulatedNode relay;
    final RelayLink officeEnd = new OfficeEnd();
    private final RelayEnd relayEnd = new RelayEnd();
    private final Environment environment;
    private final SimulatedOffice office;
    private final SimulatedProcess officeProcess;
    private final SimulatedNode.Run instance;
    private final Executor relayThread;
    private final Pipe toOffice;
    private final Pipe toRelay;
    private final int sendBufferBytes;
    private final List<Message> unflushedMessages = new ArrayList<>();
    private Link.@Nullable Listener listener;
    private final int openedRebuildCount;
    private boolean isRelayEndClosed;

    SimulatedConnection(Environment environment, SimulatedOffice office, SimulatedNode relay) {
        this.environment = environment;
        this.office = office;
        this.relay = relay;
        officeProcess = office.getProcess();
        instance = relay.getInstance();
        openedRebuildCount = instance.countRebuilds();
        relayThread = instance.process().createThread(environment.chooseInt(1, 30));
        toOffice = new Pipe(environment, officeProcess);
        toRelay = new Pipe(environment, instance.process());
        sendBufferBytes = environment.chooseInt(300, 1 << 16);
    }

    void stallUntil(long endNanos) {
        environment.chooseElement(List.of(toOffice, toRelay)).stallUntil(endNanos);
    }

    /** Loses all traffic. Each end may get a reset, and otherwise depends on its timeout. */
    void dropConnection() {
        environment.traceEvent("connection of office " + office.id + " drops");
        toOffice.dropFrames();
        toRelay.dropFrames();
        if (!environment.shouldInjectFault(20)) {
            officeProcess.scheduleAt(environment.chooseDeadline(1, 300), () -> office.disconnectFrom(this));
        }
        if (!environment.shouldInjectFault(40)) {
            instance.process().scheduleAt(environment.chooseDeadline(1, 2000), relayEnd::close);
        }
    }

    private void transmitMessage(Pipe pipe, Message message, Consumer<Message> receiver) {
        byte[] frame = MessageCodec.encodeMessage(message);
        pipe.sendFrame(Integer.BYTES + frame.length, () -> {
            environment.traceEvent(
                    Hashing.hashBytes(frame),
                    () -> "office " + office.id + (pipe.equals(toRelay) ? " -> " : " <- ") + relay.name + ": "
                            + message);
            receiver.accept(MessageCodec.decodeMessage(frame));
        });
    }

    private void receiveAtRelay(Message message) {
        if (isRelayEndClosed) {
            return;
        }
        if (message instanceof Message.Hello hello
                && hello.relayId() != Message.Hello.ANY_RELAY
                && hello.relayId() != instance.hub().getRelayId()) {
            relayEnd.send(new Message.Rejection(Message.Rejection.Reason.OTHER_RELAY, "another relay process"));
            relayEnd.close();
        } else if (listener == null) {
            listener = instance.hub().openSession((Message.Hello) message, Grant.UNRESTRICTED, relayEnd);
        } else if (message instanceof Message.Ack && environment.shouldInjectFault(3)) {
            environment.recordCoverage(CoveragePoint.LOST_ACKNOWLEDGEMENT);
            dropConnection();
        } else {
            listener.onMessage(message);
        }
    }

    /** A session turns each exception into a rejection, which would hide a bug. A definition change must end no session. */
    private void checkRejection(Message.Rejection rejection) {
        boolean isFailure = rejection.reason() == Message.Rejection.Reason.PROTOCOL_ERROR
                || rejection.detail().contains("could not prepare")
                || rejection.detail().contains("its store");
        boolean isStoreClosed = openedRebuildCount != instance.countRebuilds()
                || !instance.process().isAlive();
        if (isFailure && !isStoreClosed && !relay.disk.mayBeDamaged()) {
            throw new AssertionError(relay.name + " failed for office " + office.id + " without a fault: " + rejection);
        }
    }

    private final class OfficeEnd implements RelayLink {
        @Override
        public void send(Message message) {
            if (message instanceof Message.Ack ack) {
                office.checker.checkAcknowledgement(office.database.getState(), ack.report());
            } else if (message instanceof Message.Hello hello) {
                // An office also turns each exception into a reconnect.
                assertThat(hello.report().error())
                        .as("the error of office %s", office.id)
                        .matches(office.database::isExpectedError);
            }
            transmitMessage(toRelay, message, SimulatedConnection.this::receiveAtRelay);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void awaitWritable() {}

        @Override
        public void close() {
            toOffice.dropFrames();
            toRelay.sendFrame(0, relayEnd::close);
        }
    }

    private final class RelayEnd implements Link {
        private boolean isBufferFull;

        @Override
        public long getProgressCount() {
            return 0;
        }

        @Override
        public long getReadCount() {
            return 0;
        }

        @Override
        public void execute(Runnable task) {
            relayThread.execute(task);
        }

        @Override
        public void send(Message message) {
            if (message instanceof Message.Rejection rejection) {
                checkRejection(rejection);
            } else if (message instanceof Message.Welcome
                    && relay instanceof SimulatedEdge
                    && !instance.hub().isReady()) {
                office.checker.wire.recordDisconnectedEdge(
                        requireNonNull(instance.replica().getPublished())
                                .ledger()
                                .getHead());
            }
            if (!isRelayEndClosed) {
                unflushedMessages.add(message);
            }
        }

        @Override
        public void flush() {
            unflushedMessages.forEach(message -> transmitMessage(toOffice, message, this::receiveAtOffice));
            unflushedMessages.clear();
            isBufferFull = toOffice.getQueuedBytes() > sendBufferBytes;
        }

        private void receiveAtOffice(Message message) {
            if (isBufferFull && toOffice.getQueuedBytes() <= sendBufferBytes) {
                isBufferFull = false;
                environment.recordCoverage(CoveragePoint.FULL_SEND_BUFFER);
                execute(requireNonNull(listener)::onWritable);
            }
            office.receiveMessage(SimulatedConnection.this, message);
        }

        @Override
        public boolean isWritable() {
            return !isBufferFull && !isRelayEndClosed;
        }

        @Override
        public void setReading(boolean reading) {
            toRelay.setReading(reading);
        }

        @Override
        public void schedule(Runnable task, long delayNanos) {
            instance.process().scheduleAt(environment.queue.getNanos() + delayNanos, task);
        }

        @Override
        public void close() {
            if (!isRelayEndClosed) {
                flush();
                isRelayEndClosed = true;
                toOffice.sendFrame(0, () -> office.disconnectFrom(SimulatedConnection.this));
                if (listener != null) {
                    listener.onClosed();
                }
            }
        }
    }
}
