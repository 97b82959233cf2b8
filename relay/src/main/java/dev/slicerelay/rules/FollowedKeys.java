package dev.slicerelay.rules;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.SourceTable.Reference;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/** Decides which foreign keys bring their parents to offices. */
final class FollowedKeys {
    private final Identities identities;
    private final Catalog catalog;
    private final ExcludedColumns excluded;
    private final LongPredicate isApproved;

    /** {@code isApproved} tests whether offices may receive the table with an id. */
    FollowedKeys(Identities identities, ExcludedColumns excluded, LongPredicate isApproved) {
        this.identities = identities;
        this.excluded = excluded;
        this.isApproved = isApproved;
        catalog = identities.getCatalog();
    }

    /** Returns the catalog without the foreign keys that are not followed. */
    Catalog filterCatalog() {
        return catalog.filterReferences(key -> isIncluded(key) && isApproved.test(key.parentId()));
    }

    /** Returns the names of the tables that {@code tableIds} reference, and that are neither approved nor excluded. */
    List<String> listTablesAwaitingInit(List<Long> tableIds) {
        return tableIds.stream()
                .flatMap(id -> catalog.getTable(id).references().stream())
                .filter(key -> isIncluded(key) && !isApproved.test(key.parentId()))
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
                        "the foreign key " + key.name() + " from table " + child.getDisplayName()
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

    private boolean isIncluded(Reference key) {
        return !excluded.containsTable(key.parentId())
                && excluded.areIncluded(catalog.getTable(key.childId()), key.childColumnIds());
    }
}
