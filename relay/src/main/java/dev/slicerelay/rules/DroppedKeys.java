package dev.slicerelay.rules;

import dev.slicerelay.rules.SourceTable.Reference;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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
        Catalog catalog = new Identities(
                        CatalogReader.readCatalog(snapshot, CatalogScope.fromBindings(bindings)), bindings)
                .getCatalog();
        List<Reference> dropped = bindings.references().stream()
                .filter(key -> !key.declared()
                        && catalog.getTable(key.childId()).references().stream().noneMatch(key::hasSameEnds))
                .toList();
        return new DroppedKeys(
                dropped.stream().map(Reference::parentId).collect(Collectors.toUnmodifiableSet()),
                dropped.stream()
                        .anyMatch(key -> catalog.getTable(key.childId()).references().stream()
                                .anyMatch(other ->
                                        Set.copyOf(other.childColumnIds()).equals(Set.copyOf(key.childColumnIds())))));
    }
}
