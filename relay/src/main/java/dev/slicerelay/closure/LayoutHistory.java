package dev.slicerelay.closure;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.model.UserType;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Scalar;
import java.util.Objects;
import java.util.Set;

/**
 * When the columns of one table last changed, and which offices can repeat those changes themselves.
 *
 * <p>The store converts its images at each change: it keeps the columns whose id stays and whose type stays or
 * widens, and gives any other its initial value.
 * The copy that follows corrects them with ordinary row versions. An office migrates in one step from the
 * schema of its position. If that gives the values of the successive conversions, the later row versions make it exact.
 * It may not in three cases, and the office must then be compared:
 *
 * <ul>
 *   <li>It missed a removal and an addition, in any order. The office may match the two columns by id or name, and keep
 *       values that the store has lost. Any other change of type is both.
 *   <li>It missed an addition, and the column's initial value has changed since.
 *   <li>It missed that a column lost an enum label, as by a rename. The office may rename the label in the rows that it holds.
 * </ul>
 */
final class LayoutHistory {
    private final Scalar creationHorizon;
    private final Scalar conversionHorizon;
    private final Scalar removalHorizon;
    private final Scalar additionHorizon;
    private final Scalar comparisonHorizon;

    LayoutHistory(PagedMemory memory) {
        creationHorizon = memory.createScalar();
        conversionHorizon = memory.createScalar();
        removalHorizon = memory.createScalar();
        additionHorizon = memory.createScalar();
        comparisonHorizon = memory.createScalar();
    }

    Slices.LayoutHorizons getHorizons() {
        return new Slices.LayoutHorizons(
                creationHorizon.get(),
                conversionHorizon.get(),
                Math.max(creationHorizon.get(), comparisonHorizon.get()));
    }

    /** Records that the batch whose first horizon is {@code horizon} adds the table to the store, or gives it another key. */
    void recordCreation(long horizon) {
        creationHorizon.set(horizon);
    }

    /** Records that the batch whose first horizon is {@code horizon} replaces {@code previous} with {@code next}. */
    void recordChange(Table previous, Table next, long horizon) {
        int[] sourceColumns = TableDiff.between(previous, next).getSourceColumns();
        int keptCount = 0;
        for (int column = 0; column < sourceColumns.length; column++) {
            if (sourceColumns[column] >= 0) {
                keptCount++;
                if (!Objects.equals(
                        previous.columns().get(sourceColumns[column]).initialValue(),
                        next.columns().get(column).initialValue())) {
                    comparisonHorizon.set(Math.max(comparisonHorizon.get(), additionHorizon.get()));
                }
                if (!getLabels(next.columns().get(column))
                        .containsAll(getLabels(previous.columns().get(sourceColumns[column])))) {
                    comparisonHorizon.set(horizon);
                    // Otherwise a connected office would get the change set.
                    conversionHorizon.set(horizon);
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

    private static Set<UserType.Label> getLabels(Column column) {
        return column.userType() == null
                ? Set.of()
                : Set.copyOf(column.userType().labels());
    }
}
