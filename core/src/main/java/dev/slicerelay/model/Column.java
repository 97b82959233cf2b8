package dev.slicerelay.model;

import java.util.List;

/**
 * A replicated column.
 *
 * @param id the source's attribute number, which a rename preserves
 * @param scale the declared scale of a {@link ValueKind#DECIMAL} column, otherwise 0
 * @param sqlType a built-in PostgreSQL type that holds every value exactly: the base type of a domain, and text for
 *     enums, composites and extension types
 */
public record Column(int id, String name, ValueKind kind, int scale, String sqlType, boolean notNull) {
    /** Returns {@code columns} without the properties that do not affect images: their names and nullability. */
    public static List<Column> getLayout(List<Column> columns) {
        return columns.stream()
                .map(column -> new Column(column.id, "", column.kind, column.scale, column.sqlType, false))
                .toList();
    }
}
