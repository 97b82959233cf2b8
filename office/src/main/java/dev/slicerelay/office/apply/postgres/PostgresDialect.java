package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.BulkMode;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.LocalValueSyntax;
import dev.slicerelay.office.apply.dialect.OutboxStatements;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.dialect.Transactions;
import dev.slicerelay.office.apply.dialect.UserTypes;
import dev.slicerelay.office.apply.dialect.WriteMonitor;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Transactions and errors of a PostgreSQL office database. */
final class PostgresDialect implements Dialect {
    /** Connection, transaction state, rollback, resources, object state, operator, system and internal errors. */
    private static final Set<String> TRANSIENT_CLASSES = Set.of("08", "25", "40", "53", "55", "57", "58", "XX");
    /** The errors of {@link #TRANSIENT_CLASSES} that a function raises for the same row in every attempt, as currval or an extension does. */
    private static final Set<String> FUNCTION_ERROR_STATES = Set.of("25001", "55000", "55006", "55P02", "XX000");

    /** Foreign key, restrict, unique and exclusion violations. */
    private static final Set<String> CONFLICT_STATES = Set.of("23503", "23001", "23505", "23P01");

    /** All of class 42 except a missing privilege, and an error without a state. */
    private static final Pattern INPUT_ERROR_STATE = Pattern.compile("42(?!501)...|XX000");

    /** The server's source files that compile statements, run DDL or read the catalog. None has an input function. */
    private static final Pattern STATEMENT_ERROR_FILE = Pattern.compile(
            "(scan\\.l|gram\\.y|(analyze|parse_(?!type)\\w+|rewrite[A-Z]\\w+|plan\\w+|\\w+cmds|pg_\\w+|heap\\w*|index|dependency"
                    + "|objectaddress|aclchk|trigger|view|relation|\\w*cache|exec[A-Z]\\w+)\\.c)");

    private final SqlSession session;
    private final PostgresRowStatements rowStatements;
    private final LocalWrites localWrites;
    private final PostgresUserTypes userTypes = new PostgresUserTypes(this);

    private final PostgresTransactions transactions;

    PostgresDialect(SqlSession session, PostgresValueCodec codec) {
        this.session = session;
        localWrites = new LocalWrites(session);
        rowStatements = new PostgresRowStatements(this, codec);
        transactions = new PostgresTransactions(this, rowStatements);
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
        return new PostgresSchemaStatements(this, userTypes);
    }

    @Override
    public UserTypes getUserTypes() {
        return userTypes;
    }

    @Override
    public LocalValueSyntax getLocalValueSyntax() {
        return new PostgresLocalValueSyntax();
    }

    @Override
    public OutboxStatements createOutboxStatements() {
        return new PostgresOutboxStatements(this);
    }

    @Override
    public Transactions getTransactions() {
        return transactions;
    }

    @Override
    public BulkMode getBulkMode() {
        return new PostgresBulkMode(session);
    }

    @Override
    public TableName getTableName(Table table) {
        return new TableName(table.namespace(), table.name());
    }

    @Override
    public String readRowSource(TableName table) throws SQLException {
        return InheritanceChildren.readRowSource(session, table);
    }

    @Override
    public SqlSession.SqlAction detachInheritanceChildren(List<Table> tables) throws SQLException {
        InheritanceChildren children = new InheritanceChildren(this);
        children.detachChildren(tables.stream().map(this::getTableName).toList());
        return children::attachChildren;
    }

    @Override
    public LocalCatalog readCatalog() throws SQLException {
        return new LocalCatalog(session, "postgres", Comparator.naturalOrder());
    }

    @Override
    public long readCatalogVersion() throws SQLException {
        return transactions.readCatalogVersion();
    }

    @Override
    public WriteMonitor getWriteMonitor() {
        return localWrites;
    }

    @Override
    public ErrorClass classifyError(SQLException error) {
        ServerErrorMessage message = getServerMessage(error);
        if (message == null) {
            return error instanceof RejectedWriteException ? ErrorClass.REFUSAL : ErrorClass.TRANSIENT;
        }
        String state = String.valueOf(message.getSQLState());
        if ("exec_stmt_raise".equals(message.getRoutine())
                || (FUNCTION_ERROR_STATES.contains(state) && message.getWhere() != null)
                || isInputError(state, message)) {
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

    /** An input function may report invalid text with any SQLSTATE, as ltree and tsquery do with 42601, and hstore with XX000. */
    private static boolean isInputError(String state, ServerErrorMessage message) {
        return message.getPosition() == 0
                && INPUT_ERROR_STATE.matcher(state).matches()
                && !STATEMENT_ERROR_FILE
                        .matcher(String.valueOf(message.getFile()))
                        .matches();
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
