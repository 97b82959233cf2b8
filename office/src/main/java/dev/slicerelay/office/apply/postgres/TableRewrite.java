package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/**
 * Keeps a table's rows visible to open transactions when ALTER TABLE rewrites it.
 *
 * <p>A rewrite gives every row the rewriting transaction's id, so an earlier snapshot finds the table empty. The rows are
 * therefore reloaded with COPY FREEZE, which makes them visible to all snapshots, before the delivery changes any. That is
 * correct for snapshots taken since the last delivery, and {@link #awaitOlderSnapshots} excludes the others.
 */
final class TableRewrite {
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(5);
    private static final String FILE_NODE_QUERY = "SELECT relfilenode FROM pg_class WHERE oid = ?::regclass";

    private final Dialect dialect;
    private final SqlSession session;

    private record SuspendedObject(String suspendSql, String restoreSql) {}

    TableRewrite(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    /** Waits for the transactions that may not see the last delivery. Call it before taking a lock that blocks readers. */
    void awaitOlderSnapshots() throws SQLException {
        long deadline = System.nanoTime() + SNAPSHOT_TIMEOUT.toNanos();
        for (String transaction :
                session.queryList(SqlText.loadResource("postgres/older-snapshots"), result -> result.getString(1))) {
            long processId;
            while ((processId = session.queryLong(
                            "SELECT coalesce(min(pid), 0) FROM pg_locks WHERE virtualtransaction = ?", transaction))
                    != 0) {
                if (System.nanoTime() - deadline > 0) {
                    throw new SQLException(
                            "a column type cannot change until the open transaction of process " + processId + " ends");
                }
                session.executeSql("SELECT pg_sleep(0.02)");
            }
        }
    }

    /** Runs {@code alteration}, and reloads {@code table} if that has rewritten it. Throws if it cannot. */
    void runAlteration(TableName table, SqlSession.SqlAction alteration) throws SQLException {
        long fileNode = session.queryLong(FILE_NODE_QUERY, table.toSql());
        alteration.run();
        if (session.queryLong(FILE_NODE_QUERY, table.toSql()) == fileNode) {
            return;
        }
        // Subscribers would receive the TRUNCATE, and their foreign keys could reject it.
        if (session.hasRows(
                "SELECT 1 FROM pg_publication_tables WHERE schemaname = ? AND tablename = ?",
                table.namespace(),
                table.name())) {
            throw new SQLException("a column type of table " + table
                    + " cannot change until the table is removed from its publications");
        }
        SQLException error = dialect.runInSavepoint(() -> freezeRows(table.toSql()));
        if (error != null) {
            throw new SQLException("a column type of table " + table
                    + " cannot change until the office can reload the table: " + dialect.describeError(error));
        }
    }

    /** COPY FREEZE requires a TRUNCATE in the same savepoint. */
    private void freezeRows(String table) throws SQLException {
        List<SuspendedObject> objects = session.queryList(
                SqlText.loadResource("postgres/suspended-objects"),
                result -> new SuspendedObject(result.getString(1), result.getString(2)),
                table);
        for (SuspendedObject object : objects) {
            session.executeSql(object.suspendSql());
        }
        CopyManager manager = session.getConnection().unwrap(PGConnection.class).getCopyAPI();
        try (FileChannel file = FileChannel.open(
                Files.createTempFile("slicerelay-", ".copy"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            OutputStream output = new BufferedOutputStream(Channels.newOutputStream(file));
            manager.copyOut("COPY " + table + " TO STDOUT", output);
            output.flush();
            session.executeSql("TRUNCATE ONLY " + table);
            manager.copyIn("COPY " + table + " FROM STDIN (FREEZE)", Channels.newInputStream(file.position(0)));
        } catch (IOException e) {
            throw new SQLException("cannot copy table " + table + " through a temporary file: " + e.getMessage(), e);
        }
        for (SuspendedObject object : objects) {
            session.executeSql(object.restoreSql());
        }
    }
}
