package dev.slicerelay.rules.predicate;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.condition.Condition;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceColumn.Collation;
import dev.slicerelay.rules.catalog.SourceType;
import org.jspecify.annotations.Nullable;

/**
 * One typed side of a comparison.
 *
 * @param name the column's name, or the constant's SQL
 * @param value null for the constant NULL
 */
record Operand(String name, Column column, SourceType type, Collation collation, Condition.@Nullable Operand value) {
    static Operand forColumn(SourceColumn column) {
        return new Operand(
                column.name(),
                column.replicated(),
                column.type(),
                column.collation(),
                new Condition.ColumnValue(column.id()));
    }

    /** Returns the constant with the canonical text {@code text}, which is null for NULL. */
    static Operand forConstant(String sql, SourceType type, @Nullable String text) {
        Column column = Column.forType(type.getKind(), type.name());
        return new Operand(
                sql, column, type, Collation.NONE, text == null ? null : new Condition.Literal(column, text));
    }

    boolean isColumn() {
        return value instanceof Condition.ColumnValue;
    }

    String getDescription() {
        return name + " of type " + type.name();
    }
}
