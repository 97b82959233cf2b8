package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.List;

/**
 * Triggers that fail a write of the office's session if the action of a foreign key has changed a row.
 *
 * <p>The triggers of one row fire in the order of their names, and that of an action is {@code RI_ConstraintTrigger_a_} and a number.
 * The guards have {@code 0} and {@code z} after that prefix, so that what local triggers write is outside the pair. See
 * journal/bugs/cascading-delivery.md.
 */
final class PostgresActionGuard {
    private static final String MISSING_GUARDS = SqlText.loadResource("postgres/missing-action-guards");
    private static final String FUNCTION =
            SqlText.loadResource("postgres/action-function").replace("%s", RowStatements.ACTION_MESSAGE);

    private PostgresActionGuard() {}

    /** Where keys are equal in any case, a key of the source may cascade a new spelling to replicated rows. */
    static void guardWrites(SqlSession session, BoundSchema schema) throws SQLException {
        if (!schema.getActionKeys().isEmpty()) {
            createGuards(session, schema.getSchema().tables(), List.of("delete", "update"), schema.getReplicatedKeys());
        }
    }

    static void guardDeletes(SqlSession session, List<Table> tables) throws SQLException {
        createGuards(session, tables, List.of("delete"), List.of());
    }

    private static void createGuards(
            SqlSession session, List<Table> tables, List<String> events, List<LocalForeignKey> cascadingKeys)
            throws SQLException {
        List<String> statements = session.queryList(
                MISSING_GUARDS,
                result -> result.getString(1),
                tables.stream().map(Table::namespace).toArray(String[]::new),
                tables.stream().map(Table::name).toArray(String[]::new),
                events.toArray(String[]::new),
                cascadingKeys.stream().map(key -> key.child().toSql()).toArray(String[]::new),
                cascadingKeys.stream().map(LocalForeignKey::name).toArray(String[]::new));
        if (!statements.isEmpty()) {
            session.executeSql(FUNCTION);
        }
        for (String sql : statements) {
            session.executeSql(sql);
        }
    }
}
