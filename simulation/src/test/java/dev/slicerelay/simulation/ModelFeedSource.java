package dev.slicerelay.simulation;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.Definitions;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.FeedSource;
import dev.slicerelay.capture.History;
import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.capture.Poll;
import dev.slicerelay.capture.RowSink;
import dev.slicerelay.capture.SourceReader;
import dev.slicerelay.capture.TableLoad;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** One relay's connection to the {@link ModelSource}. Any call may fail, and the source may change between two calls. */
final class ModelFeedSource implements FeedSource {
    private final Environment environment;
    private final ModelSource source;
    private final String relayName;
    private final int failurePercent;
    private final int racePercent;
    private long connectedEpoch;
    private long unreachableUntilNanos;

    ModelFeedSource(Environment environment, ModelSource source, String relayName) {
        this.environment = environment;
        this.source = source;
        this.relayName = relayName;
        failurePercent = environment.chooseInt(0, 1, 5);
        racePercent = environment.chooseInt(0, 0, 5);
    }

    void partitionUntil(long endNanos) {
        unreachableUntilNanos = endNanos;
    }

    private void checkConnection() throws SQLException {
        if (environment.queue.getNanos() < unreachableUntilNanos
                || connectedEpoch != source.getEpoch()
                || environment.shouldInjectFault(failurePercent)) {
            throw new SQLException("the connection to the source is lost", "08006");
        }
    }

    private void injectConcurrentChange() {
        if (environment.shouldInjectFault(racePercent)) {
            source.changeDefinition();
        }
    }

    @Override
    public void connect() throws SQLException {
        connectedEpoch = source.getEpoch();
        checkConnection();
    }

    @Override
    public Poll pollSource(long horizon, boolean isBusy) throws SQLException {
        checkConnection();
        Poll.Outcome outcome = !source.isCatalogRecorded()
                ? Poll.Outcome.CATALOG_CHANGED
                : environment.shouldInjectFault(10) ? Poll.Outcome.DEFERRED : Poll.Outcome.CURRENT;
        long latestHorizon = source.getHead().position.horizon();
        return new Poll(
                outcome,
                latestHorizon,
                latestHorizon,
                connectedEpoch,
                source.getHistory().acceptedMicros(),
                "");
    }

    @Override
    public void recordCatalog() throws SQLException {
        checkConnection();
        source.pinHorizon();
    }

    @Override
    public Definitions readDefinitions() throws SQLException {
        checkConnection();
        ModelCatalog catalog = source.getCatalog();
        injectConcurrentChange();
        return new Definitions(catalog.active.definition, catalog.pending);
    }

    @Override
    public History readHistory() throws SQLException {
        checkConnection();
        return source.getHistory();
    }

    @Override
    public Optional<SourceReader> resumeReader(Position position, Definition definition) throws SQLException {
        checkConnection();
        return source.continuesFrom(position)
                        && source.getState(position).definition.id() == definition.id()
                ? Optional.of(new Reader(source.getState(position), definition))
                : Optional.empty();
    }

    @Override
    public SourceReader copySource(ChangeSink sink) throws SQLException {
        checkConnection();
        SourceState state = source.pinHorizon();
        sink.beginRebuild(state.definition);
        int tableCount = state.definition.schema().tables().size();
        int lockedTable = environment.shouldInjectFault(20) ? environment.random.nextInt(tableCount) : -1;
        IntStream.range(0, tableCount)
                .filter(table -> table != lockedTable)
                .forEach(table -> ModelBatch.groupByPartition(state, table)
                        .forEach((partition, images) -> sink.loadRows(table, partition, images)));
        checkConnection();
        if (lockedTable >= 0) {
            sink.finishPartialLoad(state.position);
            source.commitTransaction(3);
            ModelBatch batch = new ModelBatch(environment, state, source.getHead());
            IntStream.range(0, tableCount)
                    .filter(table -> table != lockedTable)
                    .forEach(table -> batch.emitChanges(table, Set.of(), sink));
            batch.emitCopy(lockedTable, sink);
        }
        return new Reader(source.getHead(), state.definition);
    }

    @Override
    public TableLoad copyTables(Definition definition, BitSet tables, LongConsumer progress) throws SQLException {
        checkConnection();
        SourceState state = source.pinHorizon()
                .viewAs(definition.id())
                .orElseThrow(
                        () -> new SQLException("definition " + definition.id() + " is neither active nor pending"));
        tables.stream().forEach(table -> progress.accept(state.listImages(table).size()));
        return new Load(state, tables);
    }

    @Override
    public Peers reportPreparation(long definitionId, boolean isPrepared, String progress) throws SQLException {
        checkConnection();
        return source.reportPreparation(relayName, isPrepared) && !environment.shouldInjectFault(70)
                ? Peers.PREPARED
                : Peers.PREPARING;
    }

    @Override
    public void activateDefinition(long definitionId) throws SQLException {
        checkConnection();
        source.activateDefinition(definitionId);
    }

