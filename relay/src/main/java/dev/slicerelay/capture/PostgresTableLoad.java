package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/** A {@link TableLoad} in temporary files. It reads the journal by itself, so the feed's batches know only the active tables. */
final class PostgresTableLoad implements TableLoad {
    private final Source source;
    private final Path spillDirectory;
    private final Definition definition;
    private final CatalogState state;
    private final StagedRows rows;
    private final StagedChanges changes;
    private BitSet currentTables;
    private Horizon horizon;

    private PostgresTableLoad(
            Source source, Path spillDirectory, PinnedHorizon pinned, BitSet tables, StagedRows rows) {
        this.source = source;
        this.spillDirectory = spillDirectory;
        this.rows = rows;
        definition = pinned.getDefinition();
        state = pinned.getCatalogState();
        horizon = pinned.getHorizon();
        currentTables = (BitSet) tables.clone();
        changes = new StagedChanges(spillDirectory);
    }

    /** Implements {@link FeedSource#copyTables}. */
    static TableLoad copyTables(
            Source source,
            CopyPreemptions preemptions,
            Path spillDirectory,
            Definition definition,
            BitSet tables,
            LongConsumer progress)
            throws SQLException {
        StagedRows rows = new StagedRows(spillDirectory, () -> {});
        try {
            return preemptions.runCopy(source, pinned -> {
                pinned.selectDefinition(definition.id());
                TableCopier copier = new TableCopier(source, pinned);
                for (int table : tables.stream().toArray()) {
                    copier.addRelations(
                            table,
                            pinned.getCatalogState()
                                    .tables()
                                    .get(table)
                                    .leaves()
                                    .keySet());
                }
                copier.releaseUnusedLocks();
                copier.copyInParallel((table, images) -> {
                    progress.accept(images.size());
                    rows.acceptRows(table, images);
                });
                return new PostgresTableLoad(source, spillDirectory, pinned, tables, rows);
            });
        } catch (SQLException | RuntimeException e) {
            rows.close();
            throw e;
        }
    }

    @Override
    public long getHorizon() {
        return horizon.getNumber();
    }

    @Override
    public BitSet getCurrentTables() {
        return (BitSet) currentTables.clone();
    }

    @Override
    public int emitBlock(ChangeSink sink) {
        return rows.emitBlock(sink::loadPendingRows);
    }

    @Override
    public void readChanges(Position target) throws SQLException, IOException {
        try (Connection connection = CaptureConnections.openConnection(
                source, Sql.getResource(PostgresTableLoad.class, "feed-settings.sql"))) {
            Horizon end = Horizons.findHorizon(connection, target)
                    .orElseThrow(() -> new JournalGapException(horizon.position()));
            BitSet skippedTables = new BitSet();
            skippedTables.set(0, state.tables().size());
            CatalogState.findState(connection, end.catalogStateId())
                    .flatMap(later -> later.selectDefinition(definition.id()))
                    .ifPresent(later -> currentTables.stream()
                            .filter(table -> isExplained(later, table))
                            .forEach(skippedTables::clear));
            new JournalReader(source, definition.schema(), state, spillDirectory)
                    .readBatches(connection, List.of(horizon, end), skippedTables, this::stageBatch);
        } catch (JournalGapException e) {
            currentTables.clear();
        } catch (SQLException e) {
            // A change record cannot be corrected, whereas a copy succeeds once its row has been.
            if (!Source.isDataError(e)) {
                throw e;
            }
            currentTables.clear();
        }
    }

    private boolean isExplained(CatalogState later, int table) {
        TableFingerprint before = state.tables().get(table);
        TableFingerprint after = later.tables().get(table);
        return after.preservesRows(before)
                && after.leaves().size() == before.leaves().size();
    }

    private void stageBatch(JournalBatch batch) throws IOException {
        BitSet remainingTables = getCurrentTables();
        remainingTables.andNot(batch.unreadableTables());
        // A partly staged batch leaves no table current.
        currentTables.clear();
        batch.changes().emitChanges(changes, batch.unreadableTables());
        currentTables = remainingTables;
        horizon = batch.horizon();
    }

    @Override
    public void emitChanges(RowSink sink) {
        changes.emitChanges(sink, currentTables);
    }

    @Override
    public void close() {
        try (rows) {
            changes.close();
        }
    }
}
