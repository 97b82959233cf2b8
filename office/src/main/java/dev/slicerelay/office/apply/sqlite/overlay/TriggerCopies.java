package dev.slicerelay.office.apply.sqlite.overlay;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.syntax.PlainColumns;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The temporary table {@link #TABLE}, which has the columns of a table and copies of its triggers for one operation. A write to it
 * fires them in the same order and with the same values. Their bodies still name the original table.
 */
public final class TriggerCopies implements AutoCloseable {
    public static final String TABLE = SqlText.OWN_PREFIX + "trigger_target";

    private static final Set<String> ROWID_NAMES = Set.of("ROWID", "_ROWID_", "OID");

    private final SqlSession session;
    private boolean readsRowid;

    /** {@code rowidColumn} is the column that is the rowid of {@code table}, if any. */
    public TriggerCopies(SqlSession session, LocalTable table, @Nullable LocalColumn rowidColumn, Operation operation)
            throws SQLException {
        this.session = session;
        List<String> definitions = session.queryList(
                "SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE"
                        + " AND name NOT GLOB '_slicerelay_*' ORDER BY rowid",
                result -> result.getString(1),
                table.name().name());
        close();
        session.executeSql(
                "CREATE TEMP TABLE " + TABLE + " (" + new PlainColumns(table).formatColumns(rowidColumn) + ")");
        for (int index = 0; index < definitions.size(); index++) {
            if (findOperation(definitions.get(index)) == operation) {
                session.executeSql(formatCopy(definitions.get(index), TABLE + index));
                readsRowid |= hasQualifiedRowid(definitions.get(index));
            }
        }
    }

    /** Returns false if no trigger names the rowid of its old or new row. */
    public boolean readsRowid() {
        return readsRowid;
    }

    private static boolean hasQualifiedRowid(String definition) {
        List<String> tokens = SqliteTableDefinition.splitTokens(definition);
        return IntStream.range(1, tokens.size())
                .anyMatch(index -> tokens.get(index - 1).strip().equals(".")
                        && ROWID_NAMES.contains(
                                SqliteTableDefinition.toKeyword(SqliteTableDefinition.unquoteName(tokens.get(index)))));
    }

    /** Returns the operation that fires the trigger of a CREATE TRIGGER statement. */
    public static Operation findOperation(String definition) {
        return Operation.valueOf(requireNonNull(
                SqliteTableDefinition.findFirstKeyword(definition, List.of("INSERT", "UPDATE", "DELETE"))));
    }

    /** SQLite stores a statement as CREATE TRIGGER, followed by the name without its schema. */
    private static String formatCopy(String definition, String name) {
        List<String> tokens = SqliteTableDefinition.splitTokens(definition);
        int tableIndex = SqliteTableDefinition.findKeyword(tokens, "ON") + 1;
        int endIndex = tableIndex + (tokens.get(tableIndex + 1).strip().equals(".") ? 3 : 1);
        return "CREATE TEMP TRIGGER " + name + " " + String.join("", tokens.subList(3, tableIndex)) + " " + TABLE + " "
                + String.join("", tokens.subList(endIndex, tokens.size()));
    }

    @Override
    public void close() throws SQLException {
        session.executeSql("DROP TABLE IF EXISTS temp." + TABLE);
    }
}
