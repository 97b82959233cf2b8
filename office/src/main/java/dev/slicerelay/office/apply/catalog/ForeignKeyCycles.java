package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import java.util.Arrays;

/** Finds the foreign key cycles of a schema. */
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
}
