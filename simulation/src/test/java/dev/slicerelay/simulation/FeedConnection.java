package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.delivery.Link;
import dev.slicerelay.edge.FeedInspector;
import dev.slicerelay.edge.ParentFeed;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.FeedMessage;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.replica.StoreReplica;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A connection between an edge and its parent. It checks that the edge gets no row, key or office id from outside its scope. */
final class FeedConnection implements FeedInspector.Listener {
    final SimulatedNode parent;

    private final Environment environment;
    private final SimulatedEdge edge;
    private final SimulatedNode.Run parentRun;
    private final int openedRebuildCount;
    private final End edgeEnd;
    private final End parentEnd;
    private FeedMessage.@Nullable Subscribe subscription;
    private boolean hasInspectedRow;

    FeedConnection(Environment environment, SimulatedEdge edge, ParentFeed feed, SimulatedNode parent) {
        this.environment = environment;
        this.edge = edge;
        this.parent = parent;
        parentRun = parent.getInstance();
        openedRebuildCount = parentRun.countRebuilds();
        edgeEnd = new End(edge.getInstance().process(), parentRun.process());
        parentEnd = new End(parentRun.process(), edge.getInstance().process());
        environment.traceEvent(edge.name + " connects to " + parent.name);
        environment.recordCoverageIf(parent instanceof SimulatedEdge, CoveragePoint.EDGE_BEHIND_EDGE);
        edgeEnd.listener = feed.openConnection(edgeEnd);
        parentEnd.listener = parentRun.edgeHub().openSession(edge.name, edge.scope::getOffices, parentEnd);
    }

    boolean isOpenAtEdge() {
        return !edgeEnd.isClosed;
    }

    void stallUntil(long endNanos) {
        environment.chooseElement(List.of(edgeEnd, parentEnd)).output.stallUntil(endNanos);
    }

    /** Loses all traffic. Each end notices by a reset or by its timeout. */
    void dropConnection() {
        edgeEnd.output.dropFrames();
        parentEnd.output.dropFrames();
        edgeEnd.process.scheduleAt(environment.chooseDeadline(1, 5000), edgeEnd::closeLocally);
        parentEnd.process.scheduleAt(environment.chooseDeadline(1, 20_000), parentEnd::closeLocally);
    }

    private void inspectMessage(Message message) {
        if (message instanceof FeedMessage.Subscribe subscribe) {
            subscription = subscribe;
        } else if (message instanceof FeedMessage.StreamStart start
                && start.streamId() == requireNonNull(subscription).streamId()) {
            environment.recordCoverage(CoveragePoint.EDGE_STREAM_CONTINUED);
        } else if (message instanceof FeedMessage.StreamStart) {
            StoreReplica.Published<?> published = edge.getInstance().replica().getPublished();
            edge.inspector = new FeedInspector(
                    published == null
                            ? OfficeState.EMPTY.schema()
                            : published.ledger().getSchema(),
                    this);
        } else if (message instanceof FeedMessage.Data data) {
            hasInspectedRow = false;
            requireNonNull(edge.inspector).inspectData(data);
            // Other faults rarely fall between a batch's rows and its commit.
            if (hasInspectedRow && environment.shouldInjectFault(1)) {
                dropConnection();
            }
        }
    }

    @Override
    public void onTransfer(boolean isRebuild, boolean replacesTables) {
        environment.traceEvent(edge.name + (isRebuild ? " is rebuilt" : " catches up"));
        environment.recordCoverage(
                isRebuild
                        ? CoveragePoint.EDGE_REBUILT
                        : replacesTables ? CoveragePoint.EDGE_REPLACED_TABLE : CoveragePoint.EDGE_CAUGHT_UP);
    }

    @Override
    public void onRow(Table table, boolean isImage, byte[] value, boolean addsOffice) {
        hasInspectedRow = true;
        RowId id = RowId.fromKey(table, isImage ? RowWriter.extractKey(table, value) : value);
        environment.traceEvent(id.hashCode(), () -> edge.name + " receives " + id + (isImage ? " with its image" : ""));
        environment.recordCoverageIf(!isImage && addsOffice, CoveragePoint.EDGE_GAINED_ROW_BY_KEY);
        assertThat(edge.scope.hadRow(id, image -> !isImage || Arrays.equals(image, value)))
                .as("%s received %s from outside its scope", edge.name, id)
                .isTrue();
    }

    @Override
    public void onOffice(String officeId) {
        assertThat(edge.scope.hadMember(officeId))
                .as("%s learned of office %s", edge.name, officeId)
                .isTrue();
    }

    /** The parent turns each exception into the end of the connection, which would hide a bug. */
    private void checkParentClose() {
        assertThat(openedRebuildCount != parentRun.countRebuilds()
                        || !parentRun.process().isAlive()
                        || parent.disk.mayBeDamaged())
                .as("%s failed for %s without a fault", parent.name, edge.name)
                .isTrue();
    }

    private final class End implements Link {
        final SimulatedProcess process;
        final Pipe output;
        final Executor thread;
        final int sendBufferBytes = environment.chooseInt(300, 1 << 16);
        Link.@Nullable Listener listener;
        long readCount;
        boolean isClosed;

        End(SimulatedProcess process, SimulatedProcess peer) {
            this.process = process;
            output = new Pipe(environment, peer);
            thread = process.createThread(environment.chooseInt(1, 10));
        }

        private End getPeer() {
            return equals(edgeEnd) ? parentEnd : edgeEnd;
        }

        @Override
        public void send(Message message) {
            if (isClosed) {
                return;
            }
            byte[] frame = MessageCodec.encodeMessage(message);
            output.sendFrame(Integer.BYTES + frame.length, () -> {
                if (isWritable() && output.getQueuedBytes() + Integer.BYTES + frame.length > sendBufferBytes) {
                    execute(requireNonNull(listener)::onWritable);
                }
                if (!getPeer().isClosed) {
                    inspectMessage(message);
                    getPeer().readCount++;
                    requireNonNull(getPeer().listener).onMessage(MessageCodec.decodeMessage(frame));
                }
            });
        }

        @Override
        public void flush() {}

        @Override
        public boolean isWritable() {
            return !isClosed && output.getQueuedBytes() <= sendBufferBytes;
        }

        @Override
        public long getProgressCount() {
            return 0;
        }

        @Override
        public long getReadCount() {
            return readCount;
        }

        @Override
        public void setReading(boolean reading) {
            throw new UnsupportedOperationException("a feed never stops reading");
        }

        @Override
        public void execute(Runnable task) {
            thread.execute(task);
        }

        @Override
        public void schedule(Runnable task, long delayNanos) {
            process.scheduleAt(environment.queue.getNanos() + delayNanos, task);
        }

        @Override
        public void close() {
            // A newer connection of the edge may have taken the stream.
            if (equals(parentEnd) && isOpenAtEdge()) {
                // A future would catch the failure of an assertion here.
                environment.queue.scheduleAt(0, FeedConnection.this::checkParentClose);
            }
            output.sendFrame(0, getPeer()::closeLocally);
            closeLocally();
        }

        void closeLocally() {
            if (!isClosed) {
                isClosed = true;
                requireNonNull(listener).onClosed();
            }
        }
    }
}
