package dev.slicerelay.capture;

import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The horizon that a sink has reached under one key graph, and the ways to advance it. Owned by the capture thread. */
final class FeedCursor {

    private static final Logger LOG = LoggerFactory.getLogger(FeedCursor.class);

    private final Source source;
    private final ChangeSink sink;
    private final Path spillDirectory;
    private final CopyPreemptions preemptions;
    private final Runnable cancellationCheck;
    private Definition definition;
    private Horizon horizon;
    private CatalogState state;
    private JournalReader reader;
    private boolean needsRebuild;

    FeedCursor(
            Source source,
            ChangeSink sink,
            Path spillDirectory,
            CopyPreemptions preemptions,
            Runnable cancellationCheck,
            Definition definition,
            Horizon horizon,
            CatalogState state) {
        this.source = source;
        this.sink = sink;
        this.spillDirectory = spillDirectory;
        this.preemptions = preemptions;
        this.cancellationCheck = cancellationCheck;
        this.definition = definition;
        this.horizon = horizon;
        this.state = state;
        reader = new JournalReader(source, definition.schema(), state, spillDirectory);
    }

    /** Commits the copy of all tables that the sink has received at this cursor's horizon. */
    void commitRebuild() {
        commitBatch(horizon);
    }

    long getHorizonNumber() {
        return horizon.getNumber();
    }

    /** Returns true after a gap in the journal, a change of the key graph, or a failure in the middle of a batch. */
    boolean needsRebuild() {
        return needsRebuild;
    }

    /**
     * Verifies that the source has the current horizon, and applies a bounded number of later ones.
     *
     * @param prefetched the prefix from the current horizon, if it has been read already
     */
    void advanceSink(Connection connection, @Nullable JournalPrefix prefetched) throws SQLException, IOException {
        try {
            JournalPrefix prefix =
                    prefetched != null ? prefetched : JournalPrefix.queryPrefix(connection, horizon.getNumber());
            List<Horizon> horizons = prefix.horizons();
            if (horizons.isEmpty() || !horizons.getFirst().equals(horizon)) {
                throw new JournalReader.JournalGapException(horizon.position());
            }
            if (horizons.size() == 1) {
                return;
            }
            long stateId = horizons.get(1).catalogStateId();
            boolean explained = (stateId == horizon.catalogStateId() || enterState(connection, stateId))
                    && applyBatches(
                            connection,
                            prefix,
                            horizons.stream()
                                    .takeWhile(next -> next.catalogStateId() <= stateId)
                                    .toList());
            if (!explained && !needsRebuild) {
                copyChangedTables(connection);
            }
        } catch (JournalReader.JournalGapException e) {
            LOG.info("Rebuilding, because {}", e.getMessage());
            needsRebuild = true;
        } catch (SQLException e) {
            // A change record cannot be corrected, whereas a copy succeeds once its row has been.
            needsRebuild |= Source.isDataError(e);
            throw e;
        } catch (UncheckedIOException e) {
            // A rebuild frees the store's disk space, and needs no temporary file.
            needsRebuild = true;
            throw e;
        }
    }

    /** Switches to the catalog state {@code stateId}, unless that needs a copy or another definition. */
    private boolean enterState(Connection connection, long stateId) throws SQLException {
        CatalogState next = CatalogState.findState(connection, stateId)
                .orElseThrow(() -> new JournalReader.JournalGapException(horizon.position()));
        Definition latest = Installation.readDefinition(source);
        if (latest.id() != definition.id() || !next.continuesState(state)) {
            return false;
        }
        adoptDefinition(latest);
        setState(next);
        return true;
    }

    /** Starts a batch if {@code next}, which has the same graph, has another id. */
    private void adoptDefinition(Definition next) {
        if (next.id() != definition.id()) {
            LOG.info("Switching to the changed rules or schema after horizon {}", horizon.getNumber());
            needsRebuild = true;
            sink.changeDefinition(next);
        } else if (!next.schema().equals(definition.schema())) {
            sink.updateIndexes(next);
        }
        definition = next;
    }

    private void setState(CatalogState next) {
        state = next;
        reader = new JournalReader(source, definition.schema(), next, spillDirectory);
    }

    /** Applies {@code horizons}, the first ones of {@code prefix}. Returns false if it stopped before a batch with an unreadable record. */
    private boolean applyBatches(Connection connection, JournalPrefix prefix, List<Horizon> horizons)
            throws SQLException, IOException {
        reader.continuePrefix(connection, prefix, horizons.size() - 1, batch -> {
            cancellationCheck.run();
            if (batch.unreadableTables().isEmpty() && batch.horizon().getNumber() == horizon.getNumber() + 1) {
                beginBatch(batch);
                commitBatch(batch.horizon());
            }
        });
        return horizon.equals(horizons.getLast());
    }

    /**
     * Advances to a new horizon and its definition in one batch: from the journal where it explains a relation, otherwise
     * by a copy.
     */
    private void copyChangedTables(Connection connection) throws SQLException {
        preemptions
                .runCopy(source, pinned -> writePinnedBatch(connection, pinned))
                .ifPresent(this::commitBatch);
    }

    /** Returns the horizon to commit, or nothing if the sink needs a rebuild instead. */
    private Optional<Horizon> writePinnedBatch(Connection connection, PinnedHorizon pinned)
            throws SQLException, IOException {
        if (!pinned.getDefinition().hasSameGraph(definition)) {
            LOG.info("Rebuilding, because a change of the rules or the schema affects the key graph");
            needsRebuild = true;
            return Optional.empty();
        }
        CatalogState next = pinned.getCatalogState();
        BitSet changedTables = new BitSet();
        for (int table = 0; table < next.tables().size(); table++) {
            changedTables.set(
                    table,
                    !next.tables().get(table).preservesRows(state.tables().get(table))
                            || !pinned.getDefinition()
                                    .schema()
                                    .getTable(table)
                                    .hasSameLayout(definition.schema().getTable(table)));
        }
        // The reader of the old state ignores the records of added partitions, which are copied.
        reader.readBatches(connection, List.of(horizon, pinned.getHorizon()), changedTables, batch -> {
            try (StagedRows rows = new StagedRows(spillDirectory, cancellationCheck)) {
                prepareCopier(pinned, batch.unreadableTables()).copyInParallel(rows);
                adoptDefinition(pinned.getDefinition());
                beginBatch(batch);
                batch.unreadableTables().stream().forEach(sink::replaceTable);
                rows.emitRows(sink);
            }
        });
        setState(next);
        return Optional.of(pinned.getHorizon());
    }

    /** Returns a copier of {@code replacedTables} and of the added partitions of the other tables. */
    private TableCopier prepareCopier(PinnedHorizon pinned, BitSet replacedTables) throws SQLException {
        TableCopier copier = new TableCopier(source, pinned);
        for (int table = 0; table < state.tables().size(); table++) {
            Set<Long> leafIds = new HashSet<>(
                    pinned.getCatalogState().tables().get(table).leaves().keySet());
            if (replacedTables.get(table)) {
                LOG.info(
                        "Copying table {}, whose change the journal does not explain",
                        definition.schema().getTable(table).getDisplayName());

            } else {
                leafIds.removeAll(state.tables().get(table).leaves().keySet());
            }
            copier.addRelations(table, leafIds);
        }
        copier.releaseUnusedLocks();
        return copier;
    }

    private void beginBatch(JournalBatch batch) throws IOException {
        needsRebuild = true;
        batch.changes().emitChanges(sink, batch.unreadableTables());
    }

    private void commitBatch(Horizon next) {
        sink.commitBatch(next.position());
        horizon = next;
        needsRebuild = false;
    }
}
