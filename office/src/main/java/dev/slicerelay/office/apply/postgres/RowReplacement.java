package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;

/**
 * Deletes locked rows and inserts their new versions, with their local values. It is one statement, because a foreign key that
 * is not deferrable is checked at the end of each. A temporary table collects the new versions first.
 */
final class RowReplacement {
    private static final String DELETE_ACTION_QUERIES = SqlText.loadResource("postgres/delete-action-queries");

    private final SqlSession session;
    private final BoundTable table;
    private final String stagingName;
    private final String columns;

    RowReplacement(SqlSession session, BoundTable table) {
        this.session = session;
        this.table = table;
        stagingName = "pg_temp._slicerelay_replacement_" + table.getIndex();
        columns = SqlText.joinEach(table.getWritableColumns(), ", ", table::getSqlColumn);
    }

    static boolean supportsTable(SqlSession session, BoundTable table) throws SQLException {
        return !table.getLocal().hasTriggers()
                && !table.getLocal().hasRules()
                && session.hasRows("SELECT 1 WHERE has_database_privilege(current_database(), 'TEMPORARY')");
    }

    /** Returns the statement that adds rows to the temporary table. */
    ArrayStatement createStagingTable() throws SQLException {
        session.executeSql("CREATE TEMP TABLE IF NOT EXISTS " + stagingName
                + " ON COMMIT DROP AS SELECT tableoid AS _slicerelay_oid, ctid AS _slicerelay_ctid, " + columns
                + " FROM "
                + table.getSqlName() + " WITH NO DATA");
        return ArrayStatement.createStagingInsert(table, stagingName);
    }

    /** Empties the temporary table, and returns the number of replaced rows. */
    int replaceStagedRows() throws SQLException {
        String isStaged = "p.tableoid = _slicerelay_oid AND p.ctid = _slicerelay_ctid";
        for (String childQuery :
                session.queryList(DELETE_ACTION_QUERIES, result -> result.getString(1), table.getSqlName())) {
            if (session.hasRows("SELECT 1 FROM " + stagingName + ", " + table.getRowSource() + " p WHERE " + isStaged
                    + " AND EXISTS (" + childQuery + ")")) {
                throw new RejectedWriteException("deleting the row would run the action of a foreign key");
            }
        }
        return session.executeUpdate(
                "WITH _slicerelay_staged AS (DELETE FROM " + stagingName
                        + " RETURNING *), _slicerelay_deleted AS (DELETE FROM " + table.getRowSource()
                        + " p USING _slicerelay_staged s WHERE " + isStaged + " RETURNING "
                        + SqlText.joinEach(
                                table.getWritableColumns(), ", ", column -> "s." + table.getSqlColumn(column))
                        + formatLocalColumns() + ") INSERT INTO " + table.getSqlName() + " (" + columns
                        + formatLocalColumns()
                        // The count completes the delete before the first insert.
                        + ") OVERRIDING SYSTEM VALUE SELECT * FROM _slicerelay_deleted WHERE (SELECT count(*) FROM _slicerelay_deleted) > 0");
    }

    private String formatLocalColumns() {
        return SqlText.joinEach(table.getLocalColumns(), "", column -> ", " + SqlText.quoteName(column.name()));
    }
}
