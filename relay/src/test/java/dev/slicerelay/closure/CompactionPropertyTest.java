package dev.slicerelay.closure;

import static dev.slicerelay.closure.SliceStorePropertyTest.commitNext;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.StoreThreading;
import dev.slicerelay.store.rows.RowImages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction jobs run at any time between the batches, or beside them, and the store may be killed at any time. */
class CompactionPropertyTest {
    private static final int KEY_COUNT = 6000;
    private static final Column KEY = new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true);

    /** By key, the image and its horizons. */
    private Map<Integer, Version> rows = new HashMap<>();

    private final List<Integer> undoneKeys = new ArrayList<>();
    private final Deque<Runnable> queuedJobs = new ArrayDeque<>();
    private final Deque<PinnedVersion> pinnedVersions = new ArrayDeque<>();
    private final Path directory;
    private Random random = new Random(0);
    private Table table = createTable(List.of(KEY, new Column(2, "note", ValueKind.TEXT, 0, "text", false)));

    @SuppressWarnings("ArrayRecordComponent")
    private record Version(byte[] image, long changedHorizon, long createdHorizon) {}

    private record PinnedVersion(long horizon, RowImages images, long address, Version version) {}

    CompactionPropertyTest(@TempDir Path directory) {
        this.directory = directory;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void everyVersionSurvivesCompactionAndKills(int seed) {
        random = new Random(seed);
        StoreThreading threading = new StoreThreading(
                seed % 2 == 0 ? queuedJobs::add : job -> Thread.ofPlatform().start(job), new ReentrantLock());
        SliceStore store = loadStore(threading);
        try {
            for (int round = 0; round < 4; round++) {
                runBatches(store, 30);
                addColumn(store, round);
                runBatches(store, 30);
                Map<Integer, Version> savedRows = new HashMap<>(rows);
                CompletableFuture<Position> checkpoint = store.startCheckpoint();
                runBatches(store, 15);
                checkpoint.join();
                store.close();
                rows = savedRows;
                pinnedVersions.clear();
                store = SliceStore.open(directory, createDefinition(), threading)
                        .orElseThrow();
                checkRows(store);
            }
        } finally {
            store.close();
        }
    }

    @Test
    void insertedRowsArePackedAndGarbageIsBounded() throws IOException {
        try (SliceStore store = SliceStore.create(directory, createDefinition())) {
            commitNext(store);
            for (int round = 0; round < 100; round++) {
                IntStream.range(0, KEY_COUNT)
                        .forEach(key -> upsertRow(store, key, "a note that every row has " + random.nextInt(100)));
                commitNext(store);
                for (int step = 0; step < 6; step++) {
                    store.releaseHorizons(
                            store.getPosition().horizon(), store.getPosition().horizon());
                }
            }
            checkRows(store);

            assertThat(IntStream.range(0, KEY_COUNT)
                            .filter(row -> store.getImages().getStoredBytes(store.getAddress(0, row)) > 0))
                    .as("the rows outside blocks")
                    .hasSizeLessThan(64);
            assertThat(measureDirectoryBytes())
                    .as("the size after writes of 25 MB")
                    .isLessThan(1 << 20);
        }
    }

    @Test
    void copyingPausesWhileImagesArePinned() throws IOException {
        // Each concurrent loader would add two segment files, which the bound does not cover.
        try (SliceStore store = loadStore(StoreThreading.createSingleThreaded(), IntStream::sequential)) {
            long writtenBytes = 0;
            for (int batch = 0; batch < 400; batch++) {
                // Rows of this size stay records, so only copies add to what the batches write.
                random.ints(20, 0, KEY_COUNT / 4)
                        .distinct()
                        .forEach(key -> upsertRow(store, key, random.nextLong() + "x".repeat(2000)));
                writtenBytes += 20 * 2000;
                commitNext(store);
                store.releaseHorizons(0, 0);
            }
            assertThat(measureDirectoryBytes()).isLessThan(writtenBytes + (3 << 20));

            for (int step = 0; step < 400; step++) {
                commitNext(store);
                store.releaseHorizons(
                        store.getPosition().horizon(), store.getPosition().horizon());
            }
            checkRows(store);
            assertThat(measureDirectoryBytes()).isLessThan(store.getLiveImageBytes() * 3 / 2);
        }
    }

    private long measureDirectoryBytes() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    @Test
    void failedJobStopsTheWriterAndKeepsTheCheckpoint() throws IOException {
        Map<Integer, Version> savedRows;
        List<Path> obstacles = new ArrayList<>();
        try (SliceStore store = loadStore(new StoreThreading(queuedJobs::add, new ReentrantLock()))) {
            store.startCheckpoint().join();
            savedRows = new HashMap<>(rows);
            IntStream.range(0, KEY_COUNT).forEach(key -> upsertRow(store, key, "changed"));
            commitNext(store);
            store.releaseHorizons(0, 0);
            for (int number = 1; number < 100; number++) {
                if (!Files.exists(directory.resolve("images-" + number))) {
                    obstacles.add(Files.createDirectory(directory.resolve("images-" + number)));
                }
            }
            queuedJobs.remove().run();

            assertThatThrownBy(() -> store.releaseHorizons(0, 0)).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(() -> commitNext(store)).isInstanceOf(IllegalStateException.class);
        }
        for (Path obstacle : obstacles) {
            Files.delete(obstacle);
        }
        rows = savedRows;
        try (SliceStore store = SliceStore.open(directory, createDefinition()).orElseThrow()) {
            checkRows(store);
        }
    }

    private SliceStore loadStore(StoreThreading threading) {
        return loadStore(threading, IntStream::parallel);
    }

    private SliceStore loadStore(StoreThreading threading, UnaryOperator<IntStream> execution) {
        SliceStore store = SliceStore.create(directory, createDefinition(), threading);
        IntStream.range(0, KEY_COUNT / 2)
                .forEach(key -> rows.put(key, new Version(createImage(key, createNote()), 0, 0)));
        execution
                .apply(IntStream.range(0, KEY_COUNT / 200))
                .forEach(part -> store.loadRows(
                        0,
                        IntStream.range(100 * part, 100 * (part + 1))
                                .mapToObj(key -> requireNonNull(rows.get(key)).image())
                                .toList()));
        commitNext(store);
        return store;
    }

    private void runBatches(SliceStore store, int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            int firstKey = random.nextInt(KEY_COUNT);
            int spread = random.nextBoolean() ? 400 : KEY_COUNT;
            int deletedPercent = new int[] {0, 20, 100}[random.nextInt(3)];
            Set<Integer> writtenKeys = new HashSet<>();
            if (random.nextInt(3) == 0) {
                writeRange(store, firstKey, writtenKeys);
            }
            random.ints(random.nextInt(800), 0, spread)
                    .map(offset -> (firstKey + offset) % KEY_COUNT)
                    .filter(writtenKeys::add)
                    .forEach(key -> writeRow(store, key, deletedPercent));
            if (random.nextInt(3) == 0) {
                writeRange(store, firstKey, writtenKeys);
                commitNext(store);
                acceptRewrittenVersions(store);
            } else {
                commitNext(store);
            }
            undoneKeys.clear();
            long releasedHorizon = store.getPosition().horizon() - 3;
            pinnedVersions.removeIf(pinned -> pinned.horizon() < releasedHorizon);
            random.ints(40, 0, KEY_COUNT)
                    .filter(rows::containsKey)
                    .boxed()
                    .toList()
                    .forEach(key -> pinnedVersions.add(new PinnedVersion(
                            store.getPosition().horizon(),
                            store.getImages(),
                            findAddress(store, key),
                            requireNonNull(rows.get(key)))));
            store.releaseHorizons(releasedHorizon, releasedHorizon);
            while (!queuedJobs.isEmpty() && random.nextInt(3) > 0) {
                queuedJobs.remove().run();
            }
            pinnedVersions.forEach(pinned -> checkVersion(pinned.images(), pinned.address(), pinned.version()));
        }
        checkRows(store);
    }

    /** Upserts at once some neighboring keys that are not in {@code writtenKeys}, and adds them to it. */
    private void writeRange(SliceStore store, int firstKey, Set<Integer> writtenKeys) {
        int percent = random.nextBoolean() ? 100 : random.nextInt(100);
        boolean hasLargeRows = random.nextBoolean();
        List<byte[]> images = new ArrayList<>();
        for (int key = firstKey; key < Math.min(KEY_COUNT, firstKey + 700); key++) {
            if (random.nextInt(100) < percent && writtenKeys.add(key)) {
                images.add(recordUpsert(store, key, hasLargeRows ? createNote() : "note " + random.nextLong()));
            }
        }
        store.upsertDistinctRows(0, 0, images);
    }

    private void writeRow(SliceStore store, int key, int deletedPercent) {
        Version stored = rows.get(key);
        if (random.nextInt(100) < deletedPercent) {
            store.deleteRow(0, encodeKey(key));
            rows.remove(key);
        } else if (stored != null && random.nextInt(10) == 0) {
            store.upsertRow(0, createImage(key, "undone"));
            store.upsertRow(0, stored.image());
            undoneKeys.add(key);
        } else {
            upsertRow(store, key, createNote());
        }
    }

    /** An undone write leaves a new version with the old values if the batch has then packed its group again. */
    private void acceptRewrittenVersions(SliceStore store) {
        long horizon = store.getPosition().horizon();
        for (int key : undoneKeys) {
            if (store.getImages().getChangedHorizon(findAddress(store, key)) == horizon) {
                rows.computeIfPresent(
                        key, (_, stored) -> new Version(stored.image(), horizon, stored.createdHorizon()));
            }
        }
    }

    private String createNote() {
        return "note " + random.nextLong()
                + "x".repeat(random.nextInt(50) == 0 ? random.nextInt(900, 1100) : random.nextInt(20));
    }

    private void upsertRow(SliceStore store, int key, String note) {
        store.upsertRow(0, recordUpsert(store, key, note));
    }

    /** Updates {@link #rows}, and returns the image. */
    private byte[] recordUpsert(SliceStore store, int key, String note) {
        long horizon = store.getPosition().horizon() + 1;
        byte[] image = createImage(key, note);
        rows.merge(
                key,
                new Version(image, horizon, horizon),
                (stored, _) -> Arrays.equals(stored.image(), image)
                        ? stored
                        : new Version(image, horizon, stored.createdHorizon()));
        return image;
    }

    /** The initial value makes some packed rows too large for a block. */
    private void addColumn(SliceStore store, int round) {
        Table previous = table;
        Column column = new Column(3 + round, "c" + round, ValueKind.TEXT, 0, "text", false, "initial".repeat(round));
        table = createTable(
                Stream.concat(table.columns().stream(), Stream.of(column)).toList());
        store.changeDefinition(createDefinition());
        commitNext(store);
        UnaryOperator<byte[]> converter = TableDiff.between(previous, table).createConverter();
        rows.replaceAll((_, version) ->
                new Version(converter.apply(version.image()), version.changedHorizon(), version.createdHorizon()));
    }

    private void checkRows(SliceStore store) {
        assertThat(store.getRowCount()).isEqualTo(rows.size());
        long horizon = Math.max(0, store.getPosition().horizon() - 2);
        BitSet scannedRows = new BitSet();
        store.scanRows(0, 0, store.getRowLimit(0), 0, horizon, (row, _) -> scannedRows.set(row));
        rows.forEach((key, version) -> assertThat(
                        version.changedHorizon() <= horizon || scannedRows.get(store.findRow(0, encodeKey(key))))
                .isTrue());
        for (int key = 0; key < KEY_COUNT; key++) {
            Version expected = rows.get(key);
            long address = findAddress(store, key);
            if (expected == null) {
                assertThat(address).isEqualTo(RowImages.ABSENT);
            } else {
                checkVersion(store.getImages(), address, expected);
                assertThat(store.getImages().getRowId(address)).isEqualTo(store.findRow(0, encodeKey(key)));
            }
        }
    }

    private static void checkVersion(RowImages images, long address, Version expected) {
        assertThat(images.readImage(address)).isEqualTo(expected.image());
        assertThat(images.getChangedHorizon(address)).isEqualTo(expected.changedHorizon());
        assertThat(images.mayHaveChangedAfter(address, expected.changedHorizon() - 1))
                .isTrue();
        assertThat(images.getCreatedHorizon(address)).isEqualTo(expected.createdHorizon());
    }

    private static long findAddress(SliceStore store, int key) {
        int row = store.findRow(0, encodeKey(key));
        return row == Slices.NOT_FOUND ? RowImages.ABSENT : store.getAddress(0, row);
    }

    /** Most values are dense, and the others are negative, scattered or above 32 bits. */
    private static long toKeyValue(int key) {
        return key % 16 > 2 ? key : key * new long[] {-1, 100_003, 1L << 33}[key % 16];
    }

    private static byte[] encodeKey(int key) {
        RowWriter writer = new RowWriter(1);
        writer.addLong(toKeyValue(key));
        return writer.finishRow();
    }

    private byte[] createImage(int key, String note) {
        RowWriter writer = new RowWriter(table.columns().size());
        writer.addLong(toKeyValue(key));
        writer.addString(note);
        table.columns().stream().skip(2).forEach(_ -> writer.addNull());
        return writer.finishRow();
    }

    private static Table createTable(List<Column> columns) {
        return new Table(1, "public", "item", columns, List.of(0), List.of(), List.of());
    }

    private Definition createDefinition() {
        Table offices = new Table(2, "public", "branch", List.of(KEY), List.of(0), List.of(), List.of());
        return new Definition(
                table.columns().size(),
                new Schema(0, List.of(table, offices), List.of()),
                1,
                false,
                List.of(new Rule(0, new Rule.AllOffices(), null, 1)));
    }
}
