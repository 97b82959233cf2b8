package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.LocalValueSyntax;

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
}
