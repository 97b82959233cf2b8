package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detaches the local tables that inherit from replicated ones for one migration, whose DDL would drop or convert their values. */
final class InheritanceChildren {
    private static final Logger LOG = LoggerFactory.getLogger(InheritanceChildren.class);

    private final Dialect dialect;
    private final SqlSession session;
    private final SchemaStatements statements;
    private List<Inheritance> inheritances = List.of();

    /** {@code columnNames} is a JSON object with the names of the parent's columns by number. */
    private record Inheritance(long parentId, TableName parent, long childId, String columnNames) {}

    /** {@code previousName} and {@code childType} are null for a new column. */
    private record InheritedColumn(
            String name,
            @Nullable String previousName,
            String type,
            @Nullable String childType,
            boolean notNull) {}

    InheritanceChildren(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
        statements = dialect.getSchemaStatements();
    }

    /** ONLY would exclude every row of a partitioned table. */
    static String readRowSource(SqlSession session, TableName table) throws SQLException {
        return (session.hasRows("SELECT 1 FROM pg_class WHERE oid = ?::regclass AND relkind = 'r'", table.toSql())
                        ? "ONLY "
                        : "")
                + table.toSql();
    }

    void detachChildren(List<TableName> tables) throws SQLException {
        if (tables.isEmpty()) {
            return;
        }
        inheritances = session.queryList(
                SqlText.loadResource("postgres/inheritance-children"),
                result -> new Inheritance(
                        result.getLong(1),
                        new TableName(result.getString(2), result.getString(3)),
                        result.getLong(4),
                        result.getString(5)),
                tables.stream().map(TableName::namespace).toArray(String[]::new),
                tables.stream().map(TableName::name).toArray(String[]::new));
        statements.lockTables(inheritances.stream().map(Inheritance::parent).collect(Collectors.toSet()));
        for (Inheritance inheritance : inheritances) {
            statements.alterTable(
                    readName(inheritance.childId()),
                    "NO INHERIT " + inheritance.parent().toSql());
        }
    }

    /** A child stays detached if it cannot get the parent's columns with all its values. */
    void attachChildren() throws SQLException {
        for (Inheritance inheritance : inheritances) {
            // The migration may have dropped a child that was replicated.
            if (!session.hasRows("SELECT 1 FROM pg_class WHERE oid = ?::oid", inheritance.childId())) {
                continue;
            }
            TableName child = readName(inheritance.childId());
            TableName parent = readName(inheritance.parentId());
            SQLException error = dialect.getTransactions().runInSavepoint(() -> {
                // A replicated child has had its own migration.
                if (!PostgresSchemaStatements.isWatched(session, child)) {
                    migrateColumns(inheritance, child);
                }
                statements.alterTable(child, "INHERIT " + parent.toSql());
            });
            if (error != null) {
                LOG.warn(
                        "Local table {} keeps its rows, but no longer inherits from {}, whose columns have changed: {}",
                        child,
                        parent,
                        dialect.describeError(error));
            }
        }
    }

    private void migrateColumns(Inheritance inheritance, TableName child) throws SQLException {
        List<InheritedColumn> columns = session.queryList(
                SqlText.loadResource("postgres/inherited-columns"),
                result -> new InheritedColumn(
                        result.getString(1),
                        result.getString(2),
                        result.getString(3),
                        result.getString(4),
                        result.getBoolean(5)),
                inheritance.columnNames(),
                inheritance.childId(),
                inheritance.parentId());
        // Columns may have swapped their names.
        for (InheritedColumn column : columns) {
            if (column.previousName() != null && !column.previousName().equals(column.name())) {
                statements.renameColumn(child, column.previousName(), SqlText.OWN_PREFIX + columns.indexOf(column));
            }
        }
        for (InheritedColumn column : columns) {
            String name = SqlText.quoteName(column.name());
            if (column.previousName() == null) {
                statements.alterTable(child, "ADD COLUMN IF NOT EXISTS " + name + " " + column.type());
            } else if (!column.previousName().equals(column.name())) {
                statements.renameColumn(child, SqlText.OWN_PREFIX + columns.indexOf(column), column.name());
            }
            if (column.childType() != null && !column.childType().equals(column.type())) {
                retypeColumn(child, column);
            }
            if (column.notNull()) {
                statements.alterTable(child, "ALTER COLUMN " + name + " SET NOT NULL");
            }
        }
    }

    private void retypeColumn(TableName child, InheritedColumn column) throws SQLException {
        String conversion = PostgresConversions.formatConversion(column.name(), column.type());
        String intermediateType = column.type().matches("numeric\\(.*\\)") ? "::" : "::text::";
        if (session.hasRows("SELECT 1 FROM " + child.toSql() + " WHERE " + conversion + intermediateType
                + column.childType() + "::text IS DISTINCT FROM " + SqlText.quoteName(column.name()) + "::text")) {
            throw new RejectedWriteException(
                    "type " + column.type() + " cannot hold a value of column " + column.name());
        }
        new TableRewrite(dialect).retypeColumn(child, column.name(), column.type(), conversion);
    }

    private TableName readName(long tableId) throws SQLException {
        return session.queryList(
                        "SELECT nspname, relname FROM pg_class t JOIN pg_namespace n ON n.oid = relnamespace WHERE t.oid = ?::oid",
                        result -> new TableName(result.getString(1), result.getString(2)),
                        tableId)
                .getFirst();
    }
}
