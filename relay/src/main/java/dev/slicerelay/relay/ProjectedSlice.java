package dev.slicerelay.relay;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.protocol.RowSource;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The source's slice in the schema that an office has stored. A table that the source lacks is empty, and a value is NULL if the
 * source lacks its column or the office's type cannot hold it. So every value that only the office has causes a difference.
 */
final class ProjectedSlice implements RowSource {
    private final Schema officeSchema;
    private final Schema sourceSchema;
    private final RowSource slice;
    private final SchemaDiff diff;

    ProjectedSlice(Schema officeSchema, Schema sourceSchema, RowSource slice) {
        this.officeSchema = officeSchema;
        this.sourceSchema = sourceSchema;
        this.slice = slice;
        diff = SchemaDiff.between(officeSchema, sourceSchema);
    }

    boolean hasTable(int table) {
        return diff.getNextIndex(table) != SchemaDiff.ABSENT;
    }

    /** Returns the columns that the source lacks in the office's {@code table}, which the source must have. */
    List<Column> listAbsentColumns(int table) {
        int[] sourceIndexes = mapColumns(table);
        List<Column> columns = officeSchema.getTable(table).getSourceColumns();
        return IntStream.range(0, columns.size())
                .filter(column -> sourceIndexes[column] == SchemaDiff.ABSENT)
                .mapToObj(columns::get)
                .toList();
    }

    @Override
    public void scanTable(int table, Consumer<Row> consumer) {
        if (!hasTable(table)) {
            return;
        }
        List<Column> columns = officeSchema.getTable(table).columns();
        List<Column> sourceColumns =
                sourceSchema.getTable(diff.getNextIndex(table)).columns();
        if (columns.equals(sourceColumns)) {
            slice.scanTable(diff.getNextIndex(table), consumer);
            return;
        }
        int[] sourceIndexes = mapColumns(table);
        RowWriter writer = new RowWriter(columns.size());
        RowReader projected = new RowReader(columns);
        slice.scanTable(diff.getNextIndex(table), row -> {
            for (int column = 0; column < sourceIndexes.length; column++) {
                int index = sourceIndexes[column];
                if (index == SchemaDiff.ABSENT || row.isNull(index)) {
                    writer.addNull();
                } else {
                    convertValue(row, index, sourceColumns.get(index), columns.get(column), writer);
                }
            }
            consumer.accept(projected.wrap(writer.finishRow()));
        });
    }

    /** Returns the source's index of each column of the office's {@code table}, or {@link SchemaDiff#ABSENT}. */
    private int[] mapColumns(int table) {
        int sourceTable = diff.getNextIndex(table);
        TableDiff tableDiff = diff.getTable(sourceTable);
        int[] sourceIndexes = new int[officeSchema.getTable(table).columns().size()];
        Arrays.fill(sourceIndexes, SchemaDiff.ABSENT);
        for (int index = 0; index < sourceSchema.getTable(sourceTable).columns().size(); index++) {
            if (tableDiff.getPreviousColumn(index) != SchemaDiff.ABSENT) {
                sourceIndexes[tableDiff.getPreviousColumn(index)] = index;
            }
        }
        return sourceIndexes;
    }

    private static void convertValue(Row row, int index, Column from, Column to, RowWriter writer) {
        if (from.kind() == to.kind() && from.scale() == to.scale()) {
            writer.addValue(row, index);
            return;
        }
        try {
            PostgresText.parseValue(to, PostgresText.formatValue(from, row, index), writer);
        } catch (MalformedDataException _) {
            writer.addNull();
        }
    }
}
