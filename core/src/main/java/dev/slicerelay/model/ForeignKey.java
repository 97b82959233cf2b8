package dev.slicerelay.model;

import java.util.List;

/** A foreign key, by table and column indexes. A reference with a NULL in any column references nothing. */
public record ForeignKey(
        String name, int childTable, List<Integer> childColumns, int parentTable, List<Integer> parentColumns) {
    public ForeignKey {
        childColumns = List.copyOf(childColumns);
        parentColumns = List.copyOf(parentColumns);
    }
}
