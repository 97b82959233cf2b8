package dev.slicerelay.model;

/**
 * A replicated column.
 *
 * @param id the source's attribute number, which a rename preserves
 * @param scale the declared scale of a {@link ValueKind#DECIMAL} column, otherwise 0
 * @param sqlType a built-in PostgreSQL type that holds every value exactly: the base type of a domain, and text for
 *     enums, composites and extension types
 */
public record Column(int id, String name, ValueKind kind, int scale, String sqlType, boolean notNull) {}
