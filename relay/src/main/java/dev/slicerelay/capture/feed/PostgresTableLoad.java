package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.capture.RowSink;
import dev.slicerelay.capture.TableLoad;
import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.horizon.FeedPoint;
import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.CaptureConnections;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;

/** A {@link TableLoad} in temporary files. It reads the journal by itself, so the feed's batches know only the active tables. */
final class PostgresTableLoad implements TableLoad {
    private final Source source;
    private final StagedRows rows;
    private final ChangeStager changes;
    private final List<LeafRelation> loadedRelations;
    private final BitSet currentTables;

    private PostgresTableLoad(ReadContext context, FeedPoint point, BitSet tables, StagedRows rows) {
        source = context.source();
        this.rows = rows;
        loadedRelations = point.listRelations(tables);
        currentTables = (BitSet) tables.clone();
        BitSet skippedTables = point.listTables();
        skippedTables.andNot(tables);
        changes = new ChangeStager(context, point, point.definition(), skippedTables);
    }

    /** Implements {@code FeedSource.copyTables}. */
    static TableLoad copyTables(ReadContext context, Definition definition, BitSet tables, LongConsumer progress)
            throws SQLException {
        requireUnlocked(context.source(), definition, tables);
        StagedRows rows = new StagedRows(context.spillDirectory());
        try {
            TableLoad load = context.preemptions().runPinned(context.source(), Optional.empty(), pinned -> {
                pinned.selectDefinition(definition.id());
                Set<LeafRelation> omitted = new TableCopier(context.source(), pinned)
                        .copyTables(tables, -1, () -> {}, (table, partition, images) -> {
                            progress.accept(images.size());
                            rows.acceptRows(table, partition, images);
                        });
                if (!omitted.isEmpty()) {
                    throw Retries.createConflict("a table was locked during its copy");
                }
                return new PostgresTableLoad(context, pinned.getPoint(), tables, rows);
            });
            context.preemptions().resetWaitLimit();
            return load;
        } catch (SQLException | RuntimeException e) {
            rows.close();
            throw e;
        }
    }

    /** Fails while a table is locked for long. The copy would omit it, and all deliveries would then wait for it at the activation. */
    private static void requireUnlocked(Source source, Definition definition, BitSet tables) throws SQLException {
        String script = Sql.getResource(PostgresTableLoad.class, "await-relation.sql");
        try (Connection connection = source.openConnection()) {
            for (Table table :
                    tables.stream().mapToObj(definition.schema()::getTable).toList()) {
                String name =
                        Statements.quoteIdentifier(table.namespace()) + "." + Statements.quoteIdentifier(table.name());
                try {
                    Sql.executeScript(
                            connection, "BEGIN;" + String.format(Locale.ROOT, script, "ONLY " + name) + ";COMMIT");
                } catch (SQLException e) {
                    throw Retries.isLockUnavailable(e) ? Retries.createLockFailure(table.getDisplayName()) : e;
                }
            }
        }
    }

    @Override
    public Position getPosition() {
        return changes.getEnd().horizon().position();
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
            Horizon end = Horizons.findHorizon(connection, target).orElseThrow(() -> new JournalGapException(target));
            Optional<CatalogState> state = CatalogState.findState(connection, end.catalogStateId())
                    .flatMap(later ->
                            later.selectDefinition(changes.getEnd().definition().id()));
            if (state.isEmpty()) {
                currentTables.clear();
            } else {
                changes.stageJournal(connection, end, state.get());
            }
        } catch (JournalGapException e) {
            currentTables.clear();
        } catch (SQLException e) {
            // A change record cannot be corrected, whereas a copy succeeds once its row has been.
            if (!Source.isDataError(e)) {
                throw e;
            }
            currentTables.clear();
        } finally {
            changes.retainExactTables(currentTables);
        }
    }

    @Override
    public void emitChanges(RowSink sink) {
        changes.emitChanges(sink);
        // The copy of a table that is not current replaces only the partitions that it has by then.
        LeafRelation.replaceRelations(
                loadedRelations.stream()
                        .filter(relation -> !currentTables.get(relation.table()))
                        .toList(),
                sink);
    }

    @Override
    public void close() {
        try (rows) {
            changes.close();
        }
    }
}
