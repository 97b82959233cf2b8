package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The first step of a {@link Migration} to another schema: locks the altered tables, and removes and renames tables. */
final class TableSetMigration {

    private final Dialect dialect;
    private final SqlSession session;
    private final SchemaStatements statements;
    private final SchemaObjects objects;
    private final TableReloads reloads;

    TableSetMigration(Dialect dialect, SchemaObjects objects, TableReloads reloads) {

        this.reloads = reloads;
        this.dialect = dialect;
        this.objects = objects;
        session = dialect.getSession();
        statements = dialect.getSchemaStatements();
    }

    void migrateTables(LocalCatalog catalog, Schema stored, TableRemovals removals, List<TableMapping> mappings)
            throws SQLException {
        List<LocalTable> storedTables = findLocalTables(catalog, stored.tables());
        List<LocalTable> removedTables = findLocalTables(catalog, removals.listDroppedTables());
        Set<TableName> lockedTables = listAlteredTables(catalog, storedTables, removedTables, mappings);
        removals.listUnblockableTables().forEach(table -> lockedTables.add(dialect.getTableName(table)));
        statements.lockTables(lockedTables);
        objects.dropObsoleteObjects(catalog, storedTables);
        for (LocalTable table : removedTables) {
            session.executeSql("DROP TABLE " + table.name().toSql());
        }
        for (Table table : removals.listUnblockableTables()) {
            LocalTable local = catalog.getTable(dialect.getTableName(table));
            new LocalValues(dialect).saveWhere(table, local, "true");
            session.executeSql("DELETE FROM " + local.formatRowSource());
        }
        reloads.emptyTables(stored);
        renameSavedValues(mappings);
        LocalNames.renameRelations(dialect, catalog, storedTables, removals.getLocalSchema(), mappings);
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

    private void renameSavedValues(List<TableMapping> mappings) throws SQLException {
        List<LocalValues.Rename> renames = new ArrayList<>();
        for (TableMapping mapping : mappings) {
            Table previous = mapping.previous();
            if (previous != null && mapping.isAltered()) {
                Map<String, String> columnNames = new HashMap<>();
                for (Column column : previous.columns()) {
                    columnNames.put(column.name(), findEntryName(mapping, column));
                }
                renames.add(new LocalValues.Rename(previous, mapping.table(), columnNames));
            }
        }
        new LocalValues(dialect).renameEntries(renames);
    }

    /** Returns the name under which the entries of a previous {@code column} identify their rows after the migration. */
    private static String findEntryName(TableMapping mapping, Column column) {
        for (Column next : mapping.table().columns()) {
            if (mapping.hasConclusiveIds() && next.id() == column.id()) {
                return next.name();
            }
        }
        ColumnMapping successor = mapping.findSuccessor(column).orElse(null);
        return successor != null && !mapping.isReplacement(successor)
                ? successor.column().name()
                : getSavedName(mapping, column);
    }

    /** Values that were saved under a dropped column must not match the different column that takes its name. */
    private static String getSavedName(TableMapping mapping, Column removed) {
        return mapping.hasColumnName(removed.name()) ? removed.name() + "~" : removed.name();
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
