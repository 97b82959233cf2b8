package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.DeliveredKeys;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.DeliveredRows;
import dev.slicerelay.office.apply.rows.LocalData;
import dev.slicerelay.office.apply.rows.OutdatedReferences;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.StreamSupport;

/**
 * The step of a {@link Migration} that keeps local data with its rows when a key moves to other columns. It reads the delivery ahead,
 * and runs a {@link KeyReplacement} for each such table that has local data. {@link TableReloads} empties the others if it must.
 */
public final class KeyMigration implements AutoCloseable {

    private final Dialect dialect;
    private final Iterable<Message.Chunk> chunks;
    private final DeliveredKeys deliveredKeys;
    private final PendingChanges pending;
    private final boolean checksRows;
    /** By index of the table in the new schema. */
    private final TreeMap<Integer, KeyMapping> keysByTable = new TreeMap<>();

    private final BitSet tablesMappedById = new BitSet();
    private final List<MovedReference> movedReferences = new ArrayList<>();
    /** Those whose columns may have kept the previous keys, or may get the new ones in a later delivery. */
    private final List<MovedReference> unprovenReferences = new ArrayList<>();

    private boolean hasReloadedTable;

    /**
     * {@code chunks} are the delivery, and {@code pending} are the exceptions under the stored schema.
     *
     * @param checksRows whether the attempt checks each row, which it must because the delivery inserts rows that then exist
     */
    public KeyMigration(
            Dialect dialect,
            Iterable<Message.Chunk> chunks,
            DeliveredKeys deliveredKeys,
            PendingChanges pending,
            boolean checksRows) {
        this.dialect = dialect;
        this.chunks = chunks;
        this.deliveredKeys = deliveredKeys;
        this.pending = pending;
        this.checksRows = checksRows;
    }

    /** Returns {@code stored} with the columns that this has added to the office database. Precedes all other changes. */
    Schema replaceKeys(LocalCatalog catalog, Schema stored, Schema schema) throws SQLException {
        SchemaDiff diff = SchemaDiff.between(stored, schema);
        SchemaMapping schemaMapping = new SchemaMapping(dialect, catalog, stored, schema);
        LocalData localData = new LocalData(dialect, catalog, stored);
        Map<Integer, TableMapping> mappings = new TreeMap<>();
        for (int index = 0; index < schema.tables().size(); index++) {
            if (diff.getPreviousIndex(index) != SchemaDiff.ABSENT && mayChangeKeys(stored, schema, diff, index)) {
                TableMapping mapping = schemaMapping.mapTable(index, false);
                if (mapping != null && needsReplacement(mapping, localData)) {
                    mappings.put(index, mapping);
                    tablesMappedById.set(index, !mapping.reloaded() && mapping.equals(schemaMapping.mapTable(index)));
                }
            }
        }
        if (mappings.isEmpty()) {
            return stored;
        }
        if (!checksRows) {
            throw new RejectedWriteException("the rows of a table with a new key must be checked one by one");
        }
        Map<Integer, RowIdentity> identities = new TreeMap<>();
        for (Map.Entry<Integer, TableMapping> entry : mappings.entrySet()) {
            int index = entry.getKey();
            RowIdentity identity = new RowIdentity(
                    entry.getValue(),
                    LabelRenames.listByColumn(stored, schema, diff, index),
                    deliveredKeys
                            .findDeclaration(index)
                            .map(KeyDeclaration::columns)
                            .orElse(List.of()));
            identities.put(index, identity);
            KeyMapping keys = new KeyMapping(identity);
            keysByTable.put(index, keys);
            DeliveredRows.scanRows(
                    schema, index, chunks, (operation, row) -> keys.addChange(schema.getTable(index), operation, row));
        }
        dialect.getSchemaStatements().lockTables(localData.listReplicatedTables());
        List<Table> tables = new ArrayList<>(stored.tables());
        for (Map.Entry<Integer, TableMapping> entry : mappings.entrySet()) {
            int index = entry.getKey();
            int storedIndex = diff.getPreviousIndex(index);
            TableMapping mapping = entry.getValue();
            RowIdentity identity = requireNonNull(identities.get(index));
            KeyMapping keys = requireNonNull(keysByTable.get(index));
            new StoredRowScanner(mapping, identity).scanRows(dialect, schema, index, pending, storedIndex, keys);
            keys.pairRows(
                    !mapping.reloaded(),
                    deliveredKeys.findOrigins(index, stored.getTable(storedIndex)),
                    deliveredKeys.findDeclaration(index));
            KeyReplacement replacement = new KeyReplacement(dialect, mapping, identity, keys, localData);
            replacement.requireIdentifiedRows();
            tables.set(storedIndex, replacement.replaceKeys());
            hasReloadedTable |= mapping.reloaded();
            tablesMappedById.set(index, tablesMappedById.get(index) || keys.hasUnkeyedRows());
        }
        findMovedReferences(stored, schema);
        return new Schema(stored.catalogId(), tables, stored.foreignKeys());
    }

    /** A synthetic key depends on the other columns. */
    private boolean mayChangeKeys(Schema stored, Schema schema, SchemaDiff diff, int index) {
        Table table = schema.getTable(index);
        return !diff.getTable(index).keepsKey()
                || (table.hasSyntheticKey()
                        && !table.columns()
                                .equals(stored.getTable(diff.getPreviousIndex(index))
                                        .columns())
                        && StreamSupport.stream(chunks.spliterator(), false).anyMatch(chunk -> chunk.table() == index));
    }

