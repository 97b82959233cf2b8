package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The first step of a {@link Migration} to another schema: locks the altered tables, and removes and renames tables. */
final class TableSetMigration {
    private static final Logger LOG = LoggerFactory.getLogger(TableSetMigration.class);

    private final Dialect dialect;
    private final SqlSession session;
    private final SchemaStatements statements;
    private final SchemaObjects objects;

    TableSetMigration(Dialect dialect, SchemaObjects objects) {
        this.dialect = dialect;
        this.objects = objects;
        session = dialect.getSession();
        statements = dialect.getSchemaStatements();
    }

    void migrateTables(LocalCatalog catalog, Schema stored, SchemaMapping schemaMapping, List<TableMapping> mappings)
            throws SQLException {
        List<LocalTable> storedTables = findLocalTables(catalog, stored.tables());
        List<LocalTable> removedTables = findLocalTables(catalog, schemaMapping.listRemovedTables());
        statements.lockTables(listAlteredTables(catalog, storedTables, removedTables, mappings));
        objects.dropObsoleteObjects(storedTables);
        for (Table table : schemaMapping.listRemovedTables().reversed()) {
            LocalTable local = catalog.findTable(dialect.getTableName(table));
            if (local != null) {
                removeTable(table, local);
            }
        }
        renameTables(mappings);
    }

    /** Dropping or reloading a table drops its foreign keys, which alters the tables at their other ends too. */
    private Set<TableName> listAlteredTables(
            LocalCatalog catalog,
            List<LocalTable> storedTables,
            List<LocalTable> removedTables,
            List<TableMapping> mappings) {
        Set<TableName> tables = objects.listTablesWithObsoleteObjects(catalog, storedTables);
        if (mappings.stream().anyMatch(TableMapping::discardsValues)) {
            storedTables.forEach(table -> tables.add(table.name()));
        }
        mappings.stream()
                .filter(TableMapping::isAltered)
                .forEach(mapping -> tables.add(mapping.local().name()));
        Stream.concat(
                        removedTables.stream(),
                        mappings.stream().filter(TableMapping::isRetyped).map(TableMapping::local))
                .map(LocalTable::name)
                .forEach(name -> {
                    tables.add(name);
                    catalog.getForeignKeysFrom(name).forEach(key -> tables.add(key.parent()));
                    catalog.getForeignKeysTo(name).forEach(key -> tables.add(key.child()));
                });
        return tables;
    }

    private List<LocalTable> findLocalTables(LocalCatalog catalog, List<Table> tables) {
        return tables.stream()
                .map(table -> catalog.findTable(dialect.getTableName(table)))
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * A table that the user made or extended, or that local objects need, stays with the rows that local data needs. The
     * source may only be replacing the foreign key that reaches it.
     */
    private void removeTable(Table previous, LocalTable table) throws SQLException {
        List<String> localColumns = table.listLocalColumns(previous);
        table.requireNoInheritanceChild();
        String name = table.name().toSql();
        List<LocalForeignKey> keys = dialect.readCatalog().getForeignKeysTo(table.name()).stream()
                .filter(key -> !key.child().equals(table.name()))
                .toList();
        if (table.managed()
                && keys.isEmpty()
                && table.columns().size() <= previous.columns().size()
                && !statements.hasLocalObjects(table.name())
                && dialect.runInSavepoint(() -> session.executeSql("DROP TABLE " + name)) == null) {
            return;
        }
        objects.markReplicated(table);
        session.executeSql("DELETE FROM " + name + " AS p WHERE true"
                + SqlText.joinEach(
                        keys,
                        "",
                        key -> " AND NOT EXISTS (SELECT 1 FROM " + key.child().toSql() + " c WHERE "
                                + key.formatJoin("c") + ")")
                + SqlText.joinEach(localColumns, "", column -> " AND p." + SqlText.quoteName(column) + " IS NULL"));
        LOG.warn(
                "Table {} is no longer replicated. It remains as a local table with the rows that have local values or children",
                table.name());
    }

    /** Renames through temporary names, since tables may have swapped theirs. */
    private void renameTables(List<TableMapping> mappings) throws SQLException {
        Map<TableName, TableName> newNames = new LinkedHashMap<>();
        for (TableMapping mapping : mappings) {
            TableName name = dialect.getTableName(mapping.table());
            if (mapping.previous() != null
                    && !dialect.getTableName(mapping.previous()).equals(name)) {
                TableName temporary =
                        new TableName(mapping.local().name().namespace(), SqlText.OWN_PREFIX + newNames.size());
                statements.renameTable(mapping.local().name(), temporary);
                newNames.put(temporary, name);
            }
        }
        for (Map.Entry<TableName, TableName> rename : newNames.entrySet()) {
            statements.renameTable(rename.getKey(), rename.getValue());
        }
    }
}
