package dev.slicerelay.rules.catalog;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The source's relations that a {@link CatalogScope} reaches, in one snapshot.
 *
 * @param id identifies the cluster and the database, within which object ids are stable
 * @param tables by id, in name order. Ids are object ids and attribute numbers until {@code Identities} replaces them.
 * @param allNames reads those of all relations of the source, while the snapshot is open
 */
public record Catalog(long id, Map<Long, SourceTable> tables, Supplier<List<TableIdentity.QualifiedName>> allNames) {
    public Catalog withTables(Map<Long, SourceTable> newTables) {
        return new Catalog(id, newTables, allNames);
    }

    public SourceTable getTable(long tableId) {
        return requireNonNull(tables.get(tableId));
    }

    public SourceColumn getParentColumn(SourceTable.Reference key, int index) {
        return getTable(key.parentId()).getColumn(key.parentColumnIds().get(index));
    }

    public Catalog filterReferences(Predicate<SourceTable.Reference> isKept) {
        Map<Long, SourceTable> filtered = new LinkedHashMap<>(tables);
        filtered.replaceAll((_, table) -> table.filterReferences(isKept));
        return withTables(filtered);
    }

    /** Returns the relation that has the name of {@code table}. */
    public Optional<SourceTable> findTable(Table table) {
        return tables.values().stream()
                .filter(source ->
                        source.name().equals(table.name()) && source.namespace().equals(table.namespace()))
                .findFirst();
    }
}
