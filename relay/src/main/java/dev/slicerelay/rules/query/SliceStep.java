package dev.slicerelay.rules.query;

import dev.slicerelay.model.ForeignKey;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Propagates membership along a foreign key, in one direction, to the rows that satisfy {@code filter}.
 *
 * @param conditions the other selectors of an {@code all_of} rule
 * @param isFirst false for the second and later steps of an {@code all_of} rule, which only a cycle needs
 */
record SliceStep(ForeignKey key, boolean toChildren, String filter, List<Condition> conditions, boolean isFirst) {
    /** A test {@code sql} of the {@code columns} of the row {@code target}, which reads the selected rows of {@code sourceTables}. */
    record Condition(String sql, List<Integer> columns, List<Integer> sourceTables) {}

    SliceStep(ForeignKey key, boolean toChildren) {
        this(key, toChildren, "true", List.of(), true);
    }

    List<Integer> getTargetColumns() {
        return toChildren ? key.childColumns() : key.parentColumns();
    }

    boolean hasConditionOn(List<Integer> tables) {
        return conditions.stream()
                .flatMap(condition -> condition.sourceTables.stream())
                .anyMatch(tables::contains);
    }

    int getSourceTable() {
        return toChildren ? key.parentTable() : key.childTable();
    }

    int getTargetTable() {
        return toChildren ? key.childTable() : key.parentTable();
    }

    /** Returns a subquery for the rows that can pass on their membership. */
    String formatSourceRows(SourceRelations relations) throws SQLException {
        return formatRows(relations, !toChildren, "true", List.of());
    }

    /** Returns a subquery for the rows that can receive it. */
    String formatTargetRows(SourceRelations relations) throws SQLException {
        return formatRows(
                relations,
                toChildren,
                filter,
                conditions.stream()
                        .flatMap(condition -> condition.columns.stream())
                        .toList());
    }

    /** Returns the condition that the source row {@code member} leads to the row {@code target}. */
    String formatJoin(SourceRelations relations) {
        return (toChildren
                        ? relations.formatJoin(key, "target", "member")
                        : relations.formatJoin(key, "member", "target"))
                + conditions.stream().map(condition -> " AND " + condition.sql).collect(Collectors.joining());
    }

    private String formatRows(SourceRelations relations, boolean isChild, String condition, List<Integer> otherColumns)
            throws SQLException {
        List<Integer> columns = Stream.concat(
                        (isChild ? key.childColumns() : key.parentColumns()).stream(), otherColumns.stream())
                .distinct()
                .toList();
        return isChild
                ? relations.formatRows(
                        key.childTable(),
                        columns,
                        key.where() == null
                                ? condition
                                : "(" + condition + ") AND (" + key.where().sql() + ")")
                : relations.formatRows(key.parentTable(), columns, condition);
    }
}
