package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link SourceReader} of the journal, which copies the tables whose changes the journal does not explain. */
final class PostgresReader implements SourceReader {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresReader.class);

    private final Source source;
    private final PostgresFeedSource feed;
    private final Path spillDirectory;
    private final CopyPreemptions preemptions;
    private final Runnable cancellationCheck;
    private Definition definition;
    private Horizon horizon;
    private CatalogState state;
    private JournalReader reader;

    PostgresReader(
            Source source,
            PostgresFeedSource feed,
            Path spillDirectory,
            CopyPreemptions preemptions,
            Runnable cancellationCheck,
            Definition definition,
            Horizon horizon,
            CatalogState state) {
        this.source = source;
        this.feed = feed;
        this.spillDirectory = spillDirectory;
        this.preemptions = preemptions;
        this.cancellationCheck = cancellationCheck;
        this.definition = definition;
        this.horizon = horizon;
        this.state = state;
        reader = new JournalReader(source, definition.schema(), state, spillDirectory);
    }

    @Override
    public Position getPosition() {
        return horizon.position();
    }

    @Override
    public Definition getDefinition() {
        return definition;
    }

    @Override
    public OptionalLong getPendingDefinitionId() {
        return state.pending() == null
                ? OptionalLong.empty()
                : OptionalLong.of(state.pending().definitionId());
    }

    @Override
    public OptionalLong readBatches(BatchConsumer consumer) throws SQLException, IOException {
        JournalPrefix prefix = feed.takePrefix(horizon);
        List<Horizon> horizons = prefix.horizons();
        if (horizons.isEmpty() || !horizons.getFirst().equals(horizon)) {
            throw new JournalGapException(horizon.position());
        }
        int batchCount = (int) horizons.stream()
                        .takeWhile(next -> next.catalogStateId() == horizon.catalogStateId())
                        .count()
                - 1;
        reader.continuePrefix(feed.getConnection(), prefix, batchCount, batch -> {
            cancellationCheck.run();
            if (batch.unreadableTables().isEmpty() && batch.horizon().getNumber() == horizon.getNumber() + 1) {
                consumer.acceptBatch(
                        batch.horizon().position(), sink -> batch.changes().emitChanges(sink, new BitSet()));
                horizon = batch.horizon();
            }
        });
        return horizon.equals(horizons.getLast())
                ? OptionalLong.empty()
                : OptionalLong.of(
                        readState(horizons.get(horizons.indexOf(horizon) + 1)).definitionId());
    }

    @Override
    public boolean readTransition(Definition next, long minHorizon, BitSet skippedTables, TransitionConsumer consumer)
            throws SQLException, IOException {
        Horizon start = horizon;
        List<Horizon> horizons = Horizons.readRange(feed.getConnection(), start.getNumber(), start.getNumber() + 1);
        if (horizons.size() < 2) {
            throw new JournalGapException(start.position());
        }
        CatalogState nextState = readState(horizons.getLast());
        AtomicBoolean wasOffered = new AtomicBoolean();
        if (nextState.definitionId() == next.id()
                && horizons.getLast().getNumber() >= minHorizon
                && findChangedTables(
                                next,
                                nextState,
                                skippedTables,
                                (later, earlier) -> later.continuesLeaves(earlier)
                                        && later.leaves().size()
                                                == earlier.leaves().size())
                        .equals(skippedTables)) {
            new JournalReader(source, next.schema(), nextState, spillDirectory)
                    .readBatches(feed.getConnection(), horizons, skippedTables, batch -> {
                        wasOffered.set(batch.unreadableTables().equals(skippedTables));
                        if (wasOffered.get()
                                && consumer.offerBatch(
                                        batch.horizon().position(),
                                        sink -> batch.changes().emitChanges(sink, skippedTables))) {
                            enterState(next, batch.horizon(), nextState);
                        }
                    });
        }
        if (!wasOffered.get()) {
            preemptions.runCopy(source, pinned -> {
                if (pinned.getDefinition().id() == next.id()) {
                    readPinnedBatch(next, pinned, skippedTables, consumer);
                }
                return true;
            });
        }
        return !horizon.equals(start);
    }

    private CatalogState readState(Horizon next) throws SQLException {
        return CatalogState.findState(feed.getConnection(), next.catalogStateId())
                .orElseThrow(() -> new JournalGapException(horizon.position()));
    }

    private void enterState(Definition next, Horizon nextHorizon, CatalogState nextState) {
        definition = next;
        horizon = nextHorizon;
        state = nextState;
        reader = new JournalReader(source, definition.schema(), state, spillDirectory);
    }

    /** Returns {@code skippedTables}, and the tables of {@code next} that are new or fail {@code isExplained}. */
    private BitSet findChangedTables(
            Definition next,
            CatalogState nextState,
            BitSet skippedTables,
            BiPredicate<TableFingerprint, TableFingerprint> isExplained) {
        SchemaDiff diff = SchemaDiff.between(definition.schema(), next.schema());
        BitSet changedTables = (BitSet) skippedTables.clone();
        for (int table = 0; table < nextState.tables().size(); table++) {
            int previous = diff.getPreviousIndex(table);
            if (previous < 0
                    || !isExplained.test(
                            nextState.tables().get(table), state.tables().get(previous))
                    || !next.schema()
                            .getTable(table)
                            .hasSameLayout(definition.schema().getTable(previous))
                    || !next.schema()
                            .getTable(table)
                            .keyColumns()
                            .equals(definition.schema().getTable(previous).keyColumns())) {
                changedTables.set(table);
            }
        }
        return changedTables;
    }

    /** Reads one batch up to {@code pinned}: from the journal where it explains a relation, otherwise by a copy. */
    private void readPinnedBatch(
            Definition next, PinnedHorizon pinned, BitSet skippedTables, TransitionConsumer consumer)
            throws SQLException, IOException {
        CatalogState nextState = pinned.getCatalogState();
        SchemaDiff diff = SchemaDiff.between(definition.schema(), next.schema());
        // A reader of the old fingerprints ignores the records of added partitions, which are copied.
        List<TableFingerprint> oldTables = IntStream.range(0, nextState.tables().size())
                .mapToObj(table -> diff.getPreviousIndex(table) < 0
                        ? nextState.tables().get(table)
                        : state.tables().get(diff.getPreviousIndex(table)))
                .toList();
        BitSet changedTables = findChangedTables(next, nextState, skippedTables, TableFingerprint::preservesRows);
        JournalReader oldReader = new JournalReader(
                source, next.schema(), new CatalogState(next.id(), oldTables, List.of(), null), spillDirectory);
        oldReader.readBatches(feed.getConnection(), List.of(horizon, pinned.getHorizon()), changedTables, batch -> {
            BitSet replacedTables = (BitSet) batch.unreadableTables().clone();
            replacedTables.andNot(skippedTables);
            try (StagedRows rows = new StagedRows(spillDirectory, cancellationCheck)) {
                prepareCopier(pinned, oldTables, replacedTables).copyInParallel(rows);
                Changes changes = sink -> {
                    batch.changes().emitChanges(sink, batch.unreadableTables());
                    replacedTables.stream().forEach(sink::replaceTable);
                    rows.emitRows(sink);
                };
                if (consumer.offerBatch(pinned.getPosition(), changes)) {
                    enterState(next, pinned.getHorizon(), nextState);
                }
            }
        });
    }

    /** Returns a copier of {@code replacedTables} and of the added partitions of the other tables. */
    private TableCopier prepareCopier(PinnedHorizon pinned, List<TableFingerprint> oldTables, BitSet replacedTables)
            throws SQLException {
        TableCopier copier = new TableCopier(source, pinned);
        for (int table = 0; table < oldTables.size(); table++) {
            Set<Long> leafIds = new HashSet<>(
                    pinned.getCatalogState().tables().get(table).leaves().keySet());
            if (replacedTables.get(table)) {
                LOG.info(
                        "Copying table {}, whose change the journal does not explain",
                        pinned.getDefinition().schema().getTable(table).getDisplayName());

            } else {
                leafIds.removeAll(oldTables.get(table).leaves().keySet());
            }
            copier.addRelations(table, leafIds);
        }
        copier.releaseUnusedLocks();
        return copier;
    }
}
