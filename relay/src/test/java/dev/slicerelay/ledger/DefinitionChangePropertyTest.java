package dev.slicerelay.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.DefinitionVariant;
import dev.slicerelay.closure.RandomConditions;
import dev.slicerelay.closure.RandomDatabase;
import dev.slicerelay.closure.RandomDefinitions;
import dev.slicerelay.closure.ReferenceEvaluator;
import dev.slicerelay.closure.RowKey;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.PlanBuilder;
import dev.slicerelay.ledger.plan.RecentChanges;
import dev.slicerelay.ledger.plan.RowGroup;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.sets.SetStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves batches, checkpoints and restarts with definitions that are prepared in small steps, overtaken, abandoned, and
 * activated at any point. Slices and catch-ups are compared with {@link ReferenceEvaluator}. {@code -Ddefinition.seeds=N} runs
 * more seeds, and {@code -Ddefinition.firstSeed=S} starts at another.
 */
@SuppressWarnings("NullAway.Init")
class DefinitionChangePropertyTest {
    private static final int STEP_COUNT = 120;

    private final ReentrantLock lock = new ReentrantLock();

    /** The state at each horizon, from 1. */
    private final List<State> states = new ArrayList<>();

    private RandomGenerator random;
    private RandomDatabase database;
    private SliceStore sliceStore;
    private Ledger ledger;
    private long nowNanos;
    private long checkpointHorizon;
    private CompletableFuture<Position> checkpoint;

    /** The pending definition, with the rows from which its new tables were loaded. */
    private @Nullable State pending;

    @TempDir
    Path directory;

    private record State(
            DefinitionVariant variant,
            Definition definition,
            Map<RowKey, byte[]> rows,
            Map<String, Set<RowKey>> slices) {}

