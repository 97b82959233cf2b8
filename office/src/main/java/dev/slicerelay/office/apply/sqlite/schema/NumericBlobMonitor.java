package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.schema.DigitsColumns.ColumnId;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;

/**
 * Finds the amount columns that hold a BLOB. It keeps the key of one such row for each column, so it scans a table only at first
 * use, after a BLOB was written to a column that had none, and after that row has lost its BLOB. Not thread-safe.
 */
final class NumericBlobMonitor {
    private final SqlSession session;

    /** An empty key means that the column has no BLOB. A column without an entry must be scanned. */
    private final Map<ColumnId, List<@Nullable Object>> blobKeys = new HashMap<>();

    /** A schema none of whose columns has a BLOB, or null. */
    private @Nullable Schema blobFreeSchema;

    NumericBlobMonitor(SqlSession session) {
        this.session = session;
    }

    /** Must be called for each write of a BLOB. */
    void recordBlob(ColumnId column) {
        blobKeys.remove(column, List.of());
        blobFreeSchema = null;
    }

    List<Warning> listWarnings(Schema schema) throws SQLException {
        if (schema.equals(blobFreeSchema)) {
            return List.of();
        }
        Set<ColumnId> amountColumns = new HashSet<>();
        List<String> blobColumns = new ArrayList<>();
        for (Table table : schema.tables()) {
            for (Column column : table.columns()) {
                if (column.kind() == ValueKind.AMOUNT) {
                    amountColumns.add(new ColumnId(table.id(), column.id()));
                    if (holdsBlob(table, column)) {
                        blobColumns.add(table.getDisplayName() + "." + column.name());
                    }
                }
            }
        }
        blobKeys.keySet().retainAll(amountColumns);
        blobFreeSchema = blobColumns.isEmpty() ? schema : null;
        return blobColumns.isEmpty() ? List.of() : List.of(Warning.forNumericBlobs(blobColumns));
    }

    private boolean holdsBlob(Table table, Column amount) throws SQLException {
        ColumnId id = new ColumnId(table.id(), amount.id());
        List<@Nullable Object> key = blobKeys.get(id);
        if (key != null && key.isEmpty()) {
            return false;
        }
        List<String> keyNames = SqlText.getColumnNames(table, table.keyColumns());
        String query = "SELECT " + SqlText.quoteNames(keyNames) + " FROM " + SqlText.quoteName(table.getDisplayName())
                + " WHERE typeof(" + SqlText.quoteName(amount.name()) + ") = 'blob'";
        String keyCondition = SqlText.joinEach(keyNames, "", column -> " AND " + SqlText.quoteName(column) + " IS ?");
        try {
            if (key == null || !session.hasRows(query + keyCondition, key.toArray())) {
                key = session.queryList(query + " LIMIT 1", NumericBlobMonitor::readKey).stream()
                        .findFirst()
                        .orElse(List.of());
                blobKeys.put(id, key);
            }
            return !key.isEmpty();
        } catch (SQLException e) {
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_ERROR.code) {
                throw e;
            }
            // The table was dropped by hand, and a delivery will restore it.
            return false;
        }
    }

    private static List<@Nullable Object> readKey(ResultSet result) throws SQLException {
        List<@Nullable Object> key = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            key.add(result.getObject(column));
        }
        return key;
    }
}
