package dev.slicerelay.office.apply.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.List;

/**
 * Triggers that discard what the statements of local triggers and rules write to replicated columns in the office's session. A guard
 * stays when it is no longer needed, because DROP TRIGGER would block readers.
 */
final class PostgresTriggerGuard {
    private static final String MISSING_GUARDS = SqlText.loadResource("postgres/missing-guards");
    private static final String FUNCTION_BODY = SqlText.loadResource("postgres/guard-function");

    /** It cannot test slicerelay.applying, which the first write of a local transaction sets too. */
    private static final String CONDITION =
            " WHEN ((pg_trigger_depth() > 0 OR current_setting('slicerelay.write', true) <> '')"
                    + " AND current_setting('slicerelay.guarding', true) = 'on')";

    private static final String ANNOUNCE_WRITE =
            "SELECT set_config('slicerelay.write', ? || ' ' || ?::regclass::oid, true)";

    private record Guard(BoundTable table, String triggerName) {}

    private PostgresTriggerGuard() {}

    /** Creates each guard of {@code tables} that is missing, disabled or made for other columns. */
    static void createGuards(SqlSession session, List<BoundTable> tables) throws SQLException {
        List<Guard> guards = session.queryList(
                MISSING_GUARDS,
                result -> new Guard(tables.get(result.getInt(1) - 1), result.getString(2)),
                tables.stream().map(BoundTable::getSqlName).toArray(String[]::new),
                tables.stream().map(PostgresTriggerGuard::formatFunctionName).toArray(String[]::new));
        for (Guard guard : guards) {
            String function = formatFunctionName(guard.table()) + "()";
            String table = guard.table().getSqlName();
            String action = CONDITION + " EXECUTE FUNCTION " + function;
            session.executeSql("CREATE OR REPLACE FUNCTION " + function + " RETURNS trigger LANGUAGE plpgsql AS "
                    + new PostgresLocalValueSyntax().quoteLiteral(formatBody(guard.table())));
            session.executeSql("CREATE OR REPLACE TRIGGER " + SqlText.quoteName(guard.triggerName())
                    + " BEFORE INSERT OR UPDATE OR DELETE ON " + table + " FOR EACH ROW" + action);
            session.executeSql("CREATE OR REPLACE TRIGGER _slicerelay_truncate BEFORE TRUNCATE ON " + table + action);
            if (!guard.table().getLocalColumns().isEmpty()) {
                session.executeSql(
                        "CREATE OR REPLACE TRIGGER _slicerelay_statement BEFORE INSERT OR UPDATE ON " + table + action);
                // A later BEFORE trigger may have removed the conflict.
                session.executeSql("CREATE OR REPLACE TRIGGER _slicerelay_inserted AFTER INSERT ON " + table
                        + " FOR EACH ROW WHEN (pg_trigger_depth() > 0"
                        + " AND current_setting('slicerelay.guarding', true) = 'on') EXECUTE FUNCTION " + function);
            }
        }
    }

    /** Runs {@code write}. A rule's statements have its trigger depth, so the guards are told which rows are its own. */
    static void runWrite(SqlSession session, BoundTable table, Operation operation, SqlSession.SqlAction write)
            throws SQLException {
        if (!table.getLocal().hasRules()) {
            write.run();
            return;
        }
        session.hasRows(ANNOUNCE_WRITE, operation.name(), table.getSqlName());
        write.run();
        session.executeSql("SET LOCAL slicerelay.write = ''");
    }

    private static String formatFunctionName(BoundTable table) {
        return "_slicerelay_guard_"
                + Long.toHexString(Hashing.hashBytes(formatBody(table).getBytes(UTF_8)));
    }

    private static String formatBody(BoundTable table) {
        // The first local column changes the function, so that its table gets the triggers for upserts.
        return (table.getLocalColumns().isEmpty() ? "" : "-- The table has local columns.\n")
                + FUNCTION_BODY.replace(
                        "{assignments}",
                        SqlText.joinEach(
                                table.getWritableColumns(),
                                " ",
                                column -> "new." + table.getSqlColumn(column) + " := old." + table.getSqlColumn(column)
                                        + ";"));
    }
}
