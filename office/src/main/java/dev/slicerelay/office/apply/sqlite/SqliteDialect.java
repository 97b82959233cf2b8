package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.dialect.AmountStorage;
import dev.slicerelay.office.apply.dialect.BulkMode;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.LocalValueSyntax;
import dev.slicerelay.office.apply.dialect.OutboxStatements;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.dialect.WriteMonitor;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.schema.DigitsColumns;
import dev.slicerelay.office.apply.sqlite.schema.SqliteSchemaStatements;
import dev.slicerelay.office.apply.sqlite.session.NativeStatement;
import dev.slicerelay.office.apply.sqlite.storage.IntegrityCheck;
import dev.slicerelay.office.apply.sqlite.storage.WriteAheadLog;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import dev.slicerelay.office.apply.sqlite.values.SqliteFunctions;
import dev.slicerelay.office.apply.sqlite.values.SqliteValueCodec;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** A connection to a SQLite office database. */
final class SqliteDialect implements Dialect {

    private final SqlSession session;
    private final Surrogates surrogates;
    private final DigitsColumns digitsColumns;
    private final SqliteRowStatements rowStatements;
    private final SqliteWriteMonitor monitor;
    private final SqliteTransactions transactions;

    SqliteDialect(SqlSession session, Surrogates surrogates, @Nullable Path writtenFile) throws SQLException {
        this.session = session;
        this.surrogates = surrogates;
        SqliteFunctions.registerFunctions(session);
        digitsColumns = new DigitsColumns(this);
        Charset encoding = session.queryList("PRAGMA encoding", result -> Charset.forName(result.getString(1)))
                .getFirst();
        rowStatements = new SqliteRowStatements(this, new SqliteValueCodec(surrogates, encoding), digitsColumns);
        monitor = new SqliteWriteMonitor(this);
        transactions = new SqliteTransactions(this, rowStatements, monitor, writtenFile);
    }

    Surrogates getSurrogates() {
        return surrogates;
    }

    WriteAheadLog getLog() {
        return transactions.getLog();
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
        return new SqliteSchemaStatements(this);
    }

    @Override
    public AmountStorage getAmountStorage() {
        return digitsColumns;
    }

    @Override
    public LocalValueSyntax getLocalValueSyntax() {
        return new SqliteLocalValueSyntax();
    }

    @Override
    public OutboxStatements createOutboxStatements() {
        return new SqliteOutboxStatements(session);
    }

    @Override
    public SqliteTransactions getTransactions() {
        return transactions;
    }

    @Override
    public BulkMode getBulkMode() {
        return new SqliteBulkMode(session);
    }

    @Override
    public TableName getTableName(Table table) {
        return new TableName("", table.getDisplayName());
    }

    @Override
    public LocalCatalog readCatalog() throws SQLException {
        return new LocalCatalog(session, "sqlite", SqliteSyntax.NAME_ORDER);
    }

    @Override
    public long readCatalogVersion() throws SQLException {
        return new NativeStatement(session.prepareStatement("PRAGMA schema_version")).queryLong(0);
    }

    @Override
    public WriteMonitor getWriteMonitor() {
        return monitor;
    }

    @Override
    public List<Warning> pollStorageWarnings() throws SQLException {
        return getLog().checkpointer().pollWarnings();
    }

    @Override
    public void checkTableStorage(TableName table, IndexCheck check, BooleanSupplier isCancelled) throws SQLException {
        IntegrityCheck.checkTable(session, table, check, isCancelled);
    }

    @Override
    public void checkWritableStorage() throws SQLException {
        // A CHECK constraint may need a function of the application.
        rowStatements.runWithoutChecks(() -> IntegrityCheck.checkFreePages(session));
    }

    @Override
    public ErrorClass classifyError(SQLException error) {
        if (!(error instanceof SQLiteException sqliteError)) {
            return error instanceof RejectedWriteException ? ErrorClass.REFUSAL : ErrorClass.TRANSIENT;
        }
        return switch (sqliteError.getResultCode()) {
            case SQLITE_CONSTRAINT_UNIQUE, SQLITE_CONSTRAINT_PRIMARYKEY -> ErrorClass.CONFLICT;
            // A trigger has found a full-text index inconsistent with its content. The file is intact.
            case SQLITE_CORRUPT_VTAB -> ErrorClass.REFUSAL;
            case SQLITE_CONSTRAINT_TRIGGER ->
                describeError(error).startsWith(SqliteTriggerGuard.UNIQUE_MESSAGE)
                        ? ErrorClass.CONFLICT
                        : ErrorClass.REFUSAL;
            default ->
                switch (SQLiteErrorCode.getErrorCode(error.getErrorCode())) {
                    // SQLITE_ERROR includes the run-time errors of triggers and expressions, such as malformed JSON.
                    case SQLITE_CONSTRAINT, SQLITE_MISMATCH, SQLITE_TOOBIG, SQLITE_ERROR -> ErrorClass.REFUSAL;
                    default -> ErrorClass.TRANSIENT;
                };
        };
    }

    /** The driver's messages have the form {@code [SQLITE_CODE] description (SQLite's message)}. */
    @Override
    public String describeError(SQLException error) {
        String message = String.valueOf(error.getMessage());
        int start = message.indexOf('(') + 1;
        return start > 0 && message.startsWith("[SQLITE_") && message.endsWith(")")
                ? message.substring(start, message.length() - 1)
                : message;
    }

    @Override
    public void close() throws SQLException {
        transactions.closeConnection();
    }
}
