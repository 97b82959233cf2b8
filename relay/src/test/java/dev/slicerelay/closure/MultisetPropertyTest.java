package dev.slicerelay.closure;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table with a {@link SyntheticKey}, in which each distinct row belongs to one of two partitions. */
class MultisetPropertyTest {
    private static final int DISTINCT_ROW_COUNT = 6;
    private static final Column OFFICE_ID = new Column(1, "office_id", ValueKind.INTEGER, 0, "integer", false);
    private static final Schema SCHEMA = new Schema(
            1,
            List.of(
                    new Table(1, "public", "office", List.of(OFFICE_ID), List.of(0), List.of(), List.of()),
                    new Table(
                            2,
                            "public",
                            "stock",
                            List.of(OFFICE_ID, SyntheticKey.COLUMN),
                            List.of(1),
                            List.of(),
                            List.of())),
            List.of(new ForeignKey("owner", 1, List.of(0), 0, List.of(0))));

    private final int[] counts = new int[DISTINCT_ROW_COUNT];

    @Test
    void copiesAreNumberedFromOneWhateverTheirHistory(@TempDir Path directory) {
        Random random = new Random(1);
        Arrays.setAll(counts, _ -> random.nextInt(20));
        try (SliceStore sliceStore = SliceStore.create(
                directory,
                new Definition(1, SCHEMA, 0, true, List.of(new Rule(1, new Rule.OfficeColumn(0), null, 1))))) {
            for (int value = 0; value < DISTINCT_ROW_COUNT; value++) {
                sliceStore.loadRows(0, List.of(createImage(0, value)));
                sliceStore.loadRows(1, value % 2, Collections.nCopies(counts[value], createImage(1, value)));
            }
            SliceStorePropertyTest.commitNext(sliceStore);
            SliceStoreChecker checker = new SliceStoreChecker(sliceStore, listExpectedRows());
            for (int batch = 0; batch < 300; batch++) {
                for (int value :
                        random.ints(random.nextInt(6), 0, DISTINCT_ROW_COUNT).toArray()) {
                    changeCount(sliceStore, value, Math.max(0, random.nextInt(-5, 20)), random.nextInt(5) == 0);
                }
                checker.checkCommit(SliceStorePropertyTest.commitNext(sliceStore), listExpectedRows());
                checker.releaseHorizons(batch);
            }
        }
    }

    private void changeCount(SliceStore sliceStore, int value, int newCount, boolean replacesPartition) {
        int partition = value % 2;
        if (replacesPartition) {
            sliceStore.replacePartitions(1, Set.of(partition));
            Arrays.setAll(counts, other -> other % 2 == partition ? 0 : counts[other]);
        }
        byte[] image = createImage(1, value);
        for (; counts[value] < newCount; counts[value]++) {
            sliceStore.upsertRow(1, partition, image);
        }
        for (; counts[value] > newCount; counts[value]--) {
            sliceStore.deleteRow(1, partition, RowWriter.extractKey(SCHEMA.getTable(1), image));
        }
    }

    private Map<RowKey, byte[]> listExpectedRows() {
        Map<RowKey, byte[]> rows = new LinkedHashMap<>();
        RowReader reader = new RowReader(SCHEMA.getTable(1).columns());
        for (int value = 0; value < DISTINCT_ROW_COUNT; value++) {
            rows.put(RowKey.fromImage(SCHEMA, 0, createImage(0, value)), createImage(0, value));
            for (int number = 1; number <= counts[value]; number++) {
                byte[] image = SyntheticKey.numberImage(reader.wrap(createImage(1, value)), number);
                rows.put(RowKey.fromImage(SCHEMA, 1, image), image);
            }
        }
        return rows;
    }

    private static byte[] createImage(int table, int value) {
        return CopyText.forSourceRows(SCHEMA, table).parseValues(_ -> Integer.toString(value));
    }
}
