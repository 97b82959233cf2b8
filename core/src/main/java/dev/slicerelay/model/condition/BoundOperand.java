package dev.slicerelay.model.condition;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The value at {@code index} of the tested row, or of {@code constant} if there is one. */
record BoundOperand(Column column, int index, @Nullable Row constant) {
    static BoundOperand forLiteral(Column type, String text) {
        RowWriter writer = new RowWriter(1);
        PostgresText.parseValue(type, text, writer);
        return new BoundOperand(type, 0, new RowReader(List.of(type)).wrap(writer.finishRow()));
    }

    Row selectRow(Row testedRow) {
        return constant == null ? testedRow : constant;
    }

    String formatValue(Row row) {
        return PostgresText.formatValue(column, row, index);
    }
}
