package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A row of {@code sqlite_schema}. */
record SchemaRow(
        long rowid,
        String type,
        String name,
        String tableName,
        int rootPage,
        @Nullable String sql) {

    static List<SchemaRow> readRows(SqlSession session) throws SQLException {
        return session.queryList(
                "SELECT rowid, type, name, tbl_name, rootpage, sql FROM sqlite_schema ORDER BY rowid",
                result -> new SchemaRow(
                        result.getLong(1),
                        result.getString(2),
                        result.getString(3),
                        result.getString(4),
                        result.getInt(5),
                        result.getString(6)));
    }

    /** Returns whether both are the same table in the same b-tree, whatever their statements. */
    boolean isSameTable(SchemaRow other) {
        return type.equals("table")
                && other.type.equals(type)
                && other.rowid == rowid
                && other.name.equals(name)
                && other.rootPage == rootPage;
    }

    /** Deletes {@code removedRows}, and then inserts or replaces {@code rows}, each with the result of {@code rootPages}. */
    static void writeRows(
            List<SchemaRow> removedRows,
            List<SchemaRow> rows,
            ToIntFunction<SchemaRow> rootPages,
            DatabaseEditor editor,
            SortSpace space)
            throws IOException {
        ChangeSorter changes = new ChangeSorter(space, KeyOrder.ROWID);
        for (SchemaRow row : removedRows) {
            changes.addRowDelete(row.rowid);
        }
        for (SchemaRow row : rows) {
            RecordReader record = Fields.createRecord(Arrays.<@Nullable Object>asList(
                    row.type, row.name, row.tableName, rootPages.applyAsInt(row), row.sql));
            changes.addRow(row.rowid, record.getBytes(), record.getOffset(), record.getLength());
        }
        editor.mergeChanges(DatabaseEditor.SCHEMA_ROOT_PAGE_NUMBER, KeyOrder.ROWID, changes.openCursor(), 0, null);
    }
}
