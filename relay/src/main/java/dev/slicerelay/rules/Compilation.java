package dev.slicerelay.rules;

import java.util.List;
import java.util.Set;

/**
 * The result of compiling a rules file.
 *
 * @param bindings opaque text, which is stored with the rules file and passed to later compilations
 * @param identities the source's relation and attributes for each table of the definition's schema
 * @param vacantNames the unqualified names by which another table could replace one of these bindings
 * @param tablesAwaitingInit the referenced tables that offices do not receive until init has reached them
 * @param excludedTableIds the tables that the rules file excludes
 */
public record Compilation(
        Definition definition,
        String bindings,
        List<TableIdentity> identities,
        List<String> vacantNames,
        List<String> tablesAwaitingInit,
        Set<Long> excludedTableIds) {
    /** Returns whether this compilation follows the same foreign keys as the one that gave {@code otherBindings}. */
    public boolean hasReferencesOf(String otherBindings) {
        return bindings.equals(otherBindings)
                || Bindings.parseJson(bindings)
                        .references()
                        .equals(Bindings.parseJson(otherBindings).references());
    }

    /** Returns whether the compilation that gave {@code otherBindings} follows a foreign key that this one does not. */
    public boolean lacksReferenceOf(String otherBindings) {
        List<SourceTable.Reference> keys = Bindings.parseJson(bindings).references();
        return Bindings.parseJson(otherBindings).references().stream()
                .anyMatch(other -> keys.stream().noneMatch(other::hasSameEnds));
    }

    /** Returns whether several tables are captured, and none has a relation of {@code otherBindings}. */
    public boolean replacesAllTablesOf(String otherBindings) {
        List<TableIdentity> others = Bindings.parseJson(otherBindings).identities();
        return identities.size() > 1
                && identities.stream()
                        .noneMatch(
                                table -> others.stream().anyMatch(other -> other.relationId() == table.relationId()));
    }

    /** Returns the object id of each table of the definition's schema. */
    public long[] getRelationIds() {
        return identities.stream().mapToLong(TableIdentity::relationId).toArray();
    }
}
