package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.RowSink;
import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.horizon.FeedPoint;
import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.PinnedHorizon;
import dev.slicerelay.keys.KeyUpdates;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.LockWatchdog;
import dev.slicerelay.source.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages the row changes from one horizon to a later one, across any change of the catalog. Not thread-safe.
 *
 * <p>The journal explains what the {@link DecisionTable} allows. The rest is read from the tables in rounds. Each round pins a
 * horizon, stages the journal up to it, and reads those relations that it can lock. A relation that has been read is exact at
 * that horizon, and the following rounds bring it forward like any other. So no round waits for two locks, and the changes are
 * exact at the first horizon at which no read is outstanding.
 */
final class ChangeStager implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeStager.class);

    private final ReadContext context;
    private final Definition definition;
    private final BitSet skippedTables;
    private final RequiredReads reads = new RequiredReads();
    private final KeyUpdates keyUpdates = new KeyUpdates();
    private final StagedChanges changes;
    private FeedPoint end;
    private boolean hasPartialBatch;

    /** The changes lead from {@code start} to {@code definition}, whose table indexes they and {@code skippedTables} use. */
    ChangeStager(ReadContext context, FeedPoint start, Definition definition, BitSet skippedTables) {
        this.context = context;
        this.definition = definition;
        this.skippedTables = (BitSet) skippedTables.clone();
        end = start;
        changes = new StagedChanges(context.spillDirectory(), context.cancellationCheck());
    }

    FeedPoint getEnd() {
        return end;
    }

    /** Returns those of the relations that the journal explains. */
    KeyUpdates getKeyUpdates() {
        return keyUpdates;
    }

    /** Returns whether the staged changes are exact at {@link #getEnd}. */
    boolean isComplete() {
        return reads.isEmpty();
    }

    /** States that the sink lacks the rows of {@code relations}. */
    void requireCopies(Collection<LeafRelation> relations) {
        relations.forEach(relation -> reads.requireCopy(relation, "it was locked"));
    }

    /** Removes from {@code tables} those whose changes are not exact, and from now on skips all that it lacks. */
    void retainExactTables(BitSet tables) {
        if (hasPartialBatch) {
            tables.clear();
        }
        for (LeafRelation relation : reads.listRelations()) {
            tables.clear(relation.table());
            reads.removeRelation(relation);
        }
        end.listTables().stream().filter(table -> !tables.get(table)).forEach(skippedTables::set);
    }

    private BitSet listTables(FeedPoint point) {
        BitSet tables = point.listTables();
        tables.andNot(skippedTables);
        return tables;
    }

    /** Advances to {@code horizon}, at which the definition has {@code state}. It waits for no table's lock. */
    void stageJournal(Connection connection, Horizon horizon, CatalogState state) throws SQLException, IOException {
        FeedPoint target = new FeedPoint(horizon, definition, state);
        long stateId = horizon.catalogStateId();

        if (stateId > end.horizon().getNumber() && stateId < horizon.getNumber()) {
            // No record after the first horizon of a state has an ambiguous layout.
            for (Horizon first : Horizons.readRange(connection, stateId, stateId)) {
                stageBatch(connection, target.withHorizon(first));
            }
        }
        stageBatch(connection, target);

        runProbes(connection);
    }

    private void stageBatch(Connection connection, FeedPoint target) throws SQLException, IOException {
        SchemaDiff diff = SchemaDiff.between(end.definition().schema(), definition.schema());
        List<LeafRelation> discarded = new ArrayList<>();
        Map<LeafRelation, RecordLayouts> decoded = new LinkedHashMap<>();
        for (int table : listTables(target).stream().toArray()) {
            int previous = diff.getPreviousIndex(table);
            Map<LeafRelation, LeafAction> actions = DecisionTable.chooseActions(
                    table,
                    previous == SchemaDiff.ABSENT ? Optional.empty() : Optional.of(end.getTable(previous)),
                    target.getTable(table));
            for (Map.Entry<LeafRelation, LeafAction> action : actions.entrySet()) {
                LeafRelation relation = action.getKey();
                switch (action.getValue()) {
                    case LeafAction.Discard _ -> discarded.add(relation);
                    case LeafAction.Copy _
                    when target.isKnownEmpty(relation) -> {
                        // A sink searches the whole table for the rows of a discarded partition.
                        if (previous != SchemaDiff.ABSENT
                                && end.getTable(previous).fingerprint().leaves().containsKey(relation.id())) {
                            discarded.add(relation);
                        }
                    }
                    case LeafAction.Copy(String reason) -> reads.requireCopy(relation, reason);
                    case LeafAction.Decode(RecordLayouts layouts) -> decoded.put(relation, layouts);
                    case LeafAction.DecodeIfMoved(RecordLayouts layouts) -> {
                        decoded.put(relation, layouts);
                        if (!context.vacuums()
                                .explainsNewFile(
                                        connection,
                                        relation.id(),
                                        layouts.before().fileNode())) {
                            reads.requireProbe(relation, end.horizon().snapshot());
                        }
                    }
                }
            }
        }

        new JournalReader(context.source(), new RecordDecoder(definition, decoded), context.spillDirectory())
                .readBatches(connection, List.of(end.horizon(), target.horizon()), batch -> {
                    hasPartialBatch = true;
                    discarded.forEach(reads::removeRelation);
                    LeafRelation.replaceRelations(discarded, changes);
                    batch.emitChanges(changes);
                    reads.addReads(batch.reads());
                    keyUpdates.addUpdates(batch.keyUpdates());
                    end = target;
                    hasPartialBatch = false;
                });
    }

    /** A probe may run at any later time, because a row that survives until then has also survived until the horizon. */
    private void runProbes(Connection connection) throws SQLException {
        for (LeafRelation relation : reads.listRelations()) {
            Optional<String> snapshot = reads.findProbeSnapshot(relation);
            if (snapshot.isEmpty()) {
                continue;
            }
            Optional<Boolean> hasEarlierRow = Sql.queryFirstRow(
                    connection,
                    Sql.getResource(ChangeStager.class, "has-earlier-row.sql"),
                    row -> row.getBoolean(1),
                    relation.id(),
                    snapshot.get());
            if (hasEarlierRow.orElse(false)) {
                reads.completeProbe(relation);
            } else if (hasEarlierRow.isPresent()) {
                reads.requireCopy(relation, "it was truncated or rewritten");
            }
        }
    }

    /** Advances to a new horizon at which the changes are exact. Returns false if the definition is not active there. */
    boolean completeChanges(Connection connection) throws SQLException {
        Horizon start = end.horizon();
        while (!isComplete() || end.horizon().equals(start)) {
            try {
                if (!context.preemptions()
                        .runPinned(
                                context.source(),
                                reads.listRelations().stream().findFirst(),
                                pinned -> runRound(connection, pinned))) {
                    return false;
                }
            } catch (LockWatchdog.PreemptedException e) {
                if (hasPartialBatch) {
                    throw e;
                }
                // The interrupted reads are still required, and their repetition replaces what they have staged.
                LOG.info("Retrying, because {}", e.getMessage());
            }
        }
        context.preemptions().resetWaitLimit();
        return true;
    }

    private boolean runRound(Connection connection, PinnedHorizon pinned) throws SQLException, IOException {
        if (pinned.getDefinition().id() != definition.id()) {
            return false;
        }
        stageJournal(connection, pinned.getPoint().horizon(), pinned.getPoint().state());
        pinned.readInGroups(reads.listRelations(), locked -> readRelations(pinned, locked));
        return true;
    }

    private void readRelations(PinnedHorizon pinned, List<LeafRelation> locked) throws SQLException {
        // Only this connection has the awaited lock, if another transaction has queued for it since.
        runProbes(pinned.getConnection());
        for (LeafRelation relation : locked) {
            if (reads.findProbeSnapshot(relation).isPresent()) {
                reads.requireCopy(relation, "it cannot be probed");
            }
            List<List<String>> keys = reads.listKeys(relation);
            if (keys.isEmpty()) {
                continue;
            }
            LOG.info("Reading {} keys of table {} whose records are in doubt", keys.size(), getName(relation));
            if (new KeyReader(pinned, relation).rereadKeys(keys, changes)) {
                reads.completeKeys(relation);
            } else {
                reads.requireCopy(relation, "the keys of its records cannot be looked up");
            }
        }
        copyRelations(pinned, locked.stream().filter(reads::requiresCopy).toList());
    }

    private void copyRelations(PinnedHorizon pinned, List<LeafRelation> relations) throws SQLException {
        relations.stream()
                .map(relation ->
                        (relation.id() == relation.rootId() ? "table " : "partitions of table ") + getName(relation)
                                + ": " + reads.findCopyReason(relation).orElseThrow())
                .distinct()
                .forEach(description -> LOG.info("Copying {}", description));
        LeafRelation.replaceRelations(relations, changes);
        new TableCopier(context.source(), pinned)
                .copyRelations(relations, changes)
                .forEach(reads::removeRelation);
    }

    private String getName(LeafRelation relation) {
        return definition.schema().getTable(relation.table()).getDisplayName();
    }

    void emitChanges(RowSink sink) {
        changes.emitChanges(sink, listTables(end));
    }

    @Override
    public void close() {
        changes.close();
    }
}
