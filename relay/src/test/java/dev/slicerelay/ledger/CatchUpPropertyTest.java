package dev.slicerelay.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.closure.SyntheticFinvale;
import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compares catch-ups with a model, under moves that are undone, repeated, and overlapped by deletes and by reused keys and row
 * ids. {@code -Dledger.seeds=N} runs more seeds.
 */
class CatchUpPropertyTest {
    private static final int LIST_COUNT = 4;
    private static final int BATCH_COUNT = 50;

    private final Map<Key, Version> rows = new HashMap<>();

    /** The rows at each horizon, from 1. */
    private final List<Map<Key, Version>> states = new ArrayList<>();

    private final List<Map<Key, Integer>> rowIds = new ArrayList<>();
    private final Map<List<Integer>, Map<Key, Version>> slicesByOfficeAndHorizon = new HashMap<>();
    private RandomGenerator random = new SplittableRandom(0);
    private int officeCount;
    private int priceCount;

    private record Key(Entity entity, long id) {}

    private record Version(long horizon, long firstReference, long secondReference) {
        byte[] encodeRow(Key key) {
            return switch (key.entity()) {
                case BRANCH -> SyntheticFinvale.encodeRow(key.id(), horizon);
                case PRICE_LIST -> SyntheticFinvale.encodeRow(key.id(), horizon, 0);
                case ASSIGNMENT -> SyntheticFinvale.encodeRow(key.id(), horizon, firstReference, secondReference);
                default -> SyntheticFinvale.encodeRow(key.id(), horizon, firstReference, secondReference, 0);
            };
        }
    }

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("ledger.seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void catchUpIsTheExactNetDifference(long seed, @TempDir Path directory) throws IOException {
        random = new SplittableRandom(seed);
        officeCount = seed % 4 == 0 ? 70 : 5;
        priceCount = seed % 3 == 0 ? 2500 : 40;
        try (SliceStore sliceStore =
                SliceStore.create(directory.resolve("store"), SyntheticFinvale.createDefinition())) {
            loadRows(sliceStore);
            Ledger ledger = openLedger(sliceStore, directory);
            while (states.size() < BATCH_COUNT) {
                commitBatch(sliceStore, ledger);
                if (random.nextInt(8) == 0) {
                    ledger.flushLog(0).join();
                    ledger = openLedger(sliceStore, directory);
                }
                int office = random.nextInt(officeCount);
                try (SliceView view = ledger.openView(Integer.toString(office))) {
                    while (random.nextInt(4) == 0) {
                        commitBatch(sliceStore, ledger);
                    }
                    for (int count = 0; count < 4; count++) {
                        checkCatchUp(
                                ledger,
                                view,
                                office,
                                1 + random.nextInt((int) view.getPosition().horizon()),
                                count == 0);
                    }
                }
            }
        }
        assertThat(rowIds.getLast().entrySet())
                .as("a key that got another row id")
                .anyMatch(row -> !rowIds.getFirst()
                        .getOrDefault(row.getKey(), row.getValue())
                        .equals(row.getValue()));
    }

    private Ledger openLedger(SliceStore sliceStore, Path directory) throws IOException {
        LedgerOptions options = new LedgerOptions(
                Duration.ZERO,
                Duration.ofDays(1),
                random.nextBoolean() ? 8000 : 1 << 20,
                4096,
                1 << 20,
                0,
                1 << 30,
                Runnable::run,
                random,
                () -> 0);
        return new Ledger(
                sliceStore, 1, sliceStore.getPosition(), new ReentrantLock(), directory.resolve("ledger"), options);
    }

    private void loadRows(SliceStore sliceStore) {
        IntStream.range(0, officeCount).forEach(id -> writeRow(Entity.BRANCH, id, 0, 0));
        IntStream.range(0, LIST_COUNT).forEach(id -> writeRow(Entity.PRICE_LIST, id, 0, 0));
        IntStream.range(0, priceCount / 2).forEach(id -> writeRow(Entity.PRODUCT, id, 0, 0));
        IntStream.range(0, priceCount).forEach(this::writePrice);
        moveList(random.nextLong());
        rows.keySet().stream()
                .sorted(Comparator.comparingLong(Key::id))
                .forEach(key -> sliceStore.loadRows(
                        key.entity().ordinal(),
                        List.of(requireNonNull(rows.get(key)).encodeRow(key))));
        states.add(new HashMap<>(rows));
        sliceStore.commitBatch(new Position(1, 1, 0));
        recordRowIds(sliceStore);
    }

    private void commitBatch(SliceStore sliceStore, Ledger ledger) {
        if (random.nextBoolean()) {
            // Few distinct moves recur, and each undoes its previous occurrence.
            moveList(random.nextInt(6));
        }
        for (int count = random.nextInt(random.nextInt(4) == 0 ? priceCount : 4); count > 0; count--) {
            switch (random.nextInt(6)) {
                case 0 -> rows.remove(new Key(Entity.PRODUCT, random.nextInt(priceCount / 2)));
                case 1 -> writeRow(Entity.PRODUCT, random.nextInt(priceCount / 2), 0, 0);
                case 2, 3 -> rows.remove(new Key(Entity.PRICE, random.nextInt(priceCount)));
                default -> writePrice(random.nextInt(priceCount));
            }
        }
        Map<Key, Version> previous = states.getLast();
        Stream.concat(previous.keySet().stream(), rows.keySet().stream())
                .filter(key -> !Objects.equals(previous.get(key), rows.get(key)))
                .sorted(Comparator.comparingLong(Key::id))
                .forEach(key -> applyWrite(sliceStore, key));
        states.add(new HashMap<>(rows));
        Position position = new Position(1, states.size(), 0);
        ledger.appendBatch(position, sliceStore.commitBatch(position), () -> {});
        ledger.releaseHorizons(sliceStore::releaseHorizons);
        recordRowIds(sliceStore);
    }

