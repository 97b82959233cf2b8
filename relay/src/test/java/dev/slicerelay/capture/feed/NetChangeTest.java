package dev.slicerelay.capture.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.RowSink;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.feed.RecordDecoder.ChangeRecord;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetChangeTest {
    private static final int KEY_COUNT = 3000;
    private static final Schema SCHEMA = new Schema(
            0,
            List.of(new Table(
                    1,
                    "public",
                    "item",
                    List.of(
                            new Column(1, "id", ValueKind.INTEGER, 0, "integer", true),
                            new Column(2, "version", ValueKind.INTEGER, 0, "integer", true)),
                    List.of(0),
                    List.of(),
                    List.of())),
            List.of());

    /** The limits give no spill, one level of partitions and two levels. Version 0 means that the row does not exist. */
    @ParameterizedTest
    @ValueSource(longs = {1 << 30, 50_000, 2_500})
    void shuffledRecordsGiveFinalVersionsAndReusedKeys(long memoryLimit, @TempDir Path directory) throws IOException {
        Random random = new Random(memoryLimit);
        List<ChangeRecord> records = new ArrayList<>();
        Map<Long, List<String>> expectedCalls = new HashMap<>();
        for (long key = 0; key < KEY_COUNT; key++) {
            int[] versions = random.ints(random.nextInt(1, 8), 0, 4).toArray();
            boolean wasFreed = false;
            for (int index = 1; index < versions.length; index++) {
                if (versions[index] != versions[index - 1]) {
                    wasFreed |= versions[index] == 0;
                    records.add(new ChangeRecord(
                            0,
                            encodeImage(key, versions[index - 1]),
                            encodeImage(key, versions[index]),
                            versions[index] == 0));
                }
            }
            int lastVersion = versions[versions.length - 1];
            if (lastVersion != versions[0]) {
                expectedCalls.put(
                        key,
                        Stream.of(wasFreed ? "delete" : "", lastVersion == 0 ? "" : "upsert " + lastVersion)
                                .filter(call -> !call.isEmpty())
                                .toList());
            }
        }
        Collections.shuffle(records, random);
        CallList sink = new CallList(SCHEMA);
        try (NetChange change = new NetChange(SCHEMA.tables(), directory, memoryLimit)) {
            for (int start = 0; start < records.size(); start += 100) {
                change.addRecords(random.nextInt(5), records.subList(start, Math.min(records.size(), start + 100)));
            }
            change.emitChanges(sink, List.of(new LeafRelation(0, 1, 1)), _ -> 1);
        }
        assertThat(sink.callsByKey).isEqualTo(expectedCalls);
        assertThat(directory).isEmptyDirectory();
    }

    /** The partial record of each key omits its version, which whole records change for two keys in three. */
    @ParameterizedTest
    @ValueSource(longs = {1 << 30, 50_000, 2_500})
    void omittedValuesComeFromOtherRecordsOfTheKey(long memoryLimit, @TempDir Path directory) throws IOException {
        Table table = SCHEMA.getTable(0);
        List<Column> columns = new ArrayList<>(table.columns());
        columns.add(new Column(3, "counter", ValueKind.INTEGER, 0, "integer", true));
        Schema schema = new Schema(
                0, List.of(new Table(1, "public", "item", columns, List.of(0), List.of(), List.of())), List.of());
        Function<String, byte[]> parser = line ->
                CopyText.forRows(schema, 0).parseLine(line.replace(' ', '\t').getBytes(UTF_8));
        List<ChangeRecord> records = new ArrayList<>();
        Map<Long, List<String>> expectedCalls = new HashMap<>();
        for (long key = 0; key < KEY_COUNT; key++) {
            records.add(new ChangeRecord(0, parser.apply(key + " \\N 1"), parser.apply(key + " \\N 2"), false, true));
            if (key % 3 > 0) {
                records.add(new ChangeRecord(
                        0, key % 3 == 1 ? null : parser.apply(key + " 6 1"), parser.apply(key + " 7 1"), false));
            }
            expectedCalls.put(key, List.of(key % 3 == 0 ? "patch kept" : "patch 7"));
        }
        Collections.shuffle(records, new Random(memoryLimit));
        CallList sink = new CallList(schema);
        try (NetChange change = new NetChange(schema.tables(), directory, memoryLimit)) {
            change.addRecords(0, records);
            change.emitChanges(sink, List.of(new LeafRelation(0, 1, 1)), _ -> 1);
        }
        assertThat(sink.callsByKey).isEqualTo(expectedCalls);
    }

    private static byte @Nullable [] encodeImage(long key, int version) {
        return version == 0 ? null : CopyText.forRows(SCHEMA, 0).parseLine((key + "\t" + version).getBytes(UTF_8));
    }

    private static final class CallList implements RowSink {
        final Map<Long, List<String>> callsByKey = new HashMap<>();
        private final Schema schema;

        CallList(Schema schema) {
            this.schema = schema;
        }

        @Override
        public void upsertRow(int table, int partition, byte[] image) {
            Row row = new RowReader(schema.getTable(table).columns()).wrap(image);
            addCall(row, "upsert " + row.getLong(1));
        }

        @Override
        public void patchRow(int table, int partition, byte[] image, BitSet keptColumns) {
            Row row = new RowReader(schema.getTable(table).columns()).wrap(image);
            addCall(row, "patch " + (keptColumns.get(1) ? "kept" : row.getLong(1)));
        }

        @Override
        public void deleteRow(int table, int partition, byte[] key) {
            addCall(RowReader.forKeys(schema.getTable(table)).wrap(key), "delete");
        }

        @Override
        public void replacePartitions(int table, Set<Integer> partitions) {
            throw new AssertionError("a net change replaces no partition");
        }

        private void addCall(Row row, String call) {
            callsByKey.computeIfAbsent(row.getLong(0), _ -> new ArrayList<>()).add(call);
        }
    }
}
