package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.protocol.RowBlock;
import java.util.List;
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
}