    private void applyWrite(SliceStore sliceStore, Key key) {
        Version version = rows.get(key);
        if (version == null || (key.id() + states.size()) % 3 == 0) {
            sliceStore.deleteRow(key.entity().ordinal(), SyntheticFinvale.encodeKey(key.id()));
        }
        if (version != null) {
            sliceStore.upsertRow(key.entity().ordinal(), version.encodeRow(key));
        }
    }

    /** Inverts the assignments of one list to some offices, both of which {@code moveSeed} determines. */
    private void moveList(long moveSeed) {
        RandomGenerator choices = new SplittableRandom(moveSeed);
        int list = choices.nextInt(LIST_COUNT);
        for (int office = 0; office < officeCount; office++) {
            int id = office * LIST_COUNT + list;
            if (choices.nextBoolean() && rows.remove(new Key(Entity.ASSIGNMENT, id)) == null) {
                writeRow(Entity.ASSIGNMENT, id, office, list);
            }
        }
    }

    private void writePrice(int id) {
        writeRow(Entity.PRICE, id, random.nextInt(LIST_COUNT), random.nextInt(priceCount / 2));
    }

    private void writeRow(Entity entity, int id, int firstReference, int secondReference) {
        rows.put(new Key(entity, id), new Version(states.size() + 1L, firstReference, secondReference));
    }

    private Map<Key, Version> getSlice(int office, int horizon) {
        return slicesByOfficeAndHorizon.computeIfAbsent(List.of(office, horizon), _ -> {
            Map<Key, Version> state = states.get(horizon - 1);
            Set<Key> keys = new HashSet<>();
            state.forEach((key, version) -> {
                if (key.entity() == Entity.ASSIGNMENT && version.firstReference() == office) {
                    keys.addAll(List.of(
                            key,
                            new Key(Entity.BRANCH, office),
                            new Key(Entity.PRICE_LIST, version.secondReference())));
                } else if (key.entity() == Entity.PRICE
                        && state.containsKey(
                                new Key(Entity.ASSIGNMENT, (long) office * LIST_COUNT + version.firstReference()))) {
                    keys.addAll(List.of(key, new Key(Entity.PRODUCT, version.secondReference())));
                }
            });
            return keys.stream().filter(state::containsKey).collect(Collectors.toMap(key -> key, state::get));
        });
    }

    /** Removes some rows from {@code held} and gives others an old version, as a resumed transfer does. */
    private List<OmittedRows> omitRows(Map<Key, Version> held, int horizon) {
        List<OmittedRows> omittedRows = new ArrayList<>();
        for (Key key : List.copyOf(held.keySet())) {
            long choice = (key.id() + horizon) % 5;
            if (choice < 2) {
                held.compute(key, (_, _) -> choice == 0 ? null : new Version(0, 0, 0));
                omittedRows.add(new OmittedRows(
                        key.entity().ordinal(),
                        choice == 0 ? Operation.INSERT : Operation.UPDATE,
                        RoaringBitmap.bitmapOf(
                                requireNonNull(rowIds.get(horizon - 1).get(key)))));
            }
        }
        return omittedRows;
    }

    private void recordRowIds(SliceStore sliceStore) {
        rowIds.add(rows.keySet().stream()
                .collect(Collectors.toMap(
                        key -> key,
                        key -> sliceStore.findRow(key.entity().ordinal(), SyntheticFinvale.encodeKey(key.id())))));
    }

    private void checkCatchUp(Ledger ledger, SliceView view, int office, int fromHorizon, boolean omitsRows) {
        int toHorizon = (int) view.getPosition().horizon();
        Map<Key, Version> held = new HashMap<>(getSlice(office, fromHorizon));
        Map<Key, Version> slice = getSlice(office, toHorizon);
        List<OmittedRows> omittedRows = omitsRows ? omitRows(held, fromHorizon) : List.of();
        OperationList expected = new OperationList(view.getImages());
        for (Key key : held.keySet()) {
            if (!slice.containsKey(key)) {
                expected.deleteKey(key.entity().ordinal(), SyntheticFinvale.encodeKey(key.id()));
            }
        }
        slice.forEach((key, version) -> {
            if (!held.containsKey(key)) {
                expected.addOperation(Operation.INSERT, key.entity().ordinal(), version.encodeRow(key));
            } else if (!version.equals(held.get(key))) {
                expected.addOperation(Operation.UPDATE, key.entity().ordinal(), version.encodeRow(key));
            }
        });
        OperationList actual = new OperationList(view.getImages());
        assertThat(ledger.writeCatchUp(view, fromHorizon, new BitSet(), omittedRows, actual))
                .isTrue();
        assertThat(actual.getSortedOperations())
                .as("office %d from horizon %d to %d", office, fromHorizon, toHorizon)
                .isEqualTo(expected.getSortedOperations());
    }
}
