package dev.slicerelay.rules;

import dev.slicerelay.model.ForeignKey;
import java.sql.SQLException;

/** Propagates membership along a foreign key, in one direction, to the rows that satisfy {@code filter}. */
record SliceStep(ForeignKey key, boolean toChildren, String filter) {
    int getSourceTable() {
        return toChildren ? key.parentTable() : key.childTable();
    }

    int getTargetTable() {
        return toChildren ? key.childTable() : key.parentTable();
    }

    /** Returns a subquery for the rows that can pass on their membership. */
    String formatSourceRows(SourceRelations relations) throws SQLException {
        return formatRows(relations, !toChildren, "true");
    }

    /** Returns a subquery for the rows that can receive it. */
    String formatTargetRows(SourceRelations relations) throws SQLException {
        return formatRows(relations, toChildren, filter);
    }

    /** Returns the condition that the source row {@code member} leads to the row {@code target}. */
    String formatJoin(SourceRelations relations) {
        return toChildren
                ? relations.formatJoin(key, "target", "member")
                : relations.formatJoin(key, "member", "target");
    }

    private String formatRows(SourceRelations relations, boolean isChild, String condition) throws SQLException {
        return isChild
                ? relations.formatRows(
                        key.childTable(),
                        key.childColumns(),
                        key.where() == null
                                ? condition
                                : "(" + condition + ") AND (" + key.where().sql() + ")")
                : relations.formatRows(key.parentTable(), key.parentColumns(), condition);
    }
}