    static LongStream getSeeds() {
        long firstSeed = Long.getLong("definition.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("definition.seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void slicesAndCatchUpsStayExact(long seed) throws IOException {
        random = new SplittableRandom(seed);
        checkVariants(seed, RandomDefinitions.createDefinition(random));
    }

    static LongStream getConditionSeeds() {
        return getSeeds().filter(seed -> seed % 3 == 1);
    }

    @ParameterizedTest
    @MethodSource("getConditionSeeds")
    void timeWindowsAndConditionalReferencesStayExact(long seed) throws IOException {
        random = new SplittableRandom(~seed);
        checkVariants(seed, RandomConditions.addConditions(random, RandomDefinitions.createDefinition(random)));
    }

    @ParameterizedTest
    @MethodSource("getConditionSeeds")
    void intersectionsStayExact(long seed) throws IOException {
        random = new SplittableRandom(seed << 32);
        checkVariants(seed, RandomDefinitions.addIntersections(random, RandomDefinitions.createDefinition(random)));
    }

    private void checkVariants(long seed, Definition base) throws IOException {
        boolean isLarge = seed % 15 == 0;
        database = new RandomDatabase(
                random, base, isLarge ? 30 : random.nextInt(2, 8), isLarge ? 150 : random.nextInt(2, 25), true);
        states.add(readState(DefinitionVariant.selectAll(base)));
        sliceStore =
                SliceStore.create(directory.resolve("store"), states.getLast().definition());
        try {
            if (seed % 2 == 0) {
                ((SetStore) sliceStore.getSets()).setSlotLimit(SetStore.MIN_UNION_SLOTS);
            }
            database.loadInto(sliceStore);
            sliceStore.commitBatch(RandomConditions.createPosition(1));
            openLedger();
            startCheckpoint();
            for (int step = 0; step < STEP_COUNT; step++) {
                runStep();
            }
        } finally {
            sliceStore.close();
        }
    }

    private void runStep() throws IOException {
        DefinitionVariant active = states.getLast().variant();
        DefinitionVariant latest = pending == null ? active : pending.variant();
        switch (random.nextInt(pending == null ? 8 : 40)) {
            case 0, 1 -> prepareDefinition(latest.changeRandomly(random));
            case 2 -> commitBatch(active.changeRandomly(random));
            case 3 -> startCheckpoint();
            case 4 -> restartRelay(latest);
            case 8 -> {
                pending = null;
                sliceStore.abandonPreparation();
            }
            case 9, 10, 11, 12 -> commitBatch(latest);
            default -> {
                for (int count = random.nextInt(4); count > 0; count--) {
                    assertThat(sliceStore.advancePreparation(lock, 1L << random.nextInt(11)))
                            .isBetween(0.0, 1.0);
                }
                commitBatch(active);
            }
        }
    }

    private State readState(DefinitionVariant variant) {
        Definition definition = variant.createDefinition();
        Map<RowKey, byte[]> rows = variant.selectRows(database.copyRows());
        return new State(
                variant,
                definition,
                rows,
                new ReferenceEvaluator(
                                definition,
                                rows,
                                RandomConditions.createPosition(states.size() + 1L)
                                        .createdMicros())
                        .computeSlices());
    }

    private void prepareDefinition(DefinitionVariant variant) {
        pending = readState(variant);
        boolean needsPreparation = sliceStore.needsPreparation(pending.definition());
        BitSet emptyTables = sliceStore.prepareDefinition(pending.definition());
        pending.rows().forEach((key, image) -> {
            if (emptyTables.get(key.table())) {
                sliceStore.loadPendingRows(key.table(), 0, List.of(image));
            }
        });
        if (!needsPreparation) {
            assertThat(emptyTables.isEmpty()).isTrue();
            assertThat(sliceStore.advancePreparation(lock, 0)).isEqualTo(1.0);
        }
    }

    /** Writes only what differs from the rows that the store has. */
    private void commitBatch(DefinitionVariant variant) {
        database.runTransaction(random.nextInt(random.nextBoolean() ? 4 : 20), random.nextInt(8) == 0);
        State next = readState(variant);
        Schema schema = next.definition().schema();
        Map<RowKey, byte[]> storedRows = convertRows(states.getLast(), _ -> true, schema);
        if (next.definition().id() != sliceStore.getDefinition().id()) {
            if (pending != null
                    && pending.definition().id() == next.definition().id()) {
                BitSet loadedTables = sliceStore.findMissingTables(next.definition());
                storedRows.putAll(convertRows(pending, key -> loadedTables.get(key.table()), schema));
            }
            pending = null;
            sliceStore.changeDefinition(next.definition());
            ledger = schema.equals(ledger.getSchema()) ? ledger : ledger.createSuccessor(schema);
        }
        Stream.concat(storedRows.keySet().stream(), next.rows().keySet().stream())
                .filter(key -> !Arrays.equals(storedRows.get(key), next.rows().get(key)))
                .forEach(key -> new RandomDatabase.Write(key, next.rows().get(key)).applyTo(sliceStore));
        states.add(next);
        Position position = RandomConditions.createPosition(states.size());
        nowNanos++;
        ledger.appendBatch(position, sliceStore.commitBatch(position), () -> {});
        ledger.releaseHorizons(sliceStore::releaseHorizons);
        assertThat(sliceStore.getRowCount()).isEqualTo(next.rows().size());
        next.slices().forEach(this::checkOffice);
    }

    /** Returns the {@code selected} rows of {@code state} as a migration to {@code schema} leaves them. */
    private static Map<RowKey, byte[]> convertRows(State state, Predicate<RowKey> selected, Schema schema) {
        SchemaDiff diff = SchemaDiff.between(state.definition().schema(), schema);
        Map<Integer, UnaryOperator<byte[]>> converters = new HashMap<>();
        IntStream.range(0, schema.tables().size())
                .filter(table -> diff.getPreviousIndex(table) != SchemaDiff.ABSENT
                        && diff.getTable(table).keepsKey())
                .forEach(table -> converters.put(
                        diff.getPreviousIndex(table), diff.getTable(table).createConverter()));
        Map<RowKey, byte[]> rows = new LinkedHashMap<>();
        state.rows().forEach((key, image) -> {
            UnaryOperator<byte[]> converter = converters.get(key.table());
            if (converter != null && selected.test(key)) {
                rows.put(new RowKey(diff.getNextIndex(key.table()), key.hexKey()), converter.apply(image));
            }
        });
        return rows;
    }

    private void startCheckpoint() {
        if (checkpointHorizon > 0) {
            checkpoint.join();
        }
        ledger.flushLog(checkpointHorizon).join();
        checkpoint = sliceStore.startCheckpoint();
        checkpointHorizon = states.size();
    }

    /** Returns to the last checkpoint, and continues under {@code variant}, which may be unknown to it. */
    private void restartRelay(DefinitionVariant variant) throws IOException {
        if (random.nextInt(4) > 0) {
            startCheckpoint();
        }
        states.subList((int) checkpoint.join().horizon(), states.size()).clear();
        pending = null;
        sliceStore.close();
        sliceStore = SliceStore.open(directory.resolve("store"), variant.createDefinition())
                .orElseThrow();
        assertThat(sliceStore.getDefinition().id())
                .isEqualTo(states.getLast().definition().id());
        openLedger();
        states.getLast().slices().forEach(this::checkOffice);
        if (random.nextBoolean()) {
            prepareDefinition(variant);
            startCheckpoint();
            ledger.releaseHorizons(sliceStore::releaseHorizons);
        }
        commitBatch(variant);
    }

    private void openLedger() throws IOException {
        LedgerOptions options = new LedgerOptions(
                Duration.ofNanos(random.nextInt(6)),
                Duration.ofDays(1),
                random.nextBoolean() ? 8000 : 1 << 20,
                4096,
                1 << 20,
                0,
                1 << 30,
                Runnable::run,
                random,
                () -> nowNanos);
        ledger = new Ledger(sliceStore, 1, sliceStore.getPosition(), lock, directory.resolve("ledger"), options);
    }

    private void checkOffice(String officeId, Set<RowKey> slice) {
        int slot = sliceStore.findOfficeSlot(officeId);
        assertThat(states.getLast().rows().keySet().stream()
                        .filter(key -> sliceStore
                                .getSets()
                                .containsOffice(
                                        sliceStore.getSet(key.table(), sliceStore.findRow(key.table(), key.getKey())),
                                        slot))
                        .collect(Collectors.toSet()))
                .as("slice of office %s at horizon %d", officeId, states.size())
                .isEqualTo(slice);
        int fromHorizon = Math.max(1, states.size() - random.nextInt(random.nextBoolean() ? 4 : 30));
        if (states.subList(fromHorizon - 1, states.size()).stream()
                .allMatch(state -> state.slices().containsKey(officeId))) {
            checkCatchUp(officeId, fromHorizon);
        }
    }

    private void checkCatchUp(String officeId, int fromHorizon) {
        Position from = RandomConditions.createPosition(fromHorizon);
        BitSet comparedTables = ledger.findTablesToCompare(from);
        comparedTables.stream()
                .mapToObj(ledger.getSchema()::getTable)
                .forEach(table -> assertThat(states.subList(fromHorizon - 1, states.size()))
                        .as("a state without the present columns of the compared table %s", table.name())
                        .anyMatch(state -> !state.definition().schema().tables().contains(table)));
        Map<RowKey, String> heldRows = formatSlice(states.get(fromHorizon - 1), officeId, comparedTables);
        Map<RowKey, String> expectedRows = formatSlice(states.getLast(), officeId, comparedTables);
        try (SliceView view = ledger.openView(officeId);
                PlanBuilder builder = ledger.createPlanBuilder();
                RecentChanges recent = ledger.findRecentChanges(fromHorizon, view.getSlot(), 0, Integer.MAX_VALUE)) {
            boolean isLive = recent != null && comparedTables.isEmpty();
            assertThat(isLive || ledger.writeChanges(view, from, comparedTables, builder))
                    .isTrue();
            try (Plan plan = isLive ? ledger.planRecentChanges(requireNonNull(recent)) : builder.buildPlan(view)) {
                IntStream.range(0, plan.getGroupCount())
                        .forEach(group -> applyGroup(plan.readGroup(group), heldRows, expectedRows));
            }
        }
        assertThat(heldRows)
                .as("office %s from horizon %d to %d", officeId, fromHorizon, states.size())
                .isEqualTo(expectedRows);
    }

    private Map<RowKey, String> formatSlice(State state, String officeId, BitSet skippedTables) {
        return convertRows(state, requireNonNull(state.slices().get(officeId))::contains, ledger.getSchema())
                .entrySet()
                .stream()
                .filter(row -> !skippedTables.get(row.getKey().table()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, row -> HexFormat.of().formatHex(row.getValue())));
    }

    /** Also asserts that the office gets no value from outside its slice, and no key that it does not hold. */
    private void applyGroup(RowGroup group, Map<RowKey, String> heldRows, Map<RowKey, String> expectedRows) {
        for (RowGroup.Reference row : group.readReferences(0)) {
            byte[] keyBytes = row.key();
            RowKey key = keyBytes != null
                    ? RowKey.fromKey(group.table(), keyBytes)
                    : RowKey.fromImage(
                            ledger.getSchema(),
                            group.table(),
                            ledger.getImages().readImage(row.address()));
            String image = group.operation() == Operation.DELETE
                    ? null
                    : HexFormat.of().formatHex(ledger.getImages().readImage(row.address()));
            assertThat(heldRows.containsKey(key))
                    .as("%s of %s", group.operation(), key)
                    .isEqualTo(group.operation() != Operation.INSERT);
            assertThat(image).isEqualTo(expectedRows.get(key));
            heldRows.compute(key, (_, _) -> image);
        }
    }
}
