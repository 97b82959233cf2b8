package dev.slicerelay.model;

import java.util.List;

/**
 * The replicated tables, without their excluded columns. A table is identified by its index in {@code tables}.
 *
 * @param catalogId identifies the source catalog. Table and column ids are comparable only between schemas with equal
 *     values; after a dump and restore, only names are.
 * @param tables parents before children; the tables of a cycle are adjacent
 */
public record Schema(long catalogId, List<Table> tables, List<ForeignKey> foreignKeys) {
    public Schema {
        tables = List.copyOf(tables);
        foreignKeys = List.copyOf(foreignKeys);
    }

    public Table getTable(int table) {
        return tables.get(table);
    }
}
