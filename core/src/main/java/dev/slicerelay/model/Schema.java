package dev.slicerelay.model;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The replicated tables, without their excluded columns. A table is identified by its index in {@code tables}.
 *
 * @param catalogId identifies the source catalog, which a dump and restore replaces. Table and column ids survive that, but
 *     values must be compared.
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

    /** Returns the columns of {@code table} that are in its key, or at either end of a foreign key. */
    public Set<Integer> listComparedColumns(int table) {
        Set<Integer> compared = new HashSet<>(getTable(table).keyColumns());
        for (ForeignKey key : foreignKeys) {
            if (key.childTable() == table) {
                compared.addAll(key.childColumns());
            }
            if (key.parentTable() == table) {
                compared.addAll(key.parentColumns());
            }
        }
        return compared;
    }

    /** Returns the index of the table that a user named, or throws {@link ConfigurationException}. */
    public int resolveTable(String name) {
        List<String> names = tables.stream().map(Table::getDisplayName).toList();
        if (names.contains(name)) {
            return names.indexOf(name);
        }
        int[] matches = IntStream.range(0, names.size())
                .filter(index -> names.get(index).equalsIgnoreCase(name)
                        || ("public." + names.get(index)).equalsIgnoreCase(name))
                .toArray();
        if (matches.length != 1) {
            throw new ConfigurationException(
                    "table \"" + name + "\" is not replicated; the rules reach " + String.join(", ", names));
        }
        return matches[0];
    }
}
