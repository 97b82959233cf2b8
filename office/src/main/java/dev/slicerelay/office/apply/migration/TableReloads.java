package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Empties the tables whose rows {@link KeyMigration} has not given their new keys, so that the delivery can fill them again. Local
 * foreign keys to them are suspended meanwhile. A row that does not return cannot be retained, because it has no value for the key.
 */
final class TableReloads {

    private final Dialect dialect;
    private final Schema schema;
    private final List<TableMapping> mappings;
    private final Predicate<MovedReference> isMoved;
    private final List<LocalForeignKey> movedKeys = new ArrayList<>();
    private final List<SuspendedKey> suspendedKeys = new ArrayList<>();

    /** {@code key} has the names that its tables and columns have after the migration. */
    private record SuspendedKey(LocalForeignKey key, SqlConsumer<LocalForeignKey> restoreAction) {}

    /** One end of a foreign key. */
    private record KeyEnd(TableName table, List<String> columns) {}

    TableReloads(Dialect dialect, Schema schema, List<TableMapping> mappings, Predicate<MovedReference> isMoved) {
        this.isMoved = isMoved;
        this.schema = schema;
        this.dialect = dialect;
        this.mappings = mappings;
    }

    /** Precedes all renames, and all changes of the columns of {@code stored}. */
    void emptyTables(Schema stored) throws SQLException {
        for (MovedReference reference : MovedReference.listReferences(stored, schema)) {
            suspendMovedKeys(reference);
        }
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
                                () -> dialect.getSchemaStatements().emptyTable(table.name()));
            }
        }
    }

    /** Returns whether a suspended key references {@code column} of {@code table}, whose new name is {@code name}. */
    boolean isReferenced(TableName name, LocalTable table, String column) {
        return suspendedKeys.stream()
                .map(SuspendedKey::key)
                .anyMatch(key -> key.parent().equals(name) && table.findIndex(key.parentColumns(), column) >= 0);
    }

    /** Returns the columns to which {@code key} follows a foreign key of the source. SQLite's catalog still has a suspended key. */
    Optional<List<String>> findMovedColumns(LocalForeignKey key) throws SQLException {
        for (LocalForeignKey moved : movedKeys) {
            if (moved.name().equals(key.name()) && dialect.readCatalog().isSameTable(moved.child(), key.child())) {
                return Optional.of(moved.parentColumns());
            }
        }
        return Optional.empty();
    }

    /** Follows the delivery's writes. */
    void restoreForeignKeys() throws SQLException {
        for (SuspendedKey suspended : suspendedKeys) {
            LocalForeignKey key = suspended.key();
            SchemaObjects.createReferencedIndex(dialect, key.parent(), key.parentColumns());
            suspended.restoreAction().accept(key);
            OrphanedTables.recordIfOrphaned(dialect, key);
        }
    }

    private void suspendForeignKey(LocalForeignKey key) throws SQLException {
        if (findMovedColumns(key).isPresent() || !OrphanedTables.hasChild(dialect, key, "EXISTS")) {
            return;
        }
        suspendForeignKey(
                key,
                mapKeyEnd(key, new KeyEnd(key.child(), key.childColumns())),
                mapKeyEnd(key, new KeyEnd(key.parent(), key.parentColumns())));
    }

    /** Suspends the local keys that repeat {@code reference}. They must follow it, because the delivery renumbers their columns. */
    private void suspendMovedKeys(MovedReference reference) throws SQLException {
        TableMapping child = findMapping(reference.childTable());
        TableMapping parent = findMapping(reference.parentTable());
        if (child == null || parent == null || !parent.keyChanged() || !isMoved.test(reference)) {
            return;
        }
        List<String> previousNames = new ArrayList<>();
        for (int index : reference.childColumns()) {
            ColumnMapping column = child.columns().get(index);
            // A column that keeps its type may not be comparable with the new key.
            if (column.previous() == null
                    || !(reference.keepsEncoding()
                            || (column.retyped()
                                    && dialect.getSchemaStatements()
                                            .listViews(
                                                    child.local().name(),
                                                    column.previous().name())
                                            .isEmpty()))) {
                return;
            }
            previousNames.add(column.previous().name());
        }
        LocalCatalog catalog = dialect.readCatalog();
        List<String> childNames = SqlText.getColumnNames(child.table(), reference.childColumns());
        List<String> parentNames =
                SqlText.getColumnNames(parent.table(), parent.table().keyColumns());
        for (LocalForeignKey key : catalog.getForeignKeysTo(parent.local().name())) {
            if (catalog.isSameTable(key.child(), child.local().name())
                    && child.local().isSameSet(key.childColumns(), previousNames)
                    && parent.local()
                            .isSameSet(key.parentColumns(), parent.local().getPrimaryKey())) {
                List<Integer> order = key.childColumns().stream()
                        .map(name -> child.local().findIndex(previousNames, name))
                        .toList();
                suspendForeignKey(
                        key,
                        new KeyEnd(
                                dialect.getTableName(child.table()),
                                order.stream().map(childNames::get).toList()),
                        new KeyEnd(
                                dialect.getTableName(parent.table()),
                                order.stream().map(parentNames::get).toList()));
                movedKeys.add(suspendedKeys.getLast().key());
            }
        }
    }

    private @Nullable TableMapping findMapping(int tableIndex) {
        return mappings.stream()
                .filter(mapping -> mapping.table().equals(schema.getTable(tableIndex)))
                .findFirst()
                .orElse(null);
    }

    private void suspendForeignKey(LocalForeignKey key, KeyEnd child, KeyEnd parent) throws SQLException {
        suspendedKeys.add(new SuspendedKey(
                new LocalForeignKey(
                        key.name(),
                        child.table(),
                        child.columns(),
                        parent.table(),
                        parent.columns(),
                        key.equalityOperators(),
                        key.defersDelete(),
                        key.defersUpdate(),
                        key.deferrable(),
                        key.enforced()),
                dialect.getSchemaStatements().suspendForeignKey(key)));
    }

    /** Returns the names of {@code end} after the migration. Fails if that drops a referencing column, or replaces a column by one of another kind. */
    private KeyEnd mapKeyEnd(LocalForeignKey key, KeyEnd end) throws SQLException {
        TableName name = dialect.readCatalog().getTable(end.table()).name();
        for (TableMapping mapping : mappings) {
            Table previous = mapping.previous();
            if (previous == null || !mapping.local().name().equals(name)) {
                continue;
            }
            List<String> columns = new ArrayList<>(end.columns());
            for (Column column : previous.columns()) {
                int index = mapping.local().findIndex(end.columns(), column.name());
                boolean becomesLocal = end.equals(new KeyEnd(key.parent(), key.parentColumns()))
                        && mapping.findSuccessor(column).isEmpty()
                        && !mapping.hasColumnName(column.name());
                if (index >= 0 && !becomesLocal) {
                    columns.set(
                            index,
                            mapping.findSuccessor(column)
                                    .map(ColumnMapping::column)
                                    .filter(successor -> successor.id() == column.id()
                                            || (successor.kind() == column.kind()
                                                    && (column.kind().isLong()
                                                            || successor
                                                                    .sqlType()
                                                                    .equals(column.sqlType()))))
                                    .orElseThrow(() -> new OfficeDatabaseException("the key of table " + key.parent()
                                            + " has changed at the source, and rows of table " + key.child()
                                            + " reference values of column " + column.name()
                                            + " that it no longer has; drop that foreign key"))
                                    .name());
                }
            }
            return new KeyEnd(dialect.getTableName(mapping.table()), columns);
        }
        return end;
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