    /** A key that only changes its type keeps its column if its values can be converted, or if only views and indexes use it. */
    private boolean needsReplacement(TableMapping mapping, LocalData localData) throws SQLException {
        Table previous = requireNonNull(mapping.previous());
        if (!previous.columns().stream()
                .allMatch(column -> mapping.local().findColumn(column.name()).isPresent())) {
            return false;
        }
        boolean hasOtherColumns = mapping.keyChanged() || mapping.hasReplacedKey() || previous.hasSyntheticKey();
        return (hasOtherColumns || mapping.reloaded())
                && (localData.mayHaveLocalData(mapping.local().name())
                        || (hasOtherColumns
                                && mapping.reloaded()
                                && dialect.getSchemaStatements()
                                        .hasLocalObjects(mapping.local().name())));
    }

    private void findMovedReferences(Schema stored, Schema schema) throws SQLException {
        for (MovedReference reference : MovedReference.listReferences(stored, schema)) {
            KeyMapping keys = keysByTable.get(reference.parentTable());
            if (!reference.needsEvidence()
                    || (keys != null && reference.keepsEncoding() && deliversNewKey(schema, reference, keys))) {
                movedReferences.add(reference);
            } else {
                unprovenReferences.add(reference);
            }
        }
    }

    /** Returns whether a delivered child has a new key in the columns of {@code reference} that its parent did not have before. */
    private boolean deliversNewKey(Schema schema, MovedReference reference, KeyMapping keys) throws SQLException {
        boolean[] isFound = new boolean[1];
        DeliveredRows.scanRows(
                schema,
                reference.childTable(),
                chunks,
                (operation, row) -> isFound[0] = isFound[0]
                        || (operation != Operation.DELETE
                                && keys.isRenumberedKey(RowWriter.encodeColumns(row, reference.childColumns()))));
        return isFound[0];
    }

    /** Returns whether the schema or the delivered rows show that {@code reference} has moved. Follows {@link #replaceKeys}. */
    boolean isMoved(MovedReference reference) {
        return !reference.needsEvidence() || movedReferences.contains(reference);
    }

    public boolean hasReplacedKeys() {
        return !keysByTable.isEmpty();
    }

    /** Returns whether this has written the new keys of table {@code tableIndex}. */
    public boolean hasReplacedKeys(int tableIndex) {
        return keysByTable.containsKey(tableIndex);
    }

    /** See {@link KeyMapping#isCopy}. */
    boolean isCopy(int tableIndex) {
        KeyMapping keys = keysByTable.get(tableIndex);
        return keys != null && keys.isCopy();
    }

    /** See {@link KeyMapping#isRenumbered}. */
    boolean isRenumbered(int tableIndex) {
        KeyMapping keys = keysByTable.get(tableIndex);
        return keys != null && keys.isRenumbered();
    }

    /** Returns whether the delivery replaces all the rows of a table whose keys this has written. */
    boolean hasReloadedTable() {
        return hasReloadedTable;
    }

    /** Returns whether no key column of table {@code tableIndex} may continue another by its name. */
    boolean requiresMappingById(int tableIndex) {
        return tablesMappedById.get(tableIndex);
    }

    /** Precedes the deletes from {@code parentTable}, so that a child which stays retains its own parent. */
    private void updateReferences(BoundSchema schema, int parentTable, OutdatedReferences references)
            throws SQLException {
        KeyMapping keys = requireNonNull(keysByTable.get(parentTable));
        for (MovedReference reference : movedReferences) {
            updateReference(schema, parentTable, reference, references, keys::mapKey);
        }
        // Neither value is proven, so the reference only loses one that is now the key of another parent.
        for (MovedReference reference : unprovenReferences) {
            updateReference(schema, parentTable, reference, references, key -> keys.isRenumberedKey(key) ? null : key);
        }
    }

    private static void updateReference(
            BoundSchema schema,
            int parentTable,
            MovedReference reference,
            OutdatedReferences references,
            OutdatedReferences.KeyMapper mapper)
            throws SQLException {
        BoundTable child = schema.getTable(reference.childTable());
        if (reference.parentTable() == parentTable
                && reference.keepsEncoding()
                && reference.childColumns().stream().noneMatch(child.getTable().keyColumns()::contains)) {
            references.updateReferences(child, reference.childColumns(), mapper);
        }
    }

    /** Returns the renumbered parents that the key of {@code childTable} references, by the referencing columns. */
    Map<List<Integer>, KeyMapping> findKeyParents(Schema schema, int childTable) {
        Map<List<Integer>, KeyMapping> parents = new LinkedHashMap<>();
        for (MovedReference reference : movedReferences) {
            KeyMapping keys = keysByTable.get(reference.parentTable());
            if (reference.childTable() == childTable
                    && keys != null
                    && !keys.isCopy()
                    && reference.keepsEncoding()
                    && schema.getTable(childTable).keyColumns().containsAll(reference.childColumns())) {
                parents.put(reference.childColumns(), keys);
            }
        }
        return parents;
    }

    /** Visits the deletes of the stored rows that have no successor. They follow the delivery's changes. */
    public void scanDeletes(BoundSchema schema, OutdatedReferences references, SqlConsumer<Message.Chunk> consumer)
            throws SQLException {
        for (Map.Entry<Integer, KeyMapping> entry : keysByTable.descendingMap().entrySet()) {
            updateReferences(schema, entry.getKey(), references);
            entry.getValue()
                    .scanRemovedKeys(keys -> consumer.accept(
                            ChunkCodec.encodeChunk(schema.getSchema(), entry.getKey(), Operation.DELETE, null, keys)));
        }
    }

    @Override
    public void close() throws SQLException {
        for (KeyMapping keys : keysByTable.values()) {
            keys.close();
        }
    }
}
