package dev.slicerelay.rules;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.Optional;

/**
 * The source's relations in one snapshot.
 *
 * @param id identifies the cluster and the database, within which object ids are stable
 * @param tables by object id, in name order
 */
record Catalog(long id, Map<Long, SourceTable> tables) {
    SourceTable getTable(long tableId) {
        return requireNonNull(tables.get(tableId));
    }

    SourceColumn getParentColumn(SourceTable.Reference key, int index) {
        return getTable(key.parentId()).getColumn(key.parentColumnIds().get(index));
    }

    Optional<SourceTable> findTable(Name name) {
        return name.findMatch(tables.values(), SourceTable::getDisplayName)
                .or(() -> name.findMatch(tables.values(), SourceTable::getQualifiedName));
    }
}
