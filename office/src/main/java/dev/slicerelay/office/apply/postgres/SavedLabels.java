package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** Makes the entries of {@code _slicerelay_local_value}, which hold labels as text, follow {@link InPlaceRenames}. */
final class SavedLabels {
    private final SqlSession session;
    private final Map<String, LabelRenames> renamesByType;

    SavedLabels(Dialect dialect, Map<String, LabelRenames> renamesByType) {
        session = dialect.getSession();
        this.renamesByType = renamesByType;
    }

    void renameEntries(Table table, LocalTable local) throws SQLException {
        for (String column : local.listLocalColumns(table)) {
            renameTexts(
                    "SELECT value FROM _slicerelay_local_value WHERE table_name = ? AND column_name = ?",
                    "UPDATE _slicerelay_local_value SET value = new_text FROM unnest(?::text[], ?::text[]) r(old_text, new_text)"
                            + " WHERE table_name = ? AND column_name = ? AND value = old_text",
                    local.getColumn(column).type(),
                    table.getDisplayName(),
                    column);
        }
        List<Column> key = table.getColumns(table.keyColumns());
        for (int index = 0; index < key.size(); index++) {
            renameTexts(
                    "SELECT row_key::json ->> " + index
                            + " FROM _slicerelay_local_value WHERE table_name = ? AND key_columns = ?",
                    SqlText.loadResource("postgres/rename-saved-keys").replace("{index}", String.valueOf(index)),
                    local.getColumn(key.get(index).name()).type(),
                    table.getDisplayName(),
                    SqlText.quoteNames(SqlText.getColumnNames(table, table.keyColumns())));
        }
    }

    /** {@code update} takes the old and the new texts, and then the two parameters of {@code query}. */
    private void renameTexts(String query, String update, String localType, String tableName, String columnNames)
            throws SQLException {
        List<String> baseType =
                session.queryList(SqlText.loadResource("postgres/base-type"), result -> result.getString(1), localType);
        LabelRenames renames = renamesByType.get(baseType.getLast());
        if (renames == null) {
            return;
        }
        boolean isArray = baseType.stream().anyMatch(type -> type.endsWith("[]"));
        List<String> texts = session.queryList(
                "SELECT DISTINCT saved FROM (" + query + ") entry(saved) WHERE saved IS NOT NULL",
                result -> result.getString(1),
                tableName,
                columnNames);
        session.executeUpdate(
                update,
                texts.toArray(String[]::new),
                texts.stream().map(text -> renames.convertValue(text, isArray)).toArray(String[]::new),
                tableName,
                columnNames);
    }
}
