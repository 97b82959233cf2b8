package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.History;
import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.closure.RandomDatabase;
import dev.slicerelay.closure.RandomDefinitions;
import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A random database with a catalog, a sequence of horizons, a journal and a history of epochs. */
final class ModelSource {
    private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Environment environment;
    private final RandomDatabase database;
    private final Schema baseSchema;
    private final int officeTogglePercent;

    /** Every state in the order of creation, including those that a restore abandoned. */
    private final List<SourceState> issuedStates = new ArrayList<>();

    /** The states of the present history. Horizon n has index n - 1. */
    private final List<SourceState> presentStates = new ArrayList<>();

    private final Map<Position, SourceState> statesByPosition = new HashMap<>();

    /** For each relay that is not prepared, the time of its last report. */
    private final Map<String, Long> preparingRelays = new HashMap<>();

    private final NavigableSet<Long> acceptanceMicros = new TreeSet<>(Set.of(0L));
    /** The head at the time of each acceptance, including those that a restore has undone. */
    private final NavigableMap<Long, SourceState> acceptedHeadsByMicros = new TreeMap<>();

    private ModelCatalog catalog;
    private History history = new History(Map.of(), 0);
    private long epoch;

    private long prunedHorizon;
    private Consumer<SourceState> restoreListener = _ -> {};

    ModelSource(Environment environment, int maxOffices, int maxRows) {
        this.environment = environment;
        officeTogglePercent = environment.chooseInt(0, 3, 10, 100);
        Definition base = RandomDefinitions.createDefinition(environment.random);
        baseSchema = base.schema();
        catalog = ModelCatalog.fromBase(environment.random, base);
        database = new RandomDatabase(environment.random, base, maxOffices, maxRows, environment.shouldInjectFault(35));
        if (environment.shouldInjectFault(30)) {
            deleteOffices();
        }
        startEpoch();
        appendHorizon();
    }

