package dev.slicerelay.rules.compile;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.rules.DeliveredTable;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.CatalogReader;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The foreign keys that a {@linkplain RulesCompiler#compileRetained retained compilation} follows, and that the source has dropped.
 *
 * @param parentIds the tables that they reference
 * @param hasReplacement whether the columns of one now have a key to other parent columns, so that their values have another meaning
 */
public record DroppedKeys(Set<Long> parentIds, boolean hasReplacement) {
    /** {@code snapshot} is the one in which {@code retained} was compiled. */
    public static DroppedKeys findKeys(Connection snapshot, Compilation retained) throws SQLException {
        Bindings bindings = Bindings.parseJson(retained.bindings());
        Catalog catalog = readCatalog(snapshot, bindings);
        List<Reference> dropped = listDroppedKeys(catalog, bindings);
        return new DroppedKeys(
                dropped.stream().map(Reference::parentId).collect(Collectors.toUnmodifiableSet()),
                dropped.stream().anyMatch(key -> hasReplacement(catalog, key)));
    }

    /**
     * Returns the names, by id, of the tables that offices receive under {@code activeBindings} and not under {@code target}, and to which
     * a restore could have dropped a foreign key: its tables and columns remain, no other key has replaced it, and none remains that a restore
     * drops before it.
     */
    public static Map<Long, String> findLostTables(Connection snapshot, String activeBindings, Compilation target)
            throws SQLException {
        Map<Long, String> lostTables = Compilation.listDeliveredTables(activeBindings).stream()
                .collect(Collectors.toMap(DeliveredTable::id, DeliveredTable::name, (first, _) -> first, HashMap::new));
        Compilation.listDeliveredTables(target.bindings()).forEach(table -> lostTables.remove(table.id()));
        if (!lostTables.isEmpty()) {
            Bindings bindings = Bindings.parseJson(activeBindings);
            Catalog catalog = readCatalog(snapshot, bindings);
            lostTables
                    .keySet()
                    .retainAll(listDroppedKeys(catalog, bindings).stream()
                            .filter(key -> hasColumns(catalog, key.childId(), key.childColumnIds())
                                    && hasColumns(catalog, key.parentId(), key.parentColumnIds())
                                    && !hasReplacement(catalog, key)
                                    && !hasKeyWithLaterName(catalog, key))
                            .map(Reference::parentId)
                            .collect(Collectors.toSet()));
        }
        return lostTables;
    }

    /** Returns whether a table that had a key under {@code activeBindings} has no primary key now. */
    public static boolean lacksPrimaryKey(Connection snapshot, String activeBindings) throws SQLException {
        Bindings bindings = Bindings.parseJson(activeBindings);
        Catalog catalog = readCatalog(snapshot, bindings);
        return bindings.keys().entrySet().stream()
                .filter(key -> !key.getValue().isEmpty() && catalog.tables().containsKey(key.getKey()))
                .anyMatch(
                        key -> catalog.getTable(key.getKey()).indexes().stream().noneMatch(SourceTable.Index::primary));
    }

    private static Catalog readCatalog(Connection snapshot, Bindings bindings) throws SQLException {
        return new Identities(CatalogReader.readCatalog(snapshot, bindings.createCatalogScope()), bindings)
                .getCatalog();
    }

    private static List<Reference> listDroppedKeys(Catalog catalog, Bindings bindings) {
        return bindings.references().stream()
                .filter(key -> !key.declared()
                        && catalog.tables().containsKey(key.childId())
                        && catalog.getTable(key.childId()).references().stream().noneMatch(key::hasSameEnds))
                .toList();
    }

    private static boolean hasColumns(Catalog catalog, long tableId, List<Integer> columnIds) {
        return catalog.tables().containsKey(tableId)
                && columnIds.stream()
                        .allMatch(id -> catalog.getTable(tableId).findColumn(id).isPresent());
    }

    /** {@code pg_dump --clean} drops the foreign keys of a schema in the descending order of their names' bytes. */
    private static boolean hasKeyWithLaterName(Catalog catalog, Reference key) {
        String namespace = catalog.getTable(key.childId()).namespace();
        return catalog.tables().values().stream()
                .filter(table -> table.namespace().equals(namespace))
                .flatMap(table -> table.references().stream())
                .anyMatch(other -> Arrays.compareUnsigned(
                                other.name().getBytes(UTF_8), key.name().getBytes(UTF_8))
                        > 0);
    }

    private static boolean hasReplacement(Catalog catalog, Reference key) {
        return catalog.getTable(key.childId()).references().stream()
                .anyMatch(other -> Set.copyOf(other.childColumnIds()).equals(Set.copyOf(key.childColumnIds())));
    }
}
