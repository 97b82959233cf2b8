package dev.slicerelay.keys;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares traced keys with a model in which each row has a serial number. The records of a batch have no order. */
class KeyLogTest {
    private static final int KEY_COUNT = 12;
    private static final Table TABLE = new Table(
            1,
            "public",
            "item",
            List.of(createColumn(1, "id"), createColumn(2, "serial"), createColumn(3, "version")),
            List.of(0),
            List.of(),
            List.of());

    @TempDir
    private Path directory;

    private final TreeMap<Long, Item> items = new TreeMap<>();

    /** By horizon, from 1 on. */
    private final List<Map<Long, Item>> states = new ArrayList<>();

    private final List<Map.Entry<Row, Row>> records = new ArrayList<>();
    private long nextSerial;

    private record Item(long serial, long version) {}

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("slicerelay.seeds", 200));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void tracesNoRowToTheKeyOfAnother(int seed) throws IOException {
        Random random = new Random(seed);
        loadItems();
        try (KeyLog log = openLog(1)) {
            for (int batch = 0; batch < 8; batch++) {
                commitBatch(
                        log,
                        random,
                        () -> random.ints(1 + random.nextInt(12), 0, 10)
                                .forEach(action -> writeRow(random, action > 0)));
            }
        }

        try (KeyLog log = openLog(states.size())) {
            for (int horizon = 1; horizon <= states.size(); horizon++) {
                Map<Long, Long> expected = new HashMap<>();
                states.get(horizon - 1)
                        .forEach((previousKey, previous) -> items.forEach((key, item) -> {
                            if (item.serial() == previous.serial()) {
                                expected.put(key, previousKey);
                            }
                        }));
                Map<Long, Long> traced = traceKeys(log, horizon);
                assertThat(expected).containsAllEntriesOf(traced);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void findsEveryRowIfEachBatchMovesARowOnce(int seed) throws IOException {
        Random random = new Random(seed);
        loadItems();
        try (KeyLog log = openLog(1)) {
            for (int batch = 0; batch < 8; batch++) {
                commitBatch(log, random, () -> permuteKeys(random));
            }

            Map<Long, Long> traced = traceKeys(log, 1);

            items.forEach((key, item) -> assertThat(traced).containsEntry(key, item.serial()));
        }
    }

    @Test
    void reopenedLogDiscardsTheBatchesAfterItsStore() throws IOException {
        loadItems();
        try (KeyLog log = openLog(1)) {
            commitBatch(log, new Random(0), () -> moveRow(0, 20));
            commitBatch(log, new Random(0), () -> moveRow(1, 21));
        }

        try (KeyLog log = openLog(2)) {
            assertThat(traceKeys(log, 1)).containsEntry(20L, 0L).doesNotContainEntry(21L, 1L);
        }
    }

    @Test
    void damagedLogAndThatOfAnotherStoreAreDiscarded() throws IOException {
        loadItems();
        try (KeyLog log = openLog(1)) {
            commitBatch(log, new Random(0), () -> moveRow(0, 20));
        }
        Path file = directory.resolve("log-1-0000000000000007.db");
        Path otherFile = Files.copy(file, directory.resolve("log-1-0000000000000008.db"));
        Files.writeString(file, "not a database".repeat(100));

        try (KeyLog log = openLog(2)) {
            assertThat(log.hasChanges(1)).isFalse();
            assertThat(otherFile).doesNotExist();
        }
    }

    private static Column createColumn(int id, String name) {
        return new Column(id, name, ValueKind.INTEGER, 0, "bigint", true);
    }

    private KeyLog openLog(long horizon) throws IOException {
        return new KeyLog(directory, 7, new Position(1, horizon, 0));
    }

    private void loadItems() {
        for (; nextSerial < KEY_COUNT / 2; nextSerial++) {
            items.put(nextSerial, new Item(nextSerial, 0));
        }
        states.add(Map.copyOf(items));
    }

    /** A delete and an insert of one key would be one row, so an inserted row has a new key. */
    private void writeRow(Random random, boolean isUpdate) {
        long key = random.nextInt(KEY_COUNT);
        Long existingKey = items.ceilingKey(random.nextLong(KEY_COUNT + 2));
        if (existingKey == null) {
            items.put(KEY_COUNT + nextSerial, new Item(nextSerial++, 0));
        } else if (!isUpdate) {
            items.remove(existingKey);
        } else if (items.containsKey(key)) {
            items.compute(key, (_, item) -> new Item(item.serial(), item.version() + 1));
        } else {
            moveRow(existingKey, key);
        }
    }

    private void moveRow(long previousKey, long key) {
        Item item = requireNonNull(items.remove(previousKey));
        items.put(key, item);
        records.add(Map.entry(createRow(previousKey, item), createRow(key, item)));
    }

    /** As one statement does under a deferrable key. */
    private void permuteKeys(Random random) {
        List<Long> keys = new ArrayList<>(LongStream.range(0, KEY_COUNT).boxed().toList());
        Collections.shuffle(keys, random);
        Map<Long, Item> previous = new TreeMap<>(items);
        items.clear();
        previous.forEach((previousKey, item) -> {
            long key = keys.removeLast();
            items.put(key, item);
            records.add(Map.entry(createRow(previousKey, item), createRow(key, item)));
        });
    }

    private void commitBatch(KeyLog log, Random random, Runnable writes) {
        writes.run();
        Collections.shuffle(records, random);
        KeyUpdates updates = new KeyUpdates();
        records.forEach(record -> updates.addRecord(TABLE, record.getKey(), record.getValue()));
        records.clear();
        KeyRecorder recorder = new KeyRecorder(
                log, KeyEvidence.forUpdates(updates), new LastState(), new Position(1, states.size(), 0));
        states.add(Map.copyOf(items));
        recorder.finishBatch(new Position(1, states.size(), 0));
    }

    /** Returns the previous key of each row that an office at {@code horizon} would take for one of its own. */
    private Map<Long, Long> traceKeys(KeyLog log, long horizon) {
        Map<Long, Long> previousKeys = new HashMap<>();
        items.keySet().forEach(key -> previousKeys.put(key, key));
        List<byte[]> keys = items.entrySet().stream()
                .map(entry -> RowWriter.encodeKey(TABLE, createRow(entry.getKey(), entry.getValue())))
                .toList();
        for (KeyOrigin origin : log.createTracer(TABLE, horizon, states.size()).traceKeys(keys)) {
            previousKeys.compute(
                    parseKey(origin.key()),
                    (_, _) -> origin.kind() == KeyOrigin.Kind.KNOWN ? parseKey(origin.previousKey()) : null);
        }
        previousKeys.values().retainAll(states.get((int) horizon - 1).keySet());
        return previousKeys;
    }

    private static long parseKey(byte[] key) {
        return RowReader.forKeys(TABLE).wrap(key).getLong(0);
    }

    private static Row createRow(long key, Item item) {
        RowWriter row = new RowWriter(TABLE.columns().size());
        LongStream.of(key, item.serial(), item.version()).forEach(row::addLong);
        return new RowReader(TABLE.columns()).wrap(row.finishRow());
    }

    private final class LastState implements StoredRows {
        @Override
        public Schema getSchema() {
            return new Schema(1, List.of(TABLE), List.of());
        }

        @Override
        public byte @Nullable [] findImage(int table, byte[] key) {
            Item item = states.getLast().get(parseKey(key));
            return item == null ? null : RowWriter.encodeRow(createRow(parseKey(key), item));
        }

        @Override
        public void scanImages(int table, Consumer<byte[]> consumer) {
            states.getLast().forEach((key, item) -> consumer.accept(RowWriter.encodeRow(createRow(key, item))));
        }
    }
}
