package dev.slicerelay.closure;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.PagedMemory;
import dev.slicerelay.store.Scalar;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * When the columns of one table last changed, and which offices can repeat those changes themselves.
 *
 * <p>The store converts its images at each change: it keeps the columns whose id stays and whose type stays or
 * widens, and gives any other its initial value.
 * The copy that follows corrects them with ordinary row versions. An office migrates in one step from the
 * schema of its position. If that gives the values of the successive conversions, the later row versions make it exact.
 * It may not in two cases, and the office must then be compared:
 *
 * <ul>
 *   <li>It missed a removal and an addition, in any order. The office may match the two columns by id or name, and keep
 *       values that the store has lost. Any other change of type is both.
 *   <li>It missed an addition, and the column's initial value has changed since.
 * </ul>
 */
final class LayoutHistory {
    private final Scalar conversionHorizon;
    private final Scalar removalHorizon;
    private final Scalar additionHorizon;
    private final Scalar comparisonHorizon;

    LayoutHistory(PagedMemory memory) {
        conversionHorizon = memory.createScalar();
        removalHorizon = memory.createScalar();
        additionHorizon = memory.createScalar();
        comparisonHorizon = memory.createScalar();
    }

    Slices.LayoutHorizons getHorizons() {
        return new Slices.LayoutHorizons(conversionHorizon.get(), comparisonHorizon.get());
    }

    /** Records that the batch whose first horizon is {@code horizon} replaces {@code previous} with {@code next}. */
    void recordChange(Table previous, Table next, long horizon) {
        int[] sourceColumns = findSourceColumns(previous, next);
        int keptCount = 0;
        for (int column = 0; column < sourceColumns.length; column++) {
            if (sourceColumns[column] >= 0) {
                keptCount++;
                if (!Objects.equals(
                        previous.columns().get(sourceColumns[column]).initialValue(),
                        next.columns().get(column).initialValue())) {
                    comparisonHorizon.set(additionHorizon.get());
                }
            }
        }
        if (keptCount < previous.columns().size()) {
            removalHorizon.set(horizon);
        }
        if (keptCount < sourceColumns.length) {
            additionHorizon.set(horizon);
        }
        comparisonHorizon.set(Math.max(comparisonHorizon.get(), Math.min(removalHorizon.get(), additionHorizon.get())));
        if (!next.hasSameLayout(previous)) {
            conversionHorizon.set(horizon);
        }
    }

    /** Returns a function from images of {@code previous} to images of {@code next}, which is not thread-safe. */
    static UnaryOperator<byte[]> createConverter(Table previous, Table next) {
        int[] sourceColumns = findSourceColumns(previous, next);
        Row initialValues = PostgresText.parseInitialValues(next.columns());
        RowReader reader = new RowReader(previous.columns());
        RowWriter writer = new RowWriter(sourceColumns.length);
        return image -> {
            reader.wrap(image);
            for (int column = 0; column < sourceColumns.length; column++) {
                if (sourceColumns[column] < 0) {
                    writer.addValue(initialValues, column);
                } else {
                    writer.addValue(reader, sourceColumns[column]);
                }
            }
            return writer.finishRow();
        };
    }

    /** Returns for each column of {@code next} its index in {@code previous}, or -1 if its values are not kept. */
    private static int[] findSourceColumns(Table previous, Table next) {
        List<Integer> ids = previous.columns().stream().map(Column::id).toList();
        return next.columns().stream()
                .mapToInt(column -> {
                    int index = ids.indexOf(column.id());
                    return index >= 0
                                    && TypeWidening.keepsValues(
                                            previous.columns().get(index), column)
                            ? index
                            : -1;
                })
                .toArray();
    }
}
