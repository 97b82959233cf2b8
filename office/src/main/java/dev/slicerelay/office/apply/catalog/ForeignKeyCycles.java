package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the foreign key cycles of a schema, and those that an office database cannot defer. */
final class ForeignKeyCycles {
    private ForeignKeyCycles() {}

    /** The tables of a cycle are adjacent, so a cycle is a union of overlapping ranges from a child to a later parent. */
    static int[] findCycleStarts(Schema schema) {
        int[] lastParents = new int[schema.tables().size()];
        Arrays.fill(lastParents, -1);
        for (ForeignKey key : schema.foreignKeys()) {
            lastParents[key.childTable()] = Math.max(lastParents[key.childTable()], key.parentTable());
        }
        int[] starts = new int[lastParents.length];
        int end = -1;
        for (int table = 0; table < starts.length; table++) {
            starts[table] = table <= end ? starts[table - 1] : lastParents[table] >= table ? table : -1;
            end = Math.max(end, lastParents[table]);
        }
        return starts;
    }

    static void requireDeferrableCycles(List<LocalForeignKey> replicatedKeys) {
        List<LocalForeignKey> keys = replicatedKeys.stream()
                .filter(key -> !key.deferrable() && !key.child().equals(key.parent()))
                .toList();
        int previousCount;
        do {
            previousCount = keys.size();
            Set<TableName> children = keys.stream().map(LocalForeignKey::child).collect(Collectors.toSet());
            Set<TableName> parents = keys.stream().map(LocalForeignKey::parent).collect(Collectors.toSet());
            keys = keys.stream()
                    .filter(key -> children.contains(key.parent()) && parents.contains(key.child()))
                    .toList();
        } while (keys.size() < previousCount);
        if (!keys.isEmpty()) {
            throw new OfficeDatabaseException(
                    "the foreign keys " + SqlText.joinEach(keys, ", ", key -> key.name() + " of table " + key.child())
                            + " form a cycle in the office database; make them DEFERRABLE");
        }
    }
}
