package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.protocol.RowBlock;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Rows with the same columns. {@code cursor} may return the same {@link Row}, repositioned, on each call. */
public record RowBatch(int size, IntFunction<Row> cursor) {
    public static RowBatch fromBlock(RowBlock block) {
        return new RowBatch(block.getRowCount(), block::moveTo);
    }

    public static <T> RowBatch fromImages(List<Column> columns, List<T> elements, Function<T, byte[]> imageOf) {
        RowReader reader = new RowReader(columns);
        return new RowBatch(elements.size(), index -> reader.wrap(imageOf.apply(elements.get(index))));
    }

    public Row getRow(int index) {
        return cursor.apply(index);
    }

    /** Returns the difference between the extremes of {@code column}, which has long values. */
    public double measureRange(int column) {
        LongSummaryStatistics values = summarizeValues(column);
        return values.getCount() == 0 ? 0 : (double) values.getMax() - values.getMin();
    }

    private LongSummaryStatistics summarizeValues(int column) {
        LongSummaryStatistics values = new LongSummaryStatistics();
        for (int index = 0; index < size; index++) {
            Row row = getRow(index);
            if (!row.isNull(column)) {
                values.accept(row.getLong(column));
            }
        }
        return values;
    }

    /** Returns the rows in the order of {@code column}, which has long values, to 31 bits of its range. NULL is first. */
    public RowBatch sortApproximately(int column) {
        LongSummaryStatistics values = summarizeValues(column);
        int shift = Math.max(0, Integer.SIZE + 1 - Long.numberOfLeadingZeros(values.getMax() - values.getMin()));
        long[] entries = new long[size];
        for (int index = 0; index < size; index++) {
            Row row = getRow(index);
            long rank = row.isNull(column) ? 0 : (row.getLong(column) - values.getMin()) >>> shift;
            entries[index] = (rank << Integer.SIZE) | index;
        }
        Arrays.sort(entries);
        return new RowBatch(size, index -> getRow((int) entries[index]));
    }
}