    @Override
    public void activateUnattendedDefinition() throws SQLException {
        Definition pending = source.getCatalog().pending;
        if (pending != null && reportPreparation(pending.id(), true, "") == Peers.PREPARED) {
            activateDefinition(pending.id());
        }
    }

    /** The model prunes the journal regardless of leases, as the source does once they have expired. */
    @Override
    public void leaseJournal(long durableHorizon, long readHorizon) {}

    @Override
    public void setBlocked(boolean isBlocked) {}

    private final class Reader implements SourceReader {
        private SourceState state;
        private Definition definition;

        Reader(SourceState state, Definition definition) {
            this.state = state;
            this.definition = definition;
        }

        @Override
        public Position getPosition() {
            return state.position;
        }

        @Override
        public Definition getDefinition() {
            return definition;
        }

        @Override
        public DeliveryPolicy getPolicy() {
            return DeliveryPolicy.UNRESTRICTED;
        }

        @Override
        public OptionalLong getPendingDefinitionId() {
            Definition pending = state.catalog.pending;
            return pending == null ? OptionalLong.empty() : OptionalLong.of(pending.id());
        }

        @Override
        public OptionalLong readBatches(BatchConsumer consumer) throws SQLException, IOException {
            checkConnection();
            for (SourceState next : source.readJournal(state.position, environment.chooseInt(1, 3, 100))) {
                // The fault is a change that the journal does not explain, such as TRUNCATE.
                if (!next.catalog.equals(state.catalog) || environment.shouldInjectFault(3)) {
                    return OptionalLong.of(next.definition.id());
                }
                consumer.acceptBatch(next.position, createChanges(next, new BitSet(), 0));
                state = next;
            }
            return OptionalLong.empty();
        }

        @Override
        public boolean readTransition(
                Definition next, long minHorizon, BitSet skippedTables, TransitionConsumer consumer)
                throws SQLException, IOException {
            checkConnection();
            SourceState following = source.readJournal(state.position, 1).getFirst();
            boolean isPinned = following.definition.id() != next.id()
                    || following.position.horizon() < minHorizon
                    || environment.shouldInjectFault(30);
            SourceState end = isPinned ? source.pinHorizon() : following;
            if (end.definition.id() != next.id()
                    || !consumer.offerBatch(
                            end.position, getPolicy(), createChanges(end, skippedTables, isPinned ? 30 : 0))) {
                return false;
            }
            environment.recordCoverageIf(!end.equals(following), CoveragePoint.BATCH_OF_SEVERAL_HORIZONS);
            state = end;
            definition = next;
            return true;
        }

        private Changes createChanges(SourceState end, BitSet skippedTables, int copyPercent) {
            ModelBatch batch = new ModelBatch(environment, state, end);
            return sink -> IntStream.range(0, end.definition.schema().tables().size())
                    .filter(table -> !skippedTables.get(table))
                    .forEach(table -> batch.emitChanges(
                            table,
                            environment.shouldInjectFault(copyPercent)
                                    ? Set.of(RowSink.UNPARTITIONED, environment.random.nextInt(1, 4))
                                    : Set.of(),
                            sink));
        }
    }

    private final class Load implements TableLoad {
        private final SourceState copied;
        private final BitSet currentTables;
        private final Queue<Integer> unloadedTables = new ArrayDeque<>();
        private SourceState staged;

        Load(SourceState copied, BitSet tables) {
            this.copied = copied;
            staged = copied;
            currentTables = (BitSet) tables.clone();
            tables.stream().filter(table -> !copied.listImages(table).isEmpty()).forEach(unloadedTables::add);
        }

        @Override
        public Position getPosition() {
            return staged.position;
        }

        @Override
        public BitSet getCurrentTables() {
            return (BitSet) currentTables.clone();
        }

        @Override
        public int emitBlock(ChangeSink sink) {
            Integer table = unloadedTables.poll();
            if (table == null) {
                return 0;
            }
            ModelBatch.groupByPartition(copied, table)
                    .forEach((partition, images) -> sink.loadPendingRows(table, partition, images));
            return copied.listImages(table).size();
        }

        @Override
        public void readChanges(Position target) throws SQLException {
            checkConnection();
            if (!source.continuesFrom(staged.position) || !source.continuesFrom(target)) {
                throw new JournalGapException(staged.position);
            }
            Optional<SourceState> next = source.getState(target).viewAs(copied.definition.id());
            staged = next.orElse(source.getState(target));
            if (next.isEmpty()) {
                currentTables.clear();
            } else if (environment.shouldInjectFault(10)) {
                currentTables.clear(Math.max(0, currentTables.nextSetBit(0)));
            }
        }

        @Override
        public void emitChanges(RowSink sink) {
            currentTables.stream()
                    .forEach(table -> new ModelBatch(environment, copied, staged).emitChanges(table, Set.of(), sink));
            environment.recordCoverageIf(!currentTables.isEmpty(), CoveragePoint.TABLE_LOADED_IN_BACKGROUND);
        }

        @Override
        public void close() {}
    }
}
