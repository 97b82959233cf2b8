package dev.slicerelay.simulation;

import dev.slicerelay.capture.RowSink;
import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The row changes between two states of the source, as capture passes them to a sink. */
record ModelBatch(Environment environment, SourceState from, SourceState to) {
    private static final Set<Integer> PARTITIONS = Set.of(RowSink.UNPARTITIONED, 1, 2, 3);
    private static final int MIN_COVERED_BULK_ROW_COUNT = 32;

    /** Every second table is partitioned, by a value that each write changes. */
    static int computePartition(Table table, byte[] image) {
        return table.id() % 2 == 1
                ? RowSink.UNPARTITIONED
                : 1
                        + (int) new RowReader(table.columns()).wrap(image).getLong(OfficeState.findVersionColumn(table))
                                % 3;
    }

    static Map<Integer, List<byte[]>> groupByPartition(SourceState state, int table) {
        return state.listImages(table).stream()
                .collect(Collectors.groupingBy(
                        image -> computePartition(state.definition.schema().getTable(table), image)));
    }

    /** Replaces the rows of {@code table}, an index in the later definition. */
    void emitCopy(int table, RowSink sink) {
        sink.replacePartitions(table, PARTITIONS);
        groupByPartition(to, table)
                .forEach((partition, images) -> images.forEach(image -> sink.upsertRow(table, partition, image)));
    }

    /** Passes on the changes of {@code table}, or a copy if the sink cannot convert its rows. */
    void emitChanges(int table, Set<Integer> copiedPartitions, RowSink sink) {
        Table next = to.definition.schema().getTable(table);
        Optional<Table> previous = Images.findTable(from.definition.schema(), next.id());
        if (previous.isEmpty() || !isConvertible(previous.get(), next)) {
            emitCopy(table, sink);
            return;
        }
        environment.recordCoverageIf(!next.hasSameLayout(previous.get()), CoveragePoint.COLUMN_CHANGE_WITHOUT_COPY);
        if (!copiedPartitions.isEmpty()) {
            sink.replacePartitions(table, copiedPartitions);
        }
        Map<RowKey, byte[]> oldRows = convertRows(previous.get(), table);
        boolean isBulk = environment.random.nextInt(4) == 0;
        Map<Integer, List<byte[]>> bulkImages = new LinkedHashMap<>();
        for (byte[] image : to.listImages(table)) {
            RowKey key = RowKey.fromImage(to.definition.schema(), table, image);
            int partition = computePartition(next, image);
            boolean isReinserted = environment.random.nextInt(50) == 0;
            if (isReinserted) {
                sink.deleteRow(table, partition, key.getKey());
            }
            if (!Arrays.equals(oldRows.remove(key), image) || isReinserted || copiedPartitions.contains(partition)) {
                if (isBulk) {
                    bulkImages
                            .computeIfAbsent(partition, _ -> new ArrayList<>())
                            .add(image);
                } else {
                    sink.upsertRow(table, partition, image);
                }
            }
        }
        bulkImages.forEach((partition, images) -> {
            environment.recordCoverageIf(images.size() >= MIN_COVERED_BULK_ROW_COUNT, CoveragePoint.BULK_WRITE);
            sink.upsertDistinctRows(table, partition, images);
        });
        oldRows.values().removeIf(image -> copiedPartitions.contains(computePartition(next, image)));
        oldRows.forEach((key, image) -> sink.deleteRow(table, computePartition(next, image), key.getKey()));
    }

    private static boolean isConvertible(Table previous, Table next) {
        return Images.hasSameKey(previous, next)
                && next.columns().stream()
                        .allMatch(column -> previous.columns().stream()
                                .allMatch(old ->
                                        old.id() != column.id() || old.sqlType().equals(column.sqlType())));
    }

    /** Returns the earlier rows of {@code table}, with the initial value in each added column. */
    private Map<RowKey, byte[]> convertRows(Table previous, int table) {
        List<Column> columns = to.definition.schema().getTable(table).columns();
        int[] oldColumns = columns.stream()
                .mapToInt(column -> Images.findColumn(previous, column.id()))
                .toArray();
        Map<RowKey, byte[]> rows = new LinkedHashMap<>();
        for (byte[] oldImage : from.listImages(from.definition.schema().tables().indexOf(previous))) {
            Row row = new RowReader(previous.columns()).wrap(oldImage);
            byte[] image = Images.encodeImage(
                    oldColumns.length,
                    column -> oldColumns[column] < 0
                            ? Images.parseValue(
                                    columns.get(column), columns.get(column).initialValue())
                            : Images.readValue(row, oldColumns[column]));
            rows.put(RowKey.fromImage(to.definition.schema(), table, image), image);
        }
        return rows;
    }
}
