package dev.slicerelay.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The part of a {@link Schema} that identifies its tables in another schema. */
public record TableIds(long catalogId, List<Entry> tables) {
    /** A table's id and display name. */
    public record Entry(long id, String name) {}

    public static TableIds fromSchema(Schema schema) {
        return new TableIds(
                schema.catalogId(),
                schema.tables().stream()
                        .map(table -> new Entry(table.id(), table.getDisplayName()))
                        .toList());
    }

    /** Maps the name of each table to its name in {@code next}, or to nothing if it was removed. */
    public Map<String, Optional<String>> mapNamesTo(TableIds next) {
        int[] previousIndexes = findPreviousIndexes(next);
        Map<String, Optional<String>> names = new HashMap<>();
        tables.forEach(table -> names.put(table.name(), Optional.empty()));
        for (int index = 0; index < previousIndexes.length; index++) {
            if (previousIndexes[index] != SchemaDiff.ABSENT) {
                names.put(
                        tables.get(previousIndexes[index]).name(),
                        Optional.of(next.tables.get(index).name()));
            }
        }
        return names;
    }

    /** Returns the index in {@code tables} of each table of {@code next}, or {@link SchemaDiff#ABSENT}. */
    int[] findPreviousIndexes(TableIds next) {
        return SchemaDiff.matchElements(
                tables,
                next.tables,
                List.of(
                        table -> SchemaDiff.isConclusiveId(table.id(), catalogId == next.catalogId) ? table.id() : null,
                        Entry::name,
                        Entry::id));
    }
}
