package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.LocalValueSyntax;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.dialect.WriteMonitor;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Transactions and errors of a PostgreSQL office database. */
final class PostgresDialect implements Dialect {
    /** Connection, transaction state, rollback, resources, object state, operator, system and internal errors. */
    private static final Set<String> TRANSIENT_CLASSES = Set.of("08", "25", "40", "53", "55", "57", "58", "XX");
    /** Foreign key, restrict, unique and exclusion violations. */
    private static final Set<String> CONFLICT_STATES = Set.of("23503", "23001", "23505", "23P01");

    private static final String DEFER_CONSTRAINTS = "SET CONSTRAINTS ALL DEFERRED";
    private static final String CATALOG_VERSION_QUERY = SqlText.loadResource("postgres/catalog-version");

    private final SqlSession session;
    private final PostgresRowStatements rowStatements;
    private final LocalWrites localWrites;

    /** Whether the last catalog version had a constraint that is DEFERRABLE INITIALLY IMMEDIATE. */
    private boolean needsDeferral;

    PostgresDialect(SqlSession session, PostgresValueCodec codec) {
        this.session = session;
        localWrites = new LocalWrites(session);
        rowStatements = new PostgresRowStatements(this, codec);
    }

    @Override
    public SqlSession getSession() {
        return session;
    }

    @Override
    public RowStatements getRowStatements() {
        return rowStatements;
    }

    @Override
    public SchemaStatements getSchemaStatements() {
        return new PostgresSchemaStatements(this);
    }

    @Override
    public LocalValueSyntax getLocalValueSyntax() {
        return new PostgresLocalValueSyntax();
    }

    @Override
    public TableName getTableName(Table table) {
        return new TableName(table.namespace(), table.name());
    }

    @Override
    public boolean hasStateTable() throws SQLException {
        return session.hasRows("SELECT 1 WHERE to_regclass('_slicerelay_state') IS NOT NULL");
    }

    @Override
    public boolean hasUnicodeEncoding() throws SQLException {
        return "UTF8".equals(session.getConnection().unwrap(PGConnection.class).getParameterStatus("server_encoding"));
    }

    @Override
    public LocalCatalog readCatalog() throws SQLException {
        return new LocalCatalog(session, "postgres", Comparator.naturalOrder());
    }

    @Override
    public long readCatalogVersion() throws SQLException {
        try (ResultSet result = session.prepareStatement(CATALOG_VERSION_QUERY).executeQuery()) {
            result.next();
            if (result.getBoolean(2) && !needsDeferral) {
                session.executeUpdate(DEFER_CONSTRAINTS);
            }
            needsDeferral = result.getBoolean(2);
            return result.getLong(1);
        }
    }

    @Override
    public boolean hasConcurrentWriters() {
        return true;
    }

    @Override
    public WriteMonitor getWriteMonitor() {
        return localWrites;
    }

    @Override
    public boolean canMaskViolations() {
        return false;
    }

    @Override
    public boolean hasUndetectedOrphan(LocalForeignKey key) {
        return false;
    }

    @Override
    public boolean allowsBulkMode() throws SQLException {
        // The query needs has_parameter_privilege.
        return session.getConnection().getMetaData().getDatabaseMajorVersion() >= 15
                && session.hasRows(SqlText.loadResource("postgres/allows-bulk-mode"));
    }

    /** Without its foreign key trigger, an insert does not lock its parent. Table locks exclude other writers instead. */
    @Override
    public void beginBulkMode() throws SQLException {
        List<String> parents = session.queryList(
                "SELECT DISTINCT confrelid::regclass::text FROM pg_constraint WHERE contype = 'f'",
                result -> result.getString(1));
        try {
            if (!parents.isEmpty()) {
                session.executeSql("LOCK " + String.join(", ", parents) + " IN SHARE ROW EXCLUSIVE MODE");
            }
        } catch (SQLException e) {
            throw new RejectedWriteException("cannot lock the referenced tables for bulk mode: " + describeError(e));
        }
        session.executeSql("SET LOCAL session_replication_role = replica");
    }

