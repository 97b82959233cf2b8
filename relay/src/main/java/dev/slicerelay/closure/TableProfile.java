package dev.slicerelay.closure;

import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.catalog.TableSize;
import dev.slicerelay.store.blocks.BlockFormat;
import dev.slicerelay.store.blocks.PackedBlock;
import dev.slicerelay.store.blocks.PackedBlockWriter;
import dev.slicerelay.store.memory.PackedArray;
import java.util.List;

/** How well one table compresses in a store: measured on runs of adjacent rows, or else that of typical data. */
final class TableProfile {
    /** A record's frame and header in the image log. */
    static final int RECORD_OVERHEAD_BYTES = 16;

    private static final int BLOCK_FRAME_BYTES = 8;

    /** The size of a packed row, relative to its values at the source. */
    private static final double TYPICAL_RATIO = 0.4;

    private final Table table;
    private final TableSize size;
    private final List<List<byte[]>> runs;

    /** Each of {@code runs} has {@link PackedArray#PAGE_LENGTH} images. */
    TableProfile(Table table, TableSize size, List<List<byte[]>> runs) {
        this.table = table;
        this.size = size;
        this.runs = runs;
    }

    double getRowCount() {
        return (double) size.rowCount();
    }

    /** Returns the size of all rows in the image log, without garbage. */
    double estimateImageBytes() {
        double recordBytes = size.valueBytes() + RECORD_OVERHEAD_BYTES * getRowCount();
        if (runs.isEmpty()) {
            long uuidCount = table.columns().stream()
                    .filter(column -> column.sqlType().equals("uuid"))
                    .count();
            return size.valueBytes() > PackedBlock.MAX_IMAGE_BYTES * getRowCount()
                    ? recordBytes
                    : TYPICAL_RATIO * size.valueBytes()
                            + (1 - TYPICAL_RATIO) * 2 * Long.BYTES * uuidCount * getRowCount();
        }

        List<byte[]> images = runs.stream().flatMap(List::stream).toList();
        PackedBlockWriter writer = new PackedBlockWriter(BlockFormat.trainFormat(0, 0, 0, table.columns(), images));
        long byteCount = 0;
        for (int row = 0; row < images.size(); row++) {
            if (!writer.addRow(row % PackedBlock.MAX_ROW_COUNT, images.get(row), 0, 0)) {
                byteCount += RECORD_OVERHEAD_BYTES + images.get(row).length;
            }
            if ((row + 1) % PackedBlock.MAX_ROW_COUNT == 0 && writer.getPresentRows() != 0) {
                byteCount += BLOCK_FRAME_BYTES + writer.finishBlock(0).length;
            }
        }
        return getRowCount() * byteCount / images.size();
    }

    /**
     * Returns the memory for each row of a {@link PackedArray} with the id that {@code columns} select among {@code idCount}. It assumes
     * that those ids have the order of integer keys, and no order otherwise.
     */
    double estimateIdBytes(List<Integer> columns, double idCount) {
        double unorderedBytes = computeUnorderedBytes(idCount);
        RowReader reader = new RowReader(table.columns());
        int column = columns.getLast();
        return runs.stream()
                .mapToDouble(run -> (double) PackedArray.computePageBytes(run.stream()
                                .map(reader::wrap)
                                .mapToInt(row ->
                                        (int) (row.isLong(column) ? row.getLong(column) : row.addToHash(0, column)))
                                .toArray())
                        / PackedArray.PAGE_LENGTH)
                .map(byteCount -> Math.min(byteCount, unorderedBytes))
                .average()
                .orElse(unorderedBytes / 2);
    }

    /** Returns the memory of a packed element that is any of {@code valueCount} consecutive values. */
    static double computeUnorderedBytes(double valueCount) {
        return Math.min(Integer.BYTES, (Long.SIZE - Long.numberOfLeadingZeros((long) valueCount)) / 8.0 + 1 / 16.0);
    }

    /** Returns whether {@code KeyIndex} needs no hash for most keys. */
    boolean hasIntegerKey() {
        return table.keyColumns().size() == 1
                && table.getColumns(table.keyColumns()).getFirst().kind() == ValueKind.INTEGER;
    }
}
