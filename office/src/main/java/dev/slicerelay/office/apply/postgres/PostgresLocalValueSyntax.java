package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.LocalValueSyntax;
import dev.slicerelay.office.apply.sql.SqlText;
import java.util.List;

/** Saves each value in its text form, under the session's fixed settings. */
final class PostgresLocalValueSyntax implements LocalValueSyntax {
    @Override
    public String getSavedType() {
        return "text";
    }

    @Override
    public String quoteLiteral(String text) {
        return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
    }

    @Override
    public String formatKeyText(String expression, ValueKind kind, LocalColumn column) {
        if (column.castType().equals("numeric")) {
            return "trim_scale(" + expression + ")::text";
        }
        // Under another collation, the index of the saved values would not be used.
        String text = expression + "::text COLLATE \"default\"";
        return switch (kind) {
            case TIMESTAMP, TIMESTAMPTZ -> "regexp_replace(" + text + ", '( 00:00:00)?([+]00)?$', '')";
            default -> text;
        };
    }

    @Override
    public String formatJsonArray(String expressions) {
        return "to_json(ARRAY[" + expressions + "])::text";
    }

    @Override
    public String formatSavedValue(String expression, LocalColumn column) {
        return "(" + expression + ")::" + column.type() + "::text COLLATE \"C\"";
    }

    @Override
    public String formatRestoredValue(String expression, LocalColumn column) {
        return expression + "::" + column.castType();
    }

    @Override
    public String formatUpdatePrefix(LocalTable table) {
        return "UPDATE " + table.formatRowSource();
    }

    /** The condition omits the office's own statements, but not those of local triggers. */
    @Override
    public List<String> formatWriteRedirection(
            String triggerName, LocalTable table, String replicatedName, String localName) {
        String column = SqlText.quoteName(replicatedName);
        String trigger = SqlText.quoteName(triggerName);
        return List.of(
                "CREATE OR REPLACE FUNCTION " + trigger + "() RETURNS trigger LANGUAGE plpgsql AS "
                        + quoteLiteral("BEGIN new." + SqlText.quoteName(localName) + " := new." + column
                                + "; RETURN new; END"),
                "CREATE OR REPLACE TRIGGER " + trigger + " BEFORE UPDATE OF " + column + " ON "
                        + table.name().toSql()
                        + " FOR EACH ROW WHEN ((pg_trigger_depth() > 0 OR current_setting('slicerelay.office', true) IS DISTINCT FROM 'on')"
                        + " AND new." + column + "::text IS DISTINCT FROM old." + column + "::text) EXECUTE FUNCTION "
                        + trigger + "()");
    }
}