    /** Deletes half of the offices before any relay has seen them, so that their creation needs a new slot. */
    private void deleteOffices() {
        Map<RowKey, byte[]> rows = database.copyRows();
        rows.keySet().removeIf(key -> key.table() == 0 && environment.random.nextBoolean());
        database.restoreRows(rows);
        database.runTransaction(0);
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

    /** Returns the current catalog, which may be later than that of the last horizon. */
    ModelCatalog getCatalog() {
        return catalog;
    }

    boolean isCatalogRecorded() {
        return catalog.equals(getHead().catalog);
    }

    /** Returns a horizon with the current catalog and rows. */
    SourceState pinHorizon() {
        if (!isCatalogRecorded()) {
            appendHorizon();
        }
        return getHead();
    }

    boolean continuesFrom(Position position) {
        return history.containsPosition(position) && position.horizon() >= prunedHorizon;
    }

    /** Returns up to {@code limit} states after {@code position}. */
    List<SourceState> readJournal(Position position, int limit) throws JournalGapException {
        if (!continuesFrom(position)) {
            throw new JournalGapException(position);
        }
        int start = (int) position.horizon();
        return List.copyOf(presentStates.subList(start, Math.min(presentStates.size(), start + limit)));
    }

    void commitTransaction(int statementCount) {
        database.runTransaction(statementCount, environment.shouldInjectFault(officeTogglePercent));
        appendHorizon();
    }

    /** Commits the inverse of the last {@code horizonCount} horizons. A second call with 1 repeats them. */
    void undoHorizons(int horizonCount) {
        database.restoreRows(presentStates.get(Math.max(0, presentStates.size() - 1 - horizonCount)).baseRows);
        appendHorizon();
    }

    /** Gives every row its parents, so that no office has a reason to hold one. */
    void repairReferences() {
        database.forbidDanglingReferences();
        commitTransaction(0);
    }

    void pruneJournal() {
        prunedHorizon = getHead().position.horizon();
    }

    /** Makes any one change to the rules or the schema. */
    void changeDefinition() {
        switch (environment.random.nextInt(8)) {
            case 0, 1, 2 -> changeGraph();
            case 3, 4 -> changeColumn();
            case 5, 6 -> setCatalog(catalog.changeName(environment.random));
            default -> setCatalog(catalog.changeKey(environment.random));
        }
    }

    /** Changes the rules or a foreign key, and possibly with them the set of replicated tables. */
    void changeGraph() {
        ModelCatalog changed = environment.random.nextBoolean()
                ? catalog.changeRules(environment.random)
                : catalog.changeForeignKey(environment.random);
        environment.recordCoverageIf(catalog.pending != null, CoveragePoint.OVERTAKEN_DEFINITION);
        setCatalog(environment.random.nextInt(5) == 0 ? changed.activatePending() : changed);
    }

    void changeColumn() {
        long version = getHead().baseRows.entrySet().stream()
                .mapToLong(row -> new RowReader(
                                baseSchema.getTable(row.getKey().table()).columns())
                        .wrap(row.getValue())
                        .getLong(RandomDefinitions.VERSION_COLUMN))
                .max()
                .orElse(0);
        setCatalog(catalog.changeColumn(environment.random, version));
    }

    private void setCatalog(ModelCatalog changed) {
        catalog = changed;
        environment.traceEvent(
                changed.active.definition.id(),
                () -> "source has " + changed.active.definition + ", pending " + changed.pending);
        if (environment.random.nextBoolean()) {
            commitTransaction(environment.random.nextInt(3));
        }
    }

    /** Returns whether every relay that still reports is prepared. */
    boolean reportPreparation(String relayName, boolean isPrepared) {
        long nowNanos = environment.queue.getNanos();
        preparingRelays.compute(relayName, (_, _) -> isPrepared ? null : nowNanos);
        preparingRelays.values().removeIf(reportNanos -> nowNanos - reportNanos > REPORT_TIMEOUT_NANOS);
        return preparingRelays.isEmpty();
    }

    void activateDefinition(long definitionId) {
        if (catalog.pending != null && catalog.pending.id() == definitionId) {
            setCatalog(catalog.activatePending());
        }
    }

    /** Models a restart of the source server. */
    void startEpoch() {
        Map<Long, Long> lastHorizons = new HashMap<>();
        presentStates.forEach(state -> lastHorizons.put(state.position.epoch(), state.position.horizon()));
        lastHorizons.put(++epoch, Long.MAX_VALUE);
        history = new History(lastHorizons, history.acceptedMicros());
    }

    long getEpoch() {
        return epoch;
    }

    /** Returns to an earlier horizon. The following horizons reuse the abandoned numbers. */
    void restoreBackup() {
        int keptCount = Math.max(1, presentStates.size() - environment.random.nextInt(20));
        presentStates.subList(keptCount, presentStates.size()).clear();
        catalog = getHead().catalog;
        database.restoreRows(getHead().baseRows);
        prunedHorizon = Math.min(prunedHorizon, keptCount);
        acceptanceMicros.tailSet(getHead().position.createdMicros()).clear();
        history = new History(history.lastHorizons(), acceptanceMicros.last());
        restoreListener.accept(getHead());
        startEpoch();
        commitTransaction(1);
    }

    /** {@code listener} receives the last state that each restored backup has. */
    void setRestoreListener(Consumer<SourceState> listener) {
        restoreListener = listener;
    }

    /** Returns whether an operator has accepted the history of {@code state} since {@code position}. */
    boolean wasAcceptedSince(Position position, SourceState state) {
        return acceptedHeadsByMicros.tailMap(position.createdMicros()).values().stream()
                .anyMatch(head -> state.descendsFrom(head) || head.descendsFrom(state));
    }

    void acceptHistory() {
        acceptedHeadsByMicros.put(getMicros(), getHead());
        acceptanceMicros.add(getMicros());
        history = new History(history.lastHorizons(), getMicros());
    }

    private void appendHorizon() {
        Position position = new Position(epoch, presentStates.size() + 1L, getMicros());
        SourceState state =
                new SourceState(presentStates.isEmpty() ? null : getHead(), position, catalog, database.copyRows());
        issuedStates.add(state);
        presentStates.add(state);
        statesByPosition.put(position, state);
        environment.traceEvent(position.hashCode(), () -> "source commits " + position);
    }

    private long getMicros() {
        return 1 + TimeUnit.NANOSECONDS.toMicros(environment.queue.getNanos());
    }
}
