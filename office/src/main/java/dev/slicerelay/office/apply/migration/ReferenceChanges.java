package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The foreign keys that a {@link Migration} adds and removes, and which of them stored rows may violate. */
public final class ReferenceChanges {
    private final Dialect dialect;
    private final Schema stored;
    private final Schema schema;
    private final Map<String, ForeignKey> storedKeys;
    private final Map<String, ForeignKey> keys;
    private final Map<Long, TableMapping> mappingsById = new HashMap<>();

    ReferenceChanges(Dialect dialect, @Nullable Schema stored, Schema schema, List<TableMapping> mappings) {
        this.dialect = dialect;
        this.stored = stored == null ? new Schema(0, List.of(), List.of()) : stored;
        this.schema = schema;
        storedKeys = indexByDefinition(this.stored);
        keys = indexByDefinition(schema);
        mappings.forEach(mapping -> mappingsById.put(mapping.table().id(), mapping));
    }

    private static Map<String, ForeignKey> indexByDefinition(Schema schema) {
        Map<String, ForeignKey> keys = new HashMap<>();
        schema.foreignKeys()
                .forEach(key -> keys.put(
                        SchemaObjects.getForeignKeyName(schema, key) + key.enforced() + key.computeSignature(schema),
                        key));
        return keys;
    }

    /** Returns whether a foreign key is removed, or one of its tables is renamed. An added one unblocks no change. */
    public boolean hasRemovedKeys() {
        return storedKeys.entrySet().stream().anyMatch(entry -> {
            ForeignKey key = keys.get(entry.getKey());
            return key == null || !listTableNames(stored, entry.getValue()).equals(listTableNames(schema, key));
        });
    }

    private static List<String> listTableNames(Schema schema, ForeignKey key) {
        return List.of(
                schema.getTable(key.childTable()).getDisplayName(),
                schema.getTable(key.parentTable()).getDisplayName());
    }

    /**
     * Returns the new keys, and those of {@code storedOrphanTables}, for which one join does not rule out an orphan. Follows the
     * delivery's writes, each of which was checked.
     */
    public List<ForeignKey> listSuspectKeys(List<Integer> storedOrphanTables) throws SQLException {
        List<ForeignKey> suspectKeys = new ArrayList<>();
        for (Map.Entry<String, ForeignKey> entry : keys.entrySet()) {
            ForeignKey key = entry.getValue();
            ForeignKey previous = storedKeys.get(entry.getKey());
            if (key.enforced()
                    && (previous == null || storedOrphanTables.contains(previous.childTable()))
                    && hasStoredValues(key)
                    && mayHaveOrphan(key)) {
                suspectKeys.add(key);
            }
        }
        return suspectKeys;
    }

    /** Throws if a row may lack its parent under a foreign key, of the source or local, that has the given column at either end. */
    void requireParents(int tableIndex, int columnIndex) throws SQLException {
        TableName table = dialect.getTableName(schema.getTable(tableIndex));
        String column = schema.getTable(tableIndex).columns().get(columnIndex).name();
        boolean hasOrphan = false;
        for (ForeignKey key : schema.foreignKeys()) {
            hasOrphan |= ((key.childTable() == tableIndex && key.childColumns().contains(columnIndex))
                            || (key.parentTable() == tableIndex
                                    && key.parentColumns().contains(columnIndex)))
                    && mayHaveOrphan(key);
        }
        LocalCatalog catalog = dialect.readCatalog();
        for (LocalForeignKey key : catalog.getForeignKeysFrom(table)) {
            hasOrphan |= catalog.getTable(table).findIndex(key.childColumns(), column) >= 0
                    && dialect.getBulkMode().hasOrphan(key);
        }
        for (LocalForeignKey key : catalog.getForeignKeysTo(table)) {
            hasOrphan |= catalog.getTable(table).findIndex(key.parentColumns(), column) >= 0
                    && dialect.getBulkMode().hasOrphan(key);
        }
        if (hasOrphan) {
            throw RejectedWriteException.forOrphan(table);
        }
    }

    /** Returns false if the migration has created the child table, or has added one of the columns as NULL. */
    private boolean hasStoredValues(ForeignKey key) {
        TableMapping child = mappingsById.get(schema.getTable(key.childTable()).id());
        return child != null
                && key.childColumns().stream()
                        .noneMatch(column ->
                                child.columns().get(column).expression().equals(SchemaMapping.NO_VALUE));
    }

    /** SQL's equality may differ from the source's for citext or two kinds of values, and may not exist between a user's types. */
    private boolean mayHaveOrphan(ForeignKey key) throws SQLException {
        Table child = schema.getTable(key.childTable());
        Table parent = schema.getTable(key.parentTable());
        if (key.foldsCase(schema)
                || !listKinds(child, key.childColumns()).equals(listKinds(parent, key.parentColumns()))) {
            return true;
        }
        LocalForeignKey localKey = LocalForeignKey.forSourceKey(schema, key, dialect::getTableName);
        boolean[] hasOrphan = {true};
        dialect.getTransactions()
                .runInSavepoint(() -> hasOrphan[0] = dialect.getBulkMode().hasOrphan(localKey));
        return hasOrphan[0];
    }

    private static List<ValueKind> listKinds(Table table, List<Integer> columns) {
        return table.getColumns(columns).stream().map(Column::kind).toList();
    }
}
