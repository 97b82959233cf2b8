package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.History;
import dev.slicerelay.closure.DerivedColumns;
import dev.slicerelay.closure.RandomDatabase;
import dev.slicerelay.closure.RandomDefinitions;
import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A random database with a sequence of horizons, a journal and a history of epochs. */
final class ModelSource {
    private final Environment environment;
    private final RandomDatabase database;
    private final int officeTogglePercent;

    /** Every state in the order of creation, including those that a restore abandoned. */
    private final List<SourceState> issuedStates = new ArrayList<>();

    /** The states of the present history. Horizon n has index n - 1. */
    private final List<SourceState> presentStates = new ArrayList<>();

    private final Map<Position, SourceState> statesByPosition = new HashMap<>();
    private final Map<Position, Map<RowKey, byte[]>> baseRowsByPosition = new HashMap<>();
    private final Map<Long, Variant> variantsById = new HashMap<>();
    private Variant variant;
    private Definition definition;
    private History history = new History(Map.of(), 0);
    private long epoch;
    private long prunedHorizon;

    /** The parts of a definition. {@code database} has the columns of {@code base}. */
    private record Variant(Definition base, DerivedColumns columns) {
        byte[] extendImage(RowKey key, byte[] image) {
            return columns.extendImage(base.schema(), key.table(), image);
        }
    }

    ModelSource(Environment environment, int maxOffices, int maxRows) {
        this.environment = environment;
        officeTogglePercent = environment.chooseInt(0, 3, 10, 100);
        definition = RandomDefinitions.createDefinition(environment.random);
        variant = new Variant(definition, DerivedColumns.NONE);
        variantsById.put(definition.id(), variant);
        database = new RandomDatabase(
                environment.random, definition, maxOffices, maxRows, environment.random.nextBoolean());
        startEpoch();
        appendHorizon(List.of());
    }

    SourceState getHead() {
        return presentStates.getLast();
    }

    SourceState getState(Position position) {
        return requireNonNull(statesByPosition.get(position), () -> "the source never issued " + position);
    }

    List<SourceState> getIssuedStates() {
        return issuedStates;
    }

    History getHistory() {
        return history;
    }

    /** Returns the states after {@code position}, or null if a relay at that position must rebuild. */
    @Nullable
    List<SourceState> readJournal(Position position) {
        boolean isCovered = history.containsPosition(position)
                && position.horizon() >= prunedHorizon
                && (getState(position).definition.id() == definition.id()
                        || getState(position).definition.hasSameGraph(definition));
        return isCovered ? presentStates.subList((int) position.horizon(), presentStates.size()) : null;
    }

    void commitTransaction(int statementCount) {
        appendHorizon(database.runTransaction(statementCount, environment.shouldInjectFault(officeTogglePercent)));
    }

    void pruneJournal() {
        prunedHorizon = getHead().position.horizon();
    }

    /** Replaces the rules or one predicate, changes a column, or renames a table. */
    void changeDefinition() {
        changeDefinition(environment.random.nextInt(8));
    }

    void replaceRules() {
        changeDefinition(0);
    }

    void changeColumn() {
        changeDefinition(3);
    }

    private void changeDefinition(int choice) {
        Schema schema = variant.base().schema();
        List<Rule> rules = variant.base().rules();
        DerivedColumns columns = variant.columns();
        if (choice == 0) {
            rules = RandomDefinitions.createRules(environment.random, schema);
        } else if (choice < 3) {
            rules = RandomDefinitions.changeFilter(environment.random, rules);
        } else if (choice < 7) {
            columns = columns.changeColumn(environment.random, schema.tables().size());
        } else {
            List<Table> tables = new ArrayList<>(schema.tables());
            Table last = tables.removeLast();
            tables.add(new Table(
                    last.id(),
                    last.namespace(),
                    last.name() + "x",
                    last.columns(),
                    last.keyColumns(),
                    last.uniqueKeys(),
                    last.indexes()));
            schema = new Schema(schema.catalogId(), tables, schema.foreignKeys());
        }
        variant = new Variant(new Definition(environment.random.nextLong(), schema, 0, true, rules), columns);
        definition = columns.extendDefinition(variant.base());
        variantsById.put(definition.id(), variant);
        commitTransaction(environment.random.nextInt(3));
    }

    /** Models a restart of the source server. */
    void startEpoch() {
        Map<Long, Long> lastHorizons = new HashMap<>();
        presentStates.forEach(state -> lastHorizons.put(state.position.epoch(), state.position.horizon()));
        lastHorizons.put(++epoch, Long.MAX_VALUE);
        history = new History(lastHorizons, history.acceptedMicros());
    }

    /** Returns to an earlier horizon. The following horizons reuse the abandoned numbers. */
    void restoreBackup() {
        int keptCount = Math.max(1, presentStates.size() - environment.random.nextInt(20));
        presentStates.subList(keptCount, presentStates.size()).clear();
        definition = getHead().definition;
        variant = requireNonNull(variantsById.get(definition.id()));
        database.restoreRows(requireNonNull(baseRowsByPosition.get(getHead().position)));
        prunedHorizon = Math.min(prunedHorizon, keptCount);
        startEpoch();
        commitTransaction(1);
    }

    void acceptHistory() {
        history = new History(history.lastHorizons(), getMicros());
    }

    private void appendHorizon(List<RandomDatabase.Write> writes) {
        Position position = new Position(epoch, presentStates.size() + 1L, getMicros());
        baseRowsByPosition.put(position, database.copyRows());
        Map<RowKey, byte[]> rows = database.copyRows();
        rows.replaceAll(variant::extendImage);
        List<RandomDatabase.Write> extendedWrites = writes.stream()
                .map(write -> write.image() == null
                        ? write
                        : new RandomDatabase.Write(write.key(), variant.extendImage(write.key(), write.image())))
                .toList();
        SourceState state =
                new SourceState(presentStates.isEmpty() ? null : getHead(), position, definition, rows, extendedWrites);
        issuedStates.add(state);
        presentStates.add(state);
        statesByPosition.put(position, state);
        environment.traceEvent(position.hashCode(), () -> "source commits " + position);
    }

    private long getMicros() {
        return 1 + TimeUnit.NANOSECONDS.toMicros(environment.queue.getNanos());
    }
}
