package dev.slicerelay.model;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Which column of a table continues each column of its earlier definition, and which values survive. Immutable. */
public final class TableDiff {
    private final Table previous;
    private final Table next;
    private final boolean hasComparableIds;
    private final boolean hasConclusiveIds;
    private final int[] previousColumns;

    TableDiff(Table previous, Table next, boolean hasSameCatalog) {
        this.previous = previous;
        this.next = next;
        boolean isSameTable = previous.id() == next.id();
        hasComparableIds = hasSameCatalog && isSameTable;
        hasConclusiveIds = isSameTable && SchemaDiff.isConclusiveId(next.id(), hasSameCatalog);
        previousColumns = SchemaDiff.matchElements(
                previous.columns(),
                next.columns(),
                List.of(
                        column -> hasConclusiveIds ? column.id() : null,
                        Column::name,
                        column -> isSameTable ? column.id() : null));
    }

    /** Compares two definitions from the same catalog. */
    public static TableDiff between(Table previous, Table next) {
        return new TableDiff(previous, next, true);
    }

    /**
     * Returns the previous column that {@code column} continues, by id or else by name, or {@link SchemaDiff#ABSENT}. An office
     * keeps that column with its local objects, also if its values do not {@linkplain #keepsValues survive}.
     */
    public int getPreviousColumn(int column) {
        return previousColumns[column];
    }

    /** Returns whether a column with another id is another column of the source, whatever its name. */
    public boolean hasConclusiveIds() {
        return hasConclusiveIds;
    }

    /** Returns whether {@code column} has kept its id, and its type has stayed or widened, so that each value keeps its image. */
    public boolean keepsValues(int column) {
        if (!hasComparableIds || previousColumns[column] == SchemaDiff.ABSENT) {
            return false;
        }
        Column from = previous.columns().get(previousColumns[column]);
        Column to = next.columns().get(column);
        return from.id() == to.id() && TypeWidening.keepsValues(from, to);
    }

    /** Returns for each column the previous index of its values, or {@link SchemaDiff#ABSENT} if it gets its initial value. */
    public int[] getSourceColumns() {
        return IntStream.range(0, previousColumns.length)
                .map(column -> keepsValues(column) ? previousColumns[column] : SchemaDiff.ABSENT)
                .toArray();
    }

    /** Returns whether each row keeps its encoded key. */
    public boolean keepsKey() {
        return next.keyColumns().stream().allMatch(this::keepsValues)
                && next.keyColumns().stream()
                        .map(this::getPreviousColumn)
                        .toList()
                        .equals(previous.keyColumns());
    }

    /** Returns whether each row keeps its image, byte for byte. */
    public boolean keepsImages() {
        return previousColumns.length == previous.columns().size()
                && IntStream.range(0, previousColumns.length)
                        .allMatch(column -> previousColumns[column] == column && keepsValues(column));
    }

    /**
     * Returns whether an office's migration gives each row the image that {@link #createConverter} does. If not, the office
     * discards the table's exceptions, and the relay must compare the table.
     */
    public boolean isPredictable() {
        return keepsKey()
                && IntStream.range(0, previousColumns.length)
                        .allMatch(column -> previousColumns[column] == SchemaDiff.ABSENT || keepsValues(column));
    }

    /** Returns a function from previous images to next ones, which is not thread-safe. */
    public UnaryOperator<byte[]> createConverter() {
        int[] sourceColumns = getSourceColumns();
        Row initialValues = PostgresText.parseInitialValues(next.columns());
        RowReader reader = new RowReader(previous.columns());
        RowWriter writer = new RowWriter(sourceColumns.length);
        return image -> {
            reader.wrap(image);
            for (int column = 0; column < sourceColumns.length; column++) {
                if (sourceColumns[column] == SchemaDiff.ABSENT) {
                    writer.addValue(initialValues, column);
                } else {
                    writer.addValue(reader, sourceColumns[column]);
                }
            }
            return writer.finishRow();
        };
    }
}
