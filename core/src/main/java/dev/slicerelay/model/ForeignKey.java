package dev.slicerelay.model;

import dev.slicerelay.model.condition.BoundCondition;
import dev.slicerelay.model.condition.Condition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key or a reference that the rules declare, by table and column indexes. A row with a NULL in any of
 * {@code childColumns} references nothing.
 *
 * @param enforced whether offices hold a row that lacks its parent. They create a constraint too, unless it {@link #foldsCase}.
 * @param where the test that a row must pass to hold the reference; null if every row does
 */
public record ForeignKey(
        String name,
        int childTable,
        List<Integer> childColumns,
        int parentTable,
        List<Integer> parentColumns,
        boolean enforced,
        @Nullable Where where) {
    public ForeignKey {
        childColumns = List.copyOf(childColumns);
        parentColumns = List.copyOf(parentColumns);
    }

    /** Creates an enforced key that every row holds. */
    public ForeignKey(
            String name, int childTable, List<Integer> childColumns, int parentTable, List<Integer> parentColumns) {
        this(name, childTable, childColumns, parentTable, parentColumns, true, null);
    }

    /**
     * A predicate on the child row that does not read the clock.
     *
     * @param sql with the current, quoted and unqualified column names
     */
    public record Where(String sql, Condition condition) {}

    /** Returns this key with the indexes of another schema, in which the child table has the same columns. */
    public ForeignKey withEnds(int newChildTable, int newParentTable, List<Integer> newParentColumns) {
        return new ForeignKey(name, newChildTable, childColumns, newParentTable, newParentColumns, enforced, where);
    }

    /** Returns whether a child may spell its parent's value in another case, which no office database can check. */
    public boolean foldsCase(Schema schema) {
        return schema.getTable(parentTable).getColumns(parentColumns).stream()
                .anyMatch(column -> column.caseFolding() != null);
    }

    /** Returns text that identifies what decides a row's parent besides the columns at both ends. It does not depend on names. */
    public String computeSignature(Schema schema) {
        return (where == null
                        ? ""
                        : new BoundCondition(
                                        where.condition,
                                        schema.getTable(childTable).columns())
                                .computeSignature())
                + CaseFolding.computeSignature(schema.getTable(parentTable).getColumns(parentColumns));
    }

    /** Returns the columns of {@code child} that decide what a row references. */
    public List<Integer> listInputColumns(Table child) {
        return where == null
                ? childColumns
                : Stream.concat(
                                childColumns.stream(),
                                new BoundCondition(where.condition, child.columns()).listInputColumns().stream())
                        .distinct()
                        .toList();
    }
}
