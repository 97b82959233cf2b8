package dev.slicerelay.capture.feed;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The net change of one key, some of whose records omit unchanged values.
 *
 * <p>Such images do not cancel with whole ones, but each column cancels by itself: an omitted value is NULL in the old and the new image, so it
 * adds nothing to the count of any value. A column's final value is the one with a positive count. Without one, the column is unchanged.
 */
final class ColumnReducer {
    private final Table table;
    private final List<CountedRow> rows = new ArrayList<>(2);

    private record CountedRow(Row row, long count) {}

    /** {@code keptColumns} have their values from before the batch, and any in {@code image}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Patch(byte[] image, BitSet keptColumns) {}

    ColumnReducer(Table table) {
        this.table = table;
    }

    /** {@code count} is the number of records with this new image, less those with this old image. */
    void addImage(byte[] image, long count) {
        rows.add(new CountedRow(new RowReader(table.columns()).wrap(image), count));
    }

    boolean isDeleted() {
        return rows.stream().mapToLong(CountedRow::count).sum() < 0;
    }

    /** Returns the row after the batch, unless no column has changed. It must not be {@link #isDeleted}. */
    Optional<Patch> computePatch() {
        int columnCount = table.columns().size();
        RowWriter writer = new RowWriter(columnCount);
        BitSet keptColumns = new BitSet();
        for (int column = 0; column < columnCount; column++) {
            Row row = findFinalValue(column);
            keptColumns.set(column, row == null);
            writer.addValue(row == null ? rows.getLast().row : row, column);
        }
        return keptColumns.cardinality() == columnCount
                ? Optional.empty()
                : Optional.of(new Patch(writer.finishRow(), keptColumns));
    }

    /** Returns a row that has the final value of {@code column}, or null if that is unchanged. */
    private @Nullable Row findFinalValue(int column) {
        List<ByteBuffer> values = rows.stream()
                .map(counted -> ByteBuffer.wrap(RowWriter.encodeColumns(counted.row, List.of(column))))
                .toList();
        Object2LongMap<ByteBuffer> counts = new Object2LongOpenHashMap<>(rows.size());
        for (int index = 0; index < rows.size(); index++) {
            counts.mergeLong(values.get(index), rows.get(index).count, Long::sum);
        }
        for (int index = 0; index < rows.size(); index++) {
            if (counts.getLong(values.get(index)) > 0) {
                return rows.get(index).row;
            }
        }
        return null;
    }
}
