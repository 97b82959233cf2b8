package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Statements for the optional state tables whose entries belong to exceptions, by {@code table_id} and {@code row_key}. */
final class ExceptionDetails {
    private ExceptionDetails() {}

    static boolean hasEntries(Dialect dialect, String tableName) throws SQLException {
        Connection connection = dialect.getSession().getConnection();
        try (ResultSet tables = connection.getMetaData().getTables(null, connection.getSchema(), tableName, null)) {
            if (!tables.next()) {
                return false;
            }
        }
        return dialect.getSession().hasRows("SELECT 1 FROM " + tableName);
    }

    /** Deletes the entries whose rows have no exception any more, and returns their number. The table must exist. */
    static int pruneEntries(Dialect dialect, String tableName, Schema schema) throws SQLException {
        String tableIds = SqlText.joinRange(
                schema.tables().size(),
                "",
                index -> " WHEN " + index + " THEN " + schema.getTable(index).id());
        return dialect.getSession()
                .executeUpdate(
                        "DELETE FROM " + tableName + " WHERE (table_id, row_key) IN (SELECT table_id, row_key FROM "
                                + tableName + " EXCEPT SELECT CASE table_index WHEN -1 THEN -1" + tableIds
                                + " END, row_key FROM _slicerelay_exception)");
    }
}
