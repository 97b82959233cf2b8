package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.LocalValueSyntax;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import dev.slicerelay.office.apply.sqlite.values.OfficeConnectionFunction;
import java.util.List;

/** Saves each value with its own storage class, in a column without affinity. */
final class SqliteLocalValueSyntax implements LocalValueSyntax {
    @Override
    public String getSavedType() {
        return "BLOB";
    }

    @Override
    public String quoteLiteral(String text) {
        return SqliteSyntax.quoteLiteral(text);
    }

    @Override
    public String formatKeyText(String expression, ValueKind kind, LocalColumn column) {
        String text = "iif(typeof(" + expression + ") = 'blob', '\\x' || lower(hex(" + expression + ")), CAST("
                + expression + " AS TEXT))";
        return switch (kind) {
            // Affinity may store a bound 1.0 as 1, or the reverse.
            case INTEGER, BOOLEAN, REAL, DOUBLE, DECIMAL, NUMERIC -> "rtrim(replace(" + text + " || ' ', '.0 ', ''))";
            case PADDED_TEXT -> "rtrim(" + text + ")";
            case TIMESTAMP, TIMESTAMPTZ -> "replace(rtrim(" + text + ", 'Z'), 'T00:00:00.000000', '')";
            default -> text;
        };
    }

    @Override
    public String formatJsonArray(String expressions) {
        return "json_array(" + expressions + ")";
    }

    @Override
    public String formatSavedValue(String expression, LocalColumn column) {
        return "(" + expression + ") COLLATE BINARY";
    }

    @Override
    public String formatRestoredValue(String expression, LocalColumn column) {
        return expression;
    }

    @Override
    public String formatUpdatePrefix(LocalTable table) {
        return "UPDATE " + (TableStatements.hasConflictClause(table) ? "OR ABORT " : "")
                + table.name().toSql();
    }

    @Override
    public List<String> formatWriteRedirection(
            String triggerName, LocalTable table, String replicatedName, String localName) {
        String column = SqlText.quoteName(replicatedName);
        List<String> key = new SqliteTableDefinition(table.definition())
                .findRowidName()
                .map(List::of)
                .orElseGet(table::getPrimaryKey);
        String trigger = SqlText.quoteName(triggerName);
        return List.of(
                "DROP TRIGGER IF EXISTS " + trigger,
                "CREATE TRIGGER " + trigger + " AFTER UPDATE OF " + column + " ON "
                        + table.name().toSql() + " WHEN NOT "
                        + OfficeConnectionFunction.CONDITION + " AND new." + column + " IS NOT old." + column
                        + " BEGIN UPDATE " + table.name().toSql() + " SET " + SqlText.quoteName(localName) + " = new."
                        + column + " WHERE "
                        + SqlText.joinEach(
                                key, " AND ", name -> SqlText.quoteName(name) + " = new." + SqlText.quoteName(name))
                        + "; END");
    }
}
