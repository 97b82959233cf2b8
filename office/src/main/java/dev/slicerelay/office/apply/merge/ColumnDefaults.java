package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteAffinity;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The values that SQLite gives to the columns that an insert omits, or that a record lacks because it predates them. SQLite
 * computes each in a scratch database, since a literal's value depends on the column's affinity and differs between the two cases.
 */
final class ColumnDefaults {
    private static final List<String> CLOCK_DEFAULTS = List.of("CURRENT_TIMESTAMP", "CURRENT_DATE", "CURRENT_TIME");

    private final TableLayout layout;
    private final RecordWriter completed = new RecordWriter();
    private final RecordReader completedReader = new RecordReader();
    /** Each value is a record of one field. */
    private final Map<Integer, RecordReader> missingValues = new HashMap<>();

    ColumnDefaults(TableLayout layout) {
        this.layout = layout;
    }

    /** Returns a record with the value that an insert gives to {@code column}, or null if it may differ between rows. */
    @Nullable
    RecordReader findInsertedValue(LocalColumn column) throws IOException {
        if ("NULL".equals(column.constantDefault())) {
            return Fields.createRecord(Collections.singletonList(null));
        }
        String expression = getExpression(column);
        if (column.constantDefault() == null && !CLOCK_DEFAULTS.contains(expression.toUpperCase(Locale.ROOT))) {
            return null;
        }
        return evaluateDefault(
                column,
                "CREATE TABLE t (" + formatDefinition(column, expression) + ")",
                "INSERT INTO t DEFAULT VALUES");
    }

    /** Returns {@code row} with the fields that ADD COLUMN has appended since it was written, until the next call. */
    RecordReader completeRecord(RecordReader row) throws IOException {
        completed.startRecord();
        for (int field = 0; field < layout.fields().size(); field++) {
            if (field < row.getFieldCount()) {
                completed.appendField(row, field);
            } else {
                completed.appendField(getMissingValue(field), 0);
            }
        }
        return Fields.finishRecord(completed, completedReader);
    }

    private RecordReader getMissingValue(int field) throws IOException {
        RecordReader value = missingValues.get(field);
        if (value == null) {
            LocalColumn column = layout.fields().get(field);
            value = evaluateDefault(
                    column,
                    "CREATE TABLE t AS SELECT 1 AS id",
                    "ALTER TABLE t ADD COLUMN " + formatDefinition(column, getExpression(column)));
            missingValues.put(field, value);
        }
        return value;
    }

    private static String formatDefinition(LocalColumn column, String expression) {
        return "value " + SqliteAffinity.fromType(column.type()) + " DEFAULT (" + expression + ")";
    }

    private String getExpression(LocalColumn column) {
        return layout.defaultExpressions().getOrDefault(column.name(), "NULL");
    }

    private RecordReader evaluateDefault(LocalColumn column, String... statements) throws IOException {
        try (SqlSession scratch = SqliteSessions.openSession(":memory:", statements)) {
            return Fields.createRecord(
                    scratch.queryList("SELECT value FROM t", result -> Collections.singletonList(result.getObject(1)))
                            .getFirst());
        } catch (SQLException e) {
            throw createFailure(column, e);
        }
    }

    private MergeDeclinedException createFailure(LocalColumn column, SQLException cause) {
        return new MergeDeclinedException(
                layout.getName(),
                "has a default for column " + column.name() + " that cannot be evaluated: " + cause.getMessage());
    }
}
