package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.syntax.PlainColumns;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one foreign key that may have a child and no parent in an overlay, in a temporary table with the parent's affinities
 * and collations. A value is <em>postponed</em> if the SQL of a table that is not merged may yet resolve it. Not thread-safe.
 */
final class SuspectValues {
    private final SqlSession session;
    private final KeyReference reference;
    private final boolean hasChildIndex;
    private final String name;
    private final String columns;
    private List<Long> violatedRowids = List.of();

    SuspectValues(SqlSession session, BoundReference key, LocalTable parent, int index) throws SQLException {
        this.session = session;
        reference = key.reference();
        hasChildIndex = key.childTree() != null;
        name = RowReverter.WORK + "." + SqlText.OWN_PREFIX + "suspect_" + index;
        List<String> parentColumns = reference.parentColumns();
        columns = SqlText.joinRange(parentColumns.size(), ", ", position -> "v" + position);
        PlainColumns types = new PlainColumns(parent);
        session.executeSql("CREATE TABLE " + name + " ("
                + SqlText.joinRange(
                        parentColumns.size(),
                        ", ",
                        position ->
                                "v" + position + " " + types.formatType(parent.getColumn(parentColumns.get(position)))
                                        + " NOT NULL ON CONFLICT IGNORE")
                + ", is_postponed, UNIQUE (" + columns + ") ON CONFLICT REPLACE)");
    }

    KeyReference getReference() {
        return reference;
    }

    /** Adds {@code values} for each row of the clause {@code from}, unless one is NULL. */
    void addValues(List<String> values, String from, boolean isPostponed) throws SQLException {
        session.executeUpdate(
                "INSERT INTO " + name + " SELECT " + String.join(", ", values) + ", " + (isPostponed ? 1 : 0) + from);
    }

    static List<String> qualifyColumns(String alias, List<String> names) {
        return names.stream().map(name -> alias + "." + SqlText.quoteName(name)).toList();
    }

    private static String formatMatch(List<String> values) {
        return SqlText.joinRange(values.size(), " AND ", position -> values.get(position) + " = s.v" + position);
    }

    private String formatParentMatch() {
        return formatMatch(qualifyColumns("p", reference.parentColumns()));
    }

    /** Joins each value {@code s} with its children {@code c}. Without an index that compares as the parent does, it scans them once. */
    private String formatChildren(boolean isPostponed) {
        List<String> values = qualifyColumns("c", reference.childColumns());
        String child = "main." + reference.child().toSql() + " c";
        return (hasChildIndex
                        ? " FROM " + name + " s CROSS JOIN " + child + " ON "
                                + SqlText.joinRange(
                                        values.size(),
                                        " AND ",
                                        position -> "s.v" + position + " = " + values.get(position))
                        : " FROM " + child + " CROSS JOIN " + name + " s ON "
                                + SqlText.joinRange(
                                        values.size(),
                                        " AND ",
                                        position -> "s.v" + position + " = +" + values.get(position)))
                + " AND " + (isPostponed ? "" : "NOT ") + "s.is_postponed";
    }

    private String formatHasParent(String database) {
        return "EXISTS (SELECT 1 FROM " + database + "." + reference.parent().toSql() + " p WHERE "
                + formatParentMatch() + ")";
    }

    /**
     * Reverts both ends of each violation that is not postponed: the parent whose removal the merge has written, and the children whose
     * reference it has written. An orphan from before the delivery has neither. Each argument is null unless that table is merged.
     */
    void revertViolations(@Nullable RevertedKeys parents, @Nullable RevertedKeys children, RowReverter reverter)
            throws SQLException {
        String isOpen = " FROM " + name + " AS s WHERE NOT s.is_postponed";
        session.executeUpdate("DELETE" + isOpen + " AND " + formatHasParent("main"));
        if (parents != null
                && reverter.hasBaseTable(reference.parent())
                && session.hasRows("SELECT 1" + isOpen + " AND " + formatHasParent(RowReverter.BASE))) {
            parents.addKeys("SELECT " + String.join(", ", parents.qualifyColumns("p")) + formatChildren(false)
                    + " CROSS JOIN " + RowReverter.BASE + "."
                    + reference.parent().toSql() + " p ON "
                    + formatParentMatch());
        }
        if (children != null && session.hasRows("SELECT 1" + isOpen)) {
            List<String> key = children.qualifyColumns("c");
            String isUnchanged = "EXISTS (SELECT 1 FROM " + RowReverter.BASE + "."
                    + reference.child().toSql() + " b WHERE (" + String.join(", ", children.qualifyColumns("b"))
                    + ") = ("
                    + String.join(", ", key) + ") AND "
                    + SqlText.joinEach(
                            reference.childColumns(),
                            " AND ",
                            column -> "b." + SqlText.quoteName(column) + " IS c." + SqlText.quoteName(column)
                                    + " COLLATE BINARY")
                    + ")";
            children.addKeys("SELECT " + String.join(", ", key) + formatChildren(false)
                    + (reverter.hasBaseTable(reference.child()) ? " WHERE NOT " + isUnchanged : ""));
        }
        session.executeUpdate("DELETE" + isOpen);
    }

    /** Follows the SQL of the delivery, and returns whether a postponed value is still violated. */
    boolean findViolations() throws SQLException {
        violatedRowids = List.of();
        if (session.hasRows("SELECT 1 FROM " + name + " s WHERE s.is_postponed AND NOT " + formatHasParent("main"))) {
            violatedRowids = session.queryList(
                    "SELECT DISTINCT s.rowid" + formatChildren(true) + " WHERE NOT " + formatHasParent("main"),
                    result -> result.getLong(1));
        }
        return !violatedRowids.isEmpty();
    }

    /** Ends the postponement of what {@link #findViolations} has found. It follows the rollback. */
    void reopenViolations() throws SQLException {
        for (long rowid : violatedRowids) {
            session.executeUpdate("UPDATE " + name + " SET is_postponed = 0 WHERE rowid = ?", rowid);
        }
        violatedRowids = List.of();
    }
}
