package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties the tables whose new key the office cannot compute, so that the delivery can fill them again. Local foreign keys to them
 * are suspended meanwhile. A row that does not return cannot be retained, because it has no value for the new key.
 */
final class TableReloads {
    private static final Logger LOG = LoggerFactory.getLogger(TableReloads.class);

    private final Dialect dialect;
    private final List<TableMapping> mappings;
    private final List<SuspendedKey> suspendedKeys = new ArrayList<>();

    private record SuspendedKey(LocalForeignKey key, SqlAction restoreAction) {}

    TableReloads(Dialect dialect, List<TableMapping> mappings) {
        this.dialect = dialect;
        this.mappings = mappings;
    }

    /** Precedes all renames, and all changes of the columns of {@code stored}. */
    void emptyTables(Schema stored) throws SQLException {
        for (TableMapping mapping : mappings) {
            if (mapping.reloaded() && mapping.previous() != null) {
                LocalTable table = mapping.local();
                for (LocalForeignKey key : dialect.readCatalog().getForeignKeysTo(table.name())) {
                    suspendForeignKey(key);
                }
                new LocalValues(dialect).saveWhere(mapping.previous(), table, "true");
                dialect.getRowStatements()
                        .runGuarded(
                                table.hasTriggers() ? bindKeptTables(stored) : List.of(),
                                () -> dialect.getSession()
                                        .executeSql(
                                                "DELETE FROM " + table.name().toSql()));
            }
        }
    }

    /** Follows the delivery's writes. */
    void restoreForeignKeys() throws SQLException {
        for (SuspendedKey suspended : suspendedKeys) {
            LocalForeignKey key = suspended.key();
            SchemaObjects.createReferencedIndex(dialect, key.parent(), key.parentColumns());
            suspended.restoreAction().run();
            if (hasChild(key, "NOT EXISTS")) {
                LOG.warn(
                        "Rows of table {} reference rows of table {} that did not return after its key changed at the source",
                        key.child(),
                        key.parent());
            }
        }
    }

    private void suspendForeignKey(LocalForeignKey key) throws SQLException {
        if (!hasChild(key, "EXISTS")) {
            return;
        }
        if (!keepsColumns(key.parent(), key.parentColumns()) || !keepsColumns(key.child(), key.childColumns())) {
            throw new OfficeDatabaseException("the key of table " + key.parent()
                    + " has changed at the source, so all its rows must be replaced, but rows of table " + key.child()
                    + " reference them; drop that foreign key");
        }
        suspendedKeys.add(new SuspendedKey(key, dialect.getSchemaStatements().suspendForeignKey(key)));
    }

    /** {@code parentTest} is EXISTS or NOT EXISTS. */
    private boolean hasChild(LocalForeignKey key, String parentTest) throws SQLException {
        return dialect.getSession()
                .hasRows("SELECT 1 FROM " + key.child().toSql() + " c WHERE "
                        + SqlText.joinEach(
                                key.childColumns(),
                                "",
                                column -> "c." + SqlText.quoteName(column) + " IS NOT NULL AND ")
                        + parentTest + " (SELECT 1 FROM " + key.parent().toSql() + " p WHERE " + key.formatJoin("c")
                        + ")");
    }

    /** Returns whether the migration neither renames {@code table}, nor renames, retypes or drops one of {@code columns}. */
    private boolean keepsColumns(TableName table, List<String> columns) throws SQLException {
        TableName name = dialect.readCatalog().getTable(table).name();
        for (TableMapping mapping : mappings) {
            Table previous = mapping.previous();
            if (previous != null && mapping.local().name().equals(name)) {
                return dialect.getTableName(previous).equals(dialect.getTableName(mapping.table()))
                        && previous.columns().stream()
                                .filter(column -> mapping.local().findIndex(columns, column.name()) >= 0)
                                .allMatch(column -> mapping.columns().stream()
                                        .anyMatch(kept -> column.equals(kept.previous())
                                                && !kept.retyped()
                                                && kept.column().name().equals(column.name())));
            }
        }
        return true;
    }

    /** Binds the tables that keep their rows to the {@code stored} schema, except those that lack one of its columns. */
    private List<BoundTable> bindKeptTables(Schema stored) {
        List<BoundTable> tables = new ArrayList<>();
        for (TableMapping mapping : mappings) {
            Table previous = mapping.previous();
            if (previous != null
                    && !mapping.reloaded()
                    && previous.columns().stream()
                            .allMatch(column ->
                                    mapping.local().findColumn(column.name()).isPresent())) {
                tables.add(new BoundTable(
                        stored,
                        stored.tables().indexOf(previous),
                        mapping.local(),
                        dialect.getRowStatements().getCodec()));
            }
        }
        return tables;
    }
}
