package dev.slicerelay.capture.catalog;

import dev.slicerelay.capture.RowSink;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A relation that stores rows of a captured table: a partition, or the table itself.
 *
 * @param table the table's index in its schema
 * @param rootId the object id of the table
 */
public record LeafRelation(int table, long rootId, long id) {
    /** Returns the name of this relation in the calls of a {@link RowSink}. */
    public int getPartition() {
        return id == rootId ? RowSink.UNPARTITIONED : (int) id;
    }

    public static void replaceRelations(List<LeafRelation> relations, RowSink sink) {
        relations.stream()
                .collect(Collectors.groupingBy(
                        LeafRelation::table, Collectors.mapping(LeafRelation::getPartition, Collectors.toSet())))
                .forEach(sink::replacePartitions);
    }
}
