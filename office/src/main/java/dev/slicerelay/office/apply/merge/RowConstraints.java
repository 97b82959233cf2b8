package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.SqliteSessions;
import dev.slicerelay.office.apply.sqlite.SqliteTableDefinition;
import dev.slicerelay.sqlitefile.RecordReader;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the CHECK constraints and STRICT types of a table, by inserting each row into a copy of it in a scratch database. */
final class RowConstraints implements AutoCloseable {
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    private final TableLayout layout;
    private final SqlSession scratch;
    private final String insertSql;
    private final String deleteSql;
    /** A hidden rowid follows the fields. */
    private final int parameterCount;

    private RowConstraints(TableLayout layout) throws SQLException {
        this.layout = layout;
        List<String> columns = new ArrayList<>();
        layout.fields().forEach(field -> columns.add(field.name()));
        if (layout.rowidField() < 0) {
            new SqliteTableDefinition(layout.local().definition())
                    .findRowidName()
                    .ifPresent(columns::add);
        }
        parameterCount = columns.size();
        insertSql = "INSERT OR ABORT INTO " + layout.getName().toSql() + " (" + SqlText.quoteNames(columns)
                + ") VALUES (" + SqlText.joinEach(columns, ", ", _ -> "?") + ")";
        deleteSql = "DELETE FROM " + layout.getName().toSql();
        scratch = SqliteSessions.openSession(
                ":memory:", "PRAGMA foreign_keys = OFF", layout.local().definition(), "BEGIN");
    }

    /** Returns null if the table has no such constraint. */
    static @Nullable RowConstraints openConstraints(TableLayout layout) throws SQLException {
        // The only CHECK of the office's own tables is that their one row has the id 1.
        return layout.getName().name().startsWith(SqlText.OWN_PREFIX)
                        || SqliteTableDefinition.findFirstKeyword(
                                        layout.local().definition(), List.of("CHECK", "STRICT"))
                                == null
                ? null
                : new RowConstraints(layout);
    }

    /** Declines the merge unless the table accepts {@code row}, which has all its fields. */
    void checkRow(long rowid, RecordReader row) {
        @Nullable Object[] values = new Object[parameterCount];
        for (int field = 0; field < values.length; field++) {
            boolean isRowid =
                    field == layout.rowidField() || field == layout.fields().size();
            values[field] = isRowid ? (Object) rowid : Fields.getValue(row, field);
            if (values[field] instanceof String text && text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                throw new MergeDeclinedException(layout.getName(), "has a constraint, and text that may not be UTF-8");
            }
        }
        try {
            scratch.executeUpdate(insertSql, values);
            scratch.executeUpdate(deleteSql);
        } catch (SQLException e) {
            throw new MergeDeclinedException(layout.getName(), "refuses a row: " + e.getMessage());
        }
    }

    @Override
    public void close() throws SQLException {
        scratch.close();
    }
}
