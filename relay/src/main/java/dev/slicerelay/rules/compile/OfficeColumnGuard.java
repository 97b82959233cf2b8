package dev.slicerelay.rules.compile;

import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.compile.Identities.TableColumn;
import dev.slicerelay.rules.syntax.RulesException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an office_column whose foreign key has moved from the offices table to an unrelated one, because its values are no longer ids.
 *
 * @param previous null at init
 */
record OfficeColumnGuard(
        Identities identities,
        TableColumn officeId,
        @Nullable Bindings previous,
        Bindings current) {
    void bindParentTables(SourceTable child, SourceColumn column, int line) {
        String prefix = child.id() + "/" + column.id() + "/";
        long officesId = officeId.table().id();
        Map<String, SortedSet<Integer>> parents = current.officeColumnParents();
        if (previous != null) {
            previous.officeColumnParents().entrySet().stream()
                    .filter(entry -> entry.getKey().startsWith(prefix))
                    .forEach(entry -> parents.put(entry.getKey(), entry.getValue()));
        }
        boolean hasLostKey = previous != null
                && parents.containsKey(prefix + officesId)
                && identities.findReplacedTable(officesId).isEmpty()
                && !reachesOffices(child, column.id(), new HashSet<>());
        for (Reference key : child.references()) {
            if (hasLostKey
                    && key.childColumnIds().equals(List.of(column.id()))
                    && !parents.containsKey(prefix + key.parentId())) {
                throw new RulesException(
                        line,
                        "the office_column of table " + child.getDisplayName() + " now references table "
                                + identities
                                        .getCatalog()
                                        .getTable(key.parentId())
                                        .getDisplayName() + " instead of "
                                + officeId.table().getDisplayName() + "; complete the migration, or "
                                + NameResolver.RERUN_INIT);
            }
            if (key.childColumnIds().contains(column.id())) {
                parents.put(prefix + key.parentId(), new TreeSet<>(key.parentColumnIds()));
            }
        }
    }

    /** Returns whether a chain of foreign keys leads from a column to the offices table. */
    private boolean reachesOffices(SourceTable table, int columnId, Set<Reference> visitedKeys) {
        return table.id() == officeId.table().id()
                || table.references().stream()
                        .anyMatch(key -> key.childColumnIds().contains(columnId)
                                && visitedKeys.add(key)
                                && reachesOffices(
                                        identities.getCatalog().getTable(key.parentId()),
                                        key.parentColumnIds()
                                                .get(key.childColumnIds().indexOf(columnId)),
                                        visitedKeys));
    }
}
