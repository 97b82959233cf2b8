package dev.slicerelay.rules.compile;

import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.compile.Bindings.Attribute;
import dev.slicerelay.rules.compile.Bindings.BoundTable;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.RulesException;
import dev.slicerelay.rules.syntax.RulesFile.ReferenceEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Extends an entry with {@code follow: false} to the successors of the foreign keys that it has covered, for as long as the rules
 * have that entry. A successor has the same name, or the same parent and the same, more or fewer columns, whatever their names.
 */
final class UnfollowedKeys {
    private final NameResolver resolver;
    private final Identities identities;
    private final Bindings previous;

    UnfollowedKeys(NameResolver resolver, Identities identities, Bindings previous) {
        this.resolver = resolver;
        this.identities = identities;
        this.previous = previous;
    }

    /** Records {@code namedKeys}, and returns them with the successors. {@code entryId} is equal for the same entry of other rules. */
    List<Reference> bindKeys(Name tableName, String entryId, List<Reference> namedKeys) {
        SourceTable child = resolver.resolveTable(tableName);
        BoundTable current = resolver.getCurrentBinding(tableName);
        Map<String, List<Reference>> keysByEntry = current.unfollowedKeys();
        List<Reference> keys = new ArrayList<>(namedKeys);
        for (BoundTable binding : resolver.listPreviousBindings(tableName)) {
            binding.unfollowedKeys().forEach((id, formerKeys) -> {
                if (binding.id() == child.id() && (resolver.followsBindings() || id.equals(entryId))) {
                    addKeys(keysByEntry, id, formerKeys);
                }
            });
            // Bindings before version 4 have only the names. A key on columns that the rules name may be another
            // entry's.
            child.references().stream()
                    .filter(key -> binding.unfollowedKeys().isEmpty()
                            && binding.unfollowedKeyNames().contains(key.name())
                            && !binding.columns().values().containsAll(key.childColumnIds()))
                    .forEach(keys::add);
        }
        List<Reference> coveredKeys = new ArrayList<>(keys);
        for (String id : List.copyOf(keysByEntry.keySet())) {
            List<Reference> successors = child.references().stream()
                    .filter(key -> resolver.listPreviousBindings(tableName).stream()
                            .flatMap(binding -> binding.unfollowedKeys().getOrDefault(id, List.of()).stream())
                            .anyMatch(former -> isSuccessor(former, key)))
                    .toList();
            addKeys(keysByEntry, id, successors);
            coveredKeys.addAll(successors);
        }
        addKeys(keysByEntry, entryId, keys);
        coveredKeys.forEach(key -> current.unfollowedKeyNames().add(key.name()));
        return coveredKeys;
    }

    /**
     * Returns whether {@code entry} covers {@code declaredKeys}, which are on its columns. It does if they had no foreign key when
     * the rules first had both, so that no migration changes the meaning of the rules.
     */
    boolean bindDeclaredKeys(
            ReferenceEntry entry, String entryId, List<Reference> declaredKeys, boolean hasForeignKey) {
        List<BoundTable> bindings = resolver.listPreviousBindings(entry.table());
        boolean wasCovered = bindings.stream()
                .anyMatch(binding -> binding.unfollowedKeyNames().contains(resolver.formatPreviousBindingKey(entry)));
        boolean wasFollowedBesideEntry = declaredKeys.stream().anyMatch(previous.references()::contains)
                && (resolver.followsBindings()
                        || bindings.stream()
                                .anyMatch(binding -> binding.unfollowedKeys().containsKey(entryId)));
        boolean isCovered = declaredKeys.isEmpty()
                ? wasCovered && resolver.followsBindings()
                : wasCovered || !(hasForeignKey || wasFollowedBesideEntry);
        if (isCovered) {
            resolver.getCurrentBinding(entry.table()).unfollowedKeyNames().add(entry.formatBindingKey());
        }
        return isCovered;
    }

    private static void addKeys(Map<String, List<Reference>> keysByEntry, String entryId, List<Reference> keys) {
        keys.forEach(key -> keysByEntry.merge(
                entryId,
                List.of(key),
                (earlier, added) -> Stream.concat(earlier.stream(), added.stream())
                        .distinct()
                        .toList()));
    }

    private boolean isSuccessor(Reference former, Reference key) {
        List<Integer> columnIds = key.childColumnIds();
        return former.childId() == key.childId()
                && previous.references().stream()
                        .noneMatch(followed -> !followed.declared() && followed.hasSameEnds(key))
                && (hasTakenName(former, key)
                        || Stream.of(former.childColumnIds(), listCurrentColumnIds(former))
                                .filter(formerIds -> formerIds.size()
                                        == former.childColumnIds().size())
                                .anyMatch(formerIds -> former.parentId() == key.parentId()
                                        && (columnIds.containsAll(formerIds) || formerIds.containsAll(columnIds))));
    }

    /** Returns whether {@code former} has vanished, and {@code key} has its last name. PostgreSQL reuses a name that has become free. */
    private boolean hasTakenName(Reference former, Reference key) {
        return former.name().equals(key.name())
                && previous.tables().values().stream()
                        .anyMatch(table -> table.id() == key.childId() && hasLastName(table, former))
                && identities.getCatalog().getTable(key.childId()).references().stream()
                        .noneMatch(former::hasSameEnds);
    }

    /** Returns whether {@code former} was not renamed. A key that returns to an earlier name is not listed again. */
    private static boolean hasLastName(BoundTable table, Reference former) {
        return table.unfollowedKeyNames().contains(former.name())
                || table.unfollowedKeys().values().stream()
                        .flatMap(keys -> keys.reversed().stream()
                                .filter(former::hasSameEnds)
                                .limit(1))
                        .anyMatch(former::equals);
    }

    /** A column gets a new id when another takes its name. */
    private List<Integer> listCurrentColumnIds(Reference former) {
        return previous.findIdentity(former.childId()).stream()
                .flatMap(table -> former.childColumnIds().stream()
                        .flatMap(id -> table.findColumn(id).stream())
                        .map(column -> new Attribute(table.relationId(), column.attributeNumber())))
                .flatMap(attribute -> identities.findColumn(attribute).stream())
                .filter(target -> target.table().id() == former.childId())
                .map(target -> target.column().id())
                .toList();
    }

    /** Fails if {@code child}, which lacks a column of {@code entry}, has replaced a table and may have that column under a new name. */
    void requireCounterparts(ReferenceEntry entry, SourceTable child) {
        boolean hadColumns = resolver.findBinding(entry.table(), child)
                .filter(binding -> entry.columns().stream().map(Name::text).allMatch(binding.columns()::containsKey))
                .isPresent();
        boolean hasUnknownColumn = identities
                .findReplacedTable(child.id())
                .filter(replaced -> child.columns().stream()
                        .anyMatch(column -> replaced.findColumn(column.id()).isEmpty()))
                .isPresent();
        if (hadColumns && hasUnknownColumn) {
            throw new RulesException(
                    entry.line(),
                    "table " + child.getDisplayName() + " was replaced or restored, and the columns "
                            + entry.columns().stream().map(Name::text).toList()
                            + " of its key with follow: false have no certain counterpart; complete the migration, or "
                            + NameResolver.RERUN_INIT);
        }
    }
}