    @Override
    public boolean canDropIndexes() {
        return false;
    }

    @Override
    public boolean hasOrphanInBulkMode(LocalForeignKey key) throws SQLException {
        session.executeSql(
                "SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on; SET LOCAL enable_nestloop = off");
        long orphanCount = session.queryLong("SELECT count(*) FROM "
                + key.child().toSql() + " c WHERE "
                + SqlText.joinEach(
                        key.childColumns(), "", column -> "num_nulls(c." + SqlText.quoteName(column) + ") = 0 AND ")
                + "NOT EXISTS (SELECT FROM " + key.parent().toSql() + " p WHERE " + key.formatJoin("c") + ")");
        session.executeSql(
                "SET LOCAL enable_seqscan = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_nestloop = on");
        return orphanCount > 0;
    }

    @Override
    public void prepareLoad() {
        rowStatements.prepareLoad();
    }

    @Override
    public void beginTransaction(boolean suspendForeignKeys) throws SQLException {
        if (needsDeferral) {
            session.executeUpdate(DEFER_CONSTRAINTS);
        }
    }

    @Override
    public void excludeWriters(List<Table> tables) throws SQLException {
        TableLocks.lockTables(session, tables.stream().map(this::getTableName).toList(), "EXCLUSIVE");
    }

    @Override
    public void deferForeignKeys() {
        // beginTransaction has deferred them.
    }

    @Override
    public SqlAction makeLocalConstraintsImmediate(BoundSchema schema) throws SQLException {
        session.executeSql("SET CONSTRAINTS ALL IMMEDIATE");
        for (LocalForeignKey key : schema.getReplicatedKeys()) {
            if (key.deferrable()) {
                session.executeSql(
                        "SET CONSTRAINTS " + new TableName(key.child().namespace(), key.name()).toSql() + " DEFERRED");
            }
        }
        return () -> {};
    }

    @Override
    public void commitTransaction() throws SQLException {
        rowStatements.endTransaction();
        session.getConnection().commit();
    }

    @Override
    public void rollbackTransaction() throws SQLException {
        rowStatements.endTransaction();
        session.getConnection().rollback();
    }

    @Override
    public long markRowChanges() {
        return 0;
    }

    @Override
    public boolean isUnchangedSince(long mark) {
        return false;
    }

    /** Each attempt costs round trips. With two parts, a batch in which every row fails would cost twice as much. */
    @Override
    public int getRetryPartSize(int batchSize) {
        return Math.ceilDiv(batchSize, 16);
    }

    @Override
    public ErrorClass classifyDriverError(SQLException error) {
        ServerErrorMessage message = getServerMessage(error);
        if (message == null) {
            return ErrorClass.TRANSIENT;
        }
        String state = String.valueOf(message.getSQLState());
        if ("exec_stmt_raise".equals(message.getRoutine())) {
            return ErrorClass.REFUSAL;
        }
        if (TRANSIENT_CLASSES.contains(state.substring(0, 2))) {
            return ErrorClass.TRANSIENT;
        }
        if (state.startsWith("42") && message.getWhere() == null) {
            return ErrorClass.STATEMENT;
        }
        return CONFLICT_STATES.contains(state) ? ErrorClass.CONFLICT : ErrorClass.REFUSAL;
    }

    @Override
    public String describeError(SQLException error) {
        ServerErrorMessage message = getServerMessage(error);
        return String.valueOf(message == null ? error.getMessage() : message.getMessage());
    }

    private static @Nullable ServerErrorMessage getServerMessage(SQLException error) {
        return error instanceof PSQLException postgresError ? postgresError.getServerErrorMessage() : null;
    }

    @Override
    public void close() throws SQLException {
        session.close();
    }
}
