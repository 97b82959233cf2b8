package dev.slicerelay.rules;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.rules.SourceColumn.Collation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One typed side of a comparison: the value at {@code index} of the tested row, or of {@code constant} if there is one.
 */
record Operand(
        Column column,
        SourceType type,
        Collation collation,
        int index,
        @Nullable Row constant) {
    /** Returns the constant with the canonical text {@code text}, which is null for NULL. */
    static Operand forConstant(String sql, SourceType type, @Nullable String text) {
        Column column = new Column(0, sql, type.getKind(), 0, type.name(), false);
        RowWriter writer = new RowWriter(1);
        if (text == null) {
            writer.addNull();
        } else {
            PostgresText.parseValue(column, text, writer);
        }
        return new Operand(column, type, Collation.NONE, 0, new RowReader(List.of(column)).wrap(writer.finishRow()));
    }

    String getDescription() {
        return column.name() + " of type " + type.name();
    }

    String formatValue(Row row) {
        return PostgresText.formatValue(column, row, index);
    }
}
