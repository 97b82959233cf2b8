package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** The transactions of a PostgreSQL connection. */
final class PostgresTransactions extends Transactions {
    private static final String DEFER_CONSTRAINTS = "SET CONSTRAINTS ALL DEFERRED";
    private static final String CATALOG_VERSION_QUERY = SqlText.loadResource("postgres/catalog-version");

    private final PostgresRowStatements rowStatements;
    /** Whether the last catalog version had a constraint that is DEFERRABLE INITIALLY IMMEDIATE. */
    private boolean needsDeferral;

    private boolean mustDisableRowSecurity;
    private List<Table> watchedTables = List.of();

    PostgresTransactions(Dialect dialect, PostgresRowStatements rowStatements) {
        super(dialect);
        this.rowStatements = rowStatements;
    }

    @Override
    public void watchTables(List<Table> tables) {
        watchedTables = tables;
    }

    /** Also defers any constraint that has become deferrable. */
    long readCatalogVersion() throws SQLException {
        try (ResultSet result = session.bindParameters(
                        CATALOG_VERSION_QUERY,
                        watchedTables.stream().map(Table::namespace).toArray(String[]::new),
                        watchedTables.stream().map(Table::name).toArray(String[]::new))
                .executeQuery()) {
            result.next();
            if (result.getBoolean(2) && !needsDeferral) {
                session.executeUpdate(DEFER_CONSTRAINTS);
            }
            needsDeferral = result.getBoolean(2);
            if (result.getBoolean(3)) {
                checkRowSecurity();
            }
            return result.getLong(1);
        }
    }

    /** A change of policies needs a lock that conflicts with every statement, so a check after the writes covers all of them. */
    private void checkRowSecurity() throws SQLException {
        RowSecurity security = RowSecurity.readState(session, watchedTables);
        if (security.isEnabled() && security.filteredTable() != null) {
            mustDisableRowSecurity = true;
            throw new RejectedWriteException(
                    "a row-level security policy of table " + security.filteredTable() + " may hide rows");
        }
        security.updateSetting(session);
    }

    @Override
    public void beginTransaction(ForeignKeys foreignKeys, Workload workload) throws SQLException {
        discardStaleFunctions();
        if (workload == Workload.LOAD) {
            rowStatements.prepareLoad();
        }
        if (needsDeferral) {
            session.executeUpdate(DEFER_CONSTRAINTS);
        }
    }

    /** PL/pgSQL keeps the types of record fields and of {@code %TYPE} variables until the session ends, even after DISCARD ALL. */
    private void discardStaleFunctions() throws SQLException {
        if (session.getConnection().unwrap(BaseConnection.class).getTransactionState() == TransactionState.IDLE
                && session.pollStaleFunctions()
                && session.hasRows("SELECT 1 FROM pg_proc JOIN pg_language l ON l.oid = prolang"
                        + " WHERE lanispl AND proname <> '_slicerelay_notify'")) {
            try {
                session.replaceConnection();
            } catch (ConfigurationException e) {
                throw new SQLException(e.getMessage(), e);
            }
        }
    }

    @Override
    public void excludeWriters(List<Table> tables) throws SQLException {
        TableLocks.lockTables(
                session, tables.stream().map(dialect::getTableName).toList(), "EXCLUSIVE");
    }

    @Override
    public boolean hasConcurrentWriters() {
        return true;
    }

    @Override
    public boolean canMaskViolations() {
        return false;
    }

    @Override
    public void deferForeignKeys() {
        // beginTransaction has deferred them.
    }

    @Override
    public SqlAction makeLocalConstraintsImmediate(BoundSchema schema) throws SQLException {
        session.executeSql("SET CONSTRAINTS ALL IMMEDIATE");
        List<String> keyNames = schema.getReplicatedKeys().stream()
                .filter(LocalForeignKey::deferrable)
                .map(key -> new TableName(key.child().namespace(), key.name()).toSql())
                .toList();
        // A name denotes every constraint that has it in a schema, and one of them may not be deferrable.
        if (!keyNames.isEmpty()
                && runInSavepoint(() ->
                                session.executeSql("SET CONSTRAINTS " + String.join(", ", keyNames) + " DEFERRED"))
                        != null) {
            makeOtherConstraintsImmediate(keyNames);
        }
        return () -> {};
    }

    private void makeOtherConstraintsImmediate(List<String> deferredNames) throws SQLException {
        session.executeUpdate(DEFER_CONSTRAINTS);
        for (String name : session.queryList(
                "SELECT DISTINCT nspname, conname FROM pg_constraint JOIN pg_namespace n ON n.oid = connamespace"
                        + " WHERE condeferrable AND has_schema_privilege(n.oid, 'USAGE') AND NOT pg_is_other_temp_schema(n.oid)",
                result -> new TableName(result.getString(1), result.getString(2)).toSql())) {
            if (!deferredNames.contains(name)) {
                session.executeSql("SET CONSTRAINTS " + name + " IMMEDIATE");
            }
        }
    }

    @Override
    public boolean canDeferLocalConstraints() {
        return true;
    }

    @Override
    public void deferLocalConstraints() throws SQLException {
        session.executeUpdate(DEFER_CONSTRAINTS);
    }

    @Override
    public boolean prepareDeferredFailure() throws SQLException {
        return runInSavepoint(() -> session.executeSql("CREATE TEMP TABLE IF NOT EXISTS " + DEFERRED_FAILURE
                        + " (id integer UNIQUE DEFERRABLE INITIALLY DEFERRED) ON COMMIT DROP"))
                == null;
    }

    @Override
    public void queueDeferredFailure() throws SQLException {
        session.executeSql("INSERT INTO pg_temp." + DEFERRED_FAILURE + " VALUES (1), (1)");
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
        if (mustDisableRowSecurity) {
            mustDisableRowSecurity = false;
            session.executeSql("SET row_security = off");
            session.getConnection().commit();
        }
    }

    @Override
    public long markRowChanges() {
        return 0;
    }

    @Override
    public boolean isUnchangedSince(long mark) {
        return false;
    }
}
