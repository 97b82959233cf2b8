package dev.slicerelay.rules;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The source's relations in one snapshot.
 *
 * @param id identifies the cluster and the database, within which object ids are stable
 * @param tables by id, in name order. Ids are object ids and attribute numbers until {@link Identities} replaces them.
 */
record Catalog(long id, Map<Long, SourceTable> tables) {
    SourceTable getTable(long tableId) {
        return requireNonNull(tables.get(tableId));
    }

    SourceColumn getParentColumn(SourceTable.Reference key, int index) {
        return getTable(key.parentId()).getColumn(key.parentColumnIds().get(index));
    }

    Catalog filterReferences(Predicate<SourceTable.Reference> isKept) {
        Map<Long, SourceTable> filtered = new LinkedHashMap<>(tables);
        filtered.replaceAll((_, table) -> table.filterReferences(isKept));
        return new Catalog(id, filtered);
    }

    /** Returns the relation that has the name of {@code table}. */
    Optional<SourceTable> findTable(Table table) {
        return tables.values().stream()
                .filter(source ->
                        source.name().equals(table.name()) && source.namespace().equals(table.namespace()))
                .findFirst();
    }
}
