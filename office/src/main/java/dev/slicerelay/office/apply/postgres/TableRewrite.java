package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.session.TemporaryFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/**
 * Changes a column's type, and keeps the table's rows visible to open transactions if ALTER TABLE rewrites it.
 *
 * <p>A rewrite gives every row the rewriting transaction's id, so an earlier snapshot finds the table empty. The rows are
 * therefore reloaded with COPY FREEZE, which makes them visible to all snapshots, before the delivery changes any. That is
 * correct for snapshots taken since the last delivery, and {@link #awaitOlderSnapshots} excludes the others.
 */
final class TableRewrite {

    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(5);
    private static final String CONSTRAINT_VIOLATION_CLASS = "23";
    /** The errors for a default that cannot be cast, and for an identity column that is no integer. */
    private static final Set<String> DEFAULT_ERROR_STATES = Set.of("42804", "22023");

    private static final String DROP_VIEW = "DROP VIEW ";
    private static final String TABLE_TREE = SqlText.loadResource("postgres/table-tree");

    private final Dialect dialect;
    private final SqlSession session;

    private record SuspendedObject(String suspendSql, String restoreSql) {}

    /** A relation that stores rows: a partition, or the table itself. */
    private record Leaf(String sqlName, long fileNode) {}

    TableRewrite(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    /** Waits for the transactions that may not see the last delivery. Call it before taking a lock that blocks readers. */
    void awaitOlderSnapshots() throws SQLException {
        long deadlineNanos = System.nanoTime() + SNAPSHOT_TIMEOUT.toNanos();
        for (String transaction :
                session.queryList(SqlText.loadResource("postgres/older-snapshots"), result -> result.getString(1))) {
            long processId;
            while ((processId = session.queryLong(
                            "SELECT coalesce(min(pid), 0) FROM pg_locks WHERE virtualtransaction = ?", transaction))
                    != 0) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new RejectedWriteException(
                            "a column type cannot change until the open transaction of process " + processId + " ends");
                }
                session.executeSql("SELECT pg_sleep(0.02)");
            }
        }
    }

    /** Changes the type of {@code column}, and reloads {@code table} if that has rewritten it. Throws if it cannot. */
    void retypeColumn(TableName table, String column, String type, String expression) throws SQLException {
        // Without USING, a longer string type needs no rewrite.
        boolean isAssignment = expression.equals(PostgresConversions.formatConversion(column, type))
                && type.matches("text|character varying(\\(\\d+\\))?")
                && session.hasRows(
                        "SELECT 1 FROM pg_attribute WHERE attrelid = ?::regclass AND attname = ? AND atttypid = 'varchar'::regtype",
                        table.toSql(),
                        column);
        String action = "ALTER COLUMN " + SqlText.quoteName(column) + " TYPE " + type
                + readCollateClause(table, column, type) + (isAssignment ? "" : " USING " + expression);
        session.markFunctionsStale();
        runAlteration(
                table,
                column,
                () -> runDespiteDefault(
                        table, column, () -> dialect.getSchemaStatements().alterTable(table, action)));
        // A prepared statement fails once its result type has changed.
        session.executeSql("DEALLOCATE ALL");
    }

    /** Returns the clause that keeps a local collation of {@code column}, or "" if it has none or {@code type} allows none. */
    private String readCollateClause(TableName table, String column, String type) throws SQLException {
        return String.join(
                "",
                session.queryList(
                        SqlText.loadResource("postgres/column-collation"),
                        result -> result.getString(1),
                        table.toSql(),
                        column,
                        type));
    }

    /** Runs {@code alteration} of {@code column}. A default that is invalid with the new type is dropped, as it was at the source. */
    private void runDespiteDefault(TableName table, String column, SqlAction alteration) throws SQLException {
        SQLException error = dialect.getTransactions().runInSavepoint(alteration);
        if (error == null) {
            return;
        }
        List<String> defaults = DEFAULT_ERROR_STATES.contains(String.valueOf(error.getSQLState()))
                ? dropObjects("postgres/column-default", table, column)
                : List.of();
        if (defaults.isEmpty()) {
            throw error;
        }
        alteration.run();
        for (String sql : defaults) {
            dialect.getTransactions().runInSavepoint(() -> session.executeSql(sql));
        }
    }

    /** Precedes a conversion that replaces values by NULL until the delivery's writes, which a materialized view would keep. */
    void requireNoMaterializedView(TableName table, String column) throws SQLException {
        if (readObjects("postgres/column-views", table.toSql(), column).stream()
                .anyMatch(view -> !view.suspendSql().startsWith(DROP_VIEW))) {
            throw new RejectedWriteException("a materialized view uses column " + column + " of table " + table);
        }
    }

    private void runAlteration(TableName table, String column, SqlAction alteration) throws SQLException {
        String refusal = "a column type of table " + table + " cannot change until ";
        List<Leaf> previousLeaves = readLeaves(table);
        SqlAction despiteChecks = () -> runDespiteChecks(table, column, alteration);
        SqlAction withoutTriggers =
                () -> runSuspended(despiteChecks, "postgres/column-triggers", table.toSql(), column);
        SqlAction withoutViews = () -> runSuspended(withoutTriggers, "postgres/column-views", table.toSql(), column);
        SQLException error = dialect.getTransactions()
                .runInSavepoint(() -> runSuspended(withoutViews, "postgres/column-policies", table.toSql(), column));
        if (error != null && String.valueOf(error.getSQLState()).startsWith(CONSTRAINT_VIOLATION_CLASS)) {
            throw error;
        }
        if (error != null) {
            // The driver's message includes the server's detail, which names the dependent object.
            throw new RejectedWriteException(refusal + "no local object prevents it: "
                    + String.valueOf(error.getMessage()).replaceAll("\\R\\s*", "; "));
        }
        if (!readLeaves(table).equals(previousLeaves)) {
            reloadTable(table, refusal);
        }
    }

    /** Makes the current rows of {@code table} visible to every snapshot, or throws an error that starts with {@code refusal}. */
    void reloadTable(TableName table, String refusal) throws SQLException {
        List<Leaf> leaves = readLeaves(table);
        // Subscribers would receive the TRUNCATE, and their foreign keys could reject it.
        if (session.hasRows(
                TABLE_TREE + "SELECT 1 FROM tree, pg_identify_object_as_address('pg_class'::regclass, id, 0)"
                        + " JOIN pg_publication_tables ON object_names = ARRAY[schemaname, tablename]::text[]",
                table.toSql())) {
            throw new RejectedWriteException(refusal + "the table is removed from its publications");
        }
        SQLException error = dialect.getTransactions()
                .runInSavepoint(() -> runSuspended(
                        () -> runWithoutTriggers(table, () -> freezeRows(leaves)),
                        "postgres/suspended-objects",
                        table.toSql()));
        if (error != null) {
            throw new RejectedWriteException(
                    refusal + "the office can reload the table: " + dialect.describeError(error));
        }
    }

    void runWithoutTriggers(TableName table, SqlAction action) throws SQLException {
        runSuspended(action, "postgres/enabled-triggers", table.toSql());
    }

    /** Runs {@code action}, which writes {@code column}. If a row violates a CHECK constraint, the column's become NOT VALID. */
    void runDespiteChecks(TableName table, String column, SqlAction action) throws SQLException {
        if (dialect.getTransactions().runInSavepoint(action) != null) {
            runSuspended(action, "postgres/column-checks", table.toSql(), column);
        }
    }

    private List<Leaf> readLeaves(TableName table) throws SQLException {
        return session.queryList(
                TABLE_TREE
                        + "SELECT id::text, relfilenode FROM tree JOIN pg_class ON oid = id WHERE relkind = 'r' ORDER BY oid",
                result -> new Leaf(result.getString(1), result.getLong(2)),
                table.toSql());
    }

    List<String> listViews(TableName table, String column) throws SQLException {
        return readObjects("postgres/column-views", table.toSql(), column).stream()
                .filter(view -> view.suspendSql().startsWith(DROP_VIEW))
                .map(view -> view.suspendSql().substring(DROP_VIEW.length()))
                .toList();
    }

    /** Creates the views on {@code column} again, and {@code view} with {@code targetColumn} in its place. */
    void redirectView(TableName table, String column, String targetColumn, String view) throws SQLException {
        List<SuspendedObject> views = new ArrayList<>();
        for (SuspendedObject object : readObjects("postgres/column-views", table.toSql(), column)) {
            views.add(
                    object.suspendSql().equals(DROP_VIEW + view)
                            ? new SuspendedObject(
                                    object.suspendSql(),
                                    new ColumnAliases(session, table)
                                            .redirectColumn(object.restoreSql(), column, targetColumn))
                            : object);
        }
        runSuspended(() -> {}, views);
    }

    /** Drops the objects that the query in {@code resource} returns for {@code column}. Returns the statements that restore them. */
    List<String> dropObjects(String resource, TableName table, String column) throws SQLException {
        List<SuspendedObject> objects = readObjects(resource, table.toSql(), column);
        for (SuspendedObject object : objects) {
            session.executeSql(object.suspendSql());
        }
        return objects.stream().map(SuspendedObject::restoreSql).toList();
    }

    private List<SuspendedObject> readObjects(String resource, Object... parameters) throws SQLException {
        return session.queryList(
                TABLE_TREE + SqlText.loadResource(resource),
                result -> new SuspendedObject(result.getString(1), result.getString(2)),
                parameters);
    }

    /** Runs {@code action} without the objects that the query in {@code resource} returns. */
    private void runSuspended(SqlAction action, String resource, Object... parameters) throws SQLException {
        runSuspended(action, readObjects(resource, parameters));
    }

    private void runSuspended(SqlAction action, List<SuspendedObject> objects) throws SQLException {
        for (SuspendedObject object : objects) {
            session.executeSql(object.suspendSql());
        }
        action.run();
        for (SuspendedObject object : objects.reversed()) {
            session.executeSql(object.restoreSql());
        }
    }

    /** COPY FREEZE requires a TRUNCATE in the same savepoint. */
    private void freezeRows(List<Leaf> leaves) throws SQLException {
        CopyManager manager = session.getConnection().unwrap(PGConnection.class).getCopyAPI();
        for (Leaf leaf : leaves) {
            String table = leaf.sqlName();
            try (FileChannel file =
                    FileOperations.openTemporaryFile(TemporaryFiles.getDirectory(), "slicerelay-", ".copy")) {
                OutputStream output = new BufferedOutputStream(Channels.newOutputStream(file));
                manager.copyOut("COPY " + table + " TO STDOUT", output);
                output.flush();
                session.executeSql("TRUNCATE ONLY " + table);
                manager.copyIn("COPY " + table + " FROM STDIN (FREEZE)", Channels.newInputStream(file.position(0)));
            } catch (IOException e) {
                throw new SQLException(
                        "cannot copy table " + table + " through a temporary file: " + e.getMessage(), e);
            }
        }
    }
}
