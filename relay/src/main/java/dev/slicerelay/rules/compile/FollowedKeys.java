package dev.slicerelay.rules.compile;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Decides which foreign keys bring their parents to offices. */
final class FollowedKeys {
    private final Identities identities;
    private final DeclaredReferences declared;
    private final Catalog catalog;
    private final ExcludedColumns excluded;
    private final LongPredicate isApproved;

    /** The keys that would be followed if init had reached their parents. */
    private final List<Reference> keysAwaitingInit;

    /** {@code isApproved} tests whether offices may receive the table with an id. */
    FollowedKeys(
            Identities identities, DeclaredReferences declared, ExcludedColumns excluded, LongPredicate isApproved) {
        this.identities = identities;
        this.excluded = excluded;
        this.isApproved = isApproved;
        this.declared = declared;
        catalog = declared.extendCatalog(identities.getCatalog());
        keysAwaitingInit = catalog.tables().values().stream()
                .flatMap(table -> table.references().stream())
                .filter(key -> isApproved.test(key.childId()) && isIncluded(key) && !isApproved.test(key.parentId()))
                .toList();
    }

    /** Excludes each column that is not delivered under {@code previous} and references a table that awaits init, unless a key needs it. */
    void withholdNewReferences(Bindings previous, int line) {
        for (Reference key : keysAwaitingInit) {
            SourceTable child = catalog.getTable(key.childId());
            for (int columnId : key.childColumnIds()) {
                if (!previous.isDelivered(child.id(), columnId) && canExclude(child, columnId)) {
                    excluded.addColumn(child, columnId, line, "run \"slicerelay init\"");
                }
            }
        }
    }

    private boolean canExclude(SourceTable table, int columnId) {
        return !table.inherited()
                && !table.getColumn(columnId).isPartitionKey()
                && !excluded.chooseKey(table).contains(columnId)
                && catalog.tables().values().stream()
                        .flatMap(child -> child.references().stream())
                        .noneMatch(key -> key.parentId() == table.id()
                                && key.parentColumnIds().contains(columnId));
    }

    /** Returns the catalog with all foreign keys and declared references. */
    Catalog getCatalog() {
        return catalog;
    }

    /** Returns the catalog without the foreign keys that are not followed. */
    Catalog filterCatalog() {
        return catalog.filterReferences(key -> isIncluded(key) && isApproved.test(key.parentId()));
    }

    /** Returns the catalog with {@code keys} as its foreign keys. One that was dropped stays as long as it can be evaluated. */
    Catalog retainKeys(List<Reference> keys) {
        Map<Long, List<Reference>> keysByChild = keys.stream()
                .filter(key -> (key.declared() ? declared.listDeclaredKeys().contains(key) : hasColumns(key))
                        && isIncluded(key))
                .collect(Collectors.groupingBy(Reference::childId));
        Map<Long, SourceTable> tables = new LinkedHashMap<>(catalog.tables());
        tables.replaceAll((id, table) -> table.withReferences(keysByChild.getOrDefault(id, List.of())));
        return catalog.withTables(tables);
    }

    /** Returns whether the child has the columns of {@code key}, and the parent has a unique key on the referenced ones. */
    private boolean hasColumns(Reference key) {
        SourceTable child = catalog.tables().get(key.childId());
        SourceTable parent = catalog.tables().get(key.parentId());
        return child != null
                && parent != null
                && key.childColumnIds().stream()
                        .allMatch(id -> child.findColumn(id).isPresent())
                && parent.isUnique(key.parentColumnIds())
                && key.parentColumnIds().stream()
                        .allMatch(id -> parent.findColumn(id).isPresent());
    }

    /** Returns the names of the tables that {@code tableIds} reference, and that are neither approved nor excluded. */
    List<String> listTablesAwaitingInit(List<Long> tableIds) {
        return keysAwaitingInit.stream()
                .filter(key -> tableIds.contains(key.childId()))
                .map(key -> catalog.getTable(key.parentId()).getDisplayName())
                .distinct()
                .sorted()
                .toList();
    }

    /** Fails if one of {@code previousKeys} was lost with a replaced table or column, as in an unfinished swap. */
    void requireCounterparts(List<Reference> previousKeys) {
        for (Reference key : previousKeys) {
            SourceTable child = catalog.tables().get(key.childId());
            if (child != null
                    && identities.isReplaced(key)
                    && child.references().stream()
                            .noneMatch(other -> other.parentId() == key.parentId()
                                    && Set.copyOf(other.childColumnIds()).equals(Set.copyOf(key.childColumnIds())))) {
                throw new ConfigurationException(
                        "the " + key.formatDescription() + " from table " + child.getDisplayName()
                                + " to table "
                                + identities
                                        .getIdentity(key.parentId())
                                        .names()
                                        .getLast()
                                        .name()
                                + " has no counterpart since one of its tables or columns was replaced; add one (NOT VALID is"
                                + " sufficient), or confirm the change with \"slicerelay init\"");
            }
        }
    }

    /** Returns false if the rules file says that {@code key} brings no parent, or one of its columns awaits init. */
    boolean isIncluded(Reference key) {
        return declared.isFollowed(key)
                && !excluded.containsTable(key.parentId())
                && !excluded.isAnyWithheld(key.parentId(), key.parentColumnIds())
                && excluded.areIncluded(catalog.getTable(key.childId()), key.childColumnIds());
    }
}
