package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.UserType;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** The office's counterparts of the source's enums, which the table {@code _slicerelay_enum} lists. The caller provides the transaction. */
final class LocalEnums {
    private final Dialect dialect;
    private final SqlSession session;

    /** {@code sqlName} has the form of {@link LocalTable.LocalColumn#type}. The user has created an {@code adopted} enum. */
    record LocalEnum(TableName sourceName, String sqlName, TableName name, boolean adopted, List<String> labels) {}

    LocalEnums(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    static TableName getSourceName(UserType type) {
        return new TableName(type.namespace(), type.name());
    }

    /** Returns the enums of {@code schema} by name. */
    static Map<TableName, UserType> listSourceEnums(Schema schema) {
        return schema.tables().stream()
                .flatMap(table -> table.columns().stream())
                .filter(Column::hasEnumType)
                .map(column -> Objects.requireNonNull(column.userType()))
                .collect(Collectors.toMap(
                        LocalEnums::getSourceName, type -> type, (first, _) -> first, LinkedHashMap::new));
    }

    /** Returns the enums by their name at the source. */
    Map<TableName, LocalEnum> readEnums() throws SQLException {
        if (!session.hasRows("SELECT 1 WHERE to_regclass('_slicerelay_enum') IS NOT NULL")) {
            return Map.of();
        }

        return session
                .queryList(
                        SqlText.loadResource("postgres/enums"),
                        result -> new LocalEnum(
                                new TableName(result.getString(1), result.getString(2)),
                                result.getString(3),
                                new TableName(result.getString(4), result.getString(5)),
                                result.getBoolean(6),
                                List.of((String[]) result.getArray(7).getArray())))
                .stream()
                .collect(Collectors.toMap(LocalEnum::sourceName, local -> local));
    }

    /** Adopts or creates the counterpart of {@code type}. It gets none if the database's encoding lacks a character of a label. */
    void addEnum(UserType type) throws SQLException {
        SQLException error = dialect.getTransactions().runInSavepoint(() -> {
            String[] labels = type.getLabelTexts().toArray(String[]::new);
            if (session.executeUpdate(
                            SqlText.loadResource("postgres/adopt-enum"), type.namespace(), type.name(), labels)
                    == 0) {
                PostgresSchemaStatements.createNamespace(session, type.namespace());
                createEnum(type, getSourceName(type).toSql());
            }
        });
        if (error != null) {
            dialect.getTransactions().runInSavepoint(() -> createEnum(type, generateName()));
        }
    }

    private void createEnum(UserType type, String sqlName) throws SQLException {
        session.executeSql("CREATE TYPE " + sqlName + " AS ENUM ("
                + SqlText.joinEach(type.getLabelTexts(), ", ", dialect.getLocalValueSyntax()::quoteLiteral) + ")");
        session.executeUpdate(
                "INSERT INTO _slicerelay_enum VALUES (?, ?, ?::regtype, false)",
                type.namespace(),
                type.name(),
                sqlName);
    }

    /** Follows a rename at the source. The type keeps its local name if the new one is in use. */
    void renameEnum(LocalEnum local, TableName name) throws SQLException {
        session.executeUpdate(
                "UPDATE _slicerelay_enum SET source_namespace = ?, source_name = ? WHERE local_type = ?::regtype",
                name.namespace(),
                name.name(),
                local.sqlName());
        dialect.getTransactions().runInSavepoint(() -> {
            TableName temporary = releaseName(local);
            PostgresSchemaStatements.createNamespace(session, name.namespace());
            session.executeSql(
                    "ALTER TYPE " + temporary.toSql() + " SET SCHEMA " + SqlText.quoteName(name.namespace()));
            renameType(new TableName(name.namespace(), temporary.name()), name.name());
        });
    }

    /** Gives {@code local} a generated name, and returns it. */
    TableName releaseName(LocalEnum local) throws SQLException {
        String name = generateName();
        renameType(local.name(), name);
        return new TableName(local.name().namespace(), name);
    }

    /** Creates {@code type} under the name of {@code local}, which it drops after {@code conversion} has moved the columns. */
    void replaceEnum(LocalEnum local, UserType type, SqlAction conversion) throws SQLException {
        unregisterEnum(local);
        TableName previous = releaseName(local);
        createEnum(type, local.name().toSql());
        conversion.run();
        session.executeSql("DROP TYPE " + previous.toSql());
    }

    void dropIfUnused(LocalEnum local) throws SQLException {
        dialect.getTransactions().runInSavepoint(() -> {
            unregisterEnum(local);
            session.executeSql("DROP TYPE " + local.sqlName());
        });
    }

    private void unregisterEnum(LocalEnum local) throws SQLException {
        session.executeUpdate("DELETE FROM _slicerelay_enum WHERE local_type = ?::regtype", local.sqlName());
    }

    private void renameType(TableName type, String name) throws SQLException {
        session.executeSql("ALTER TYPE " + type.toSql() + " RENAME TO " + SqlText.quoteName(name));
    }

    private static String generateName() {
        return SqlText.OWN_PREFIX + "enum_"
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }
}
