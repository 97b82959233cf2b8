package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.rows.OutdatedReferences;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.PlaceholderTable;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.RowStub;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.StreamSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The step of a {@link Migration} that keeps local data with its rows when keys change. It reads the delivery ahead, and runs a
 * {@link KeyReplacement} for each such table that has local data. Where that is impossible, {@link TableReloads} takes over.
 */
public final class KeyMigration implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyMigration.class);

    private final Dialect dialect;
    private final Iterable<Message.Chunk> chunks;
    private final PendingChanges pending;
    private final boolean checksRows;
    private final KeyComparisons comparisons;

    /** By index of the table in the new schema. */
    private final TreeMap<Integer, RowMatcher> matchers = new TreeMap<>();

    private final BitSet tablesMappedById = new BitSet();
    private final List<MovedReference> movedReferences = new ArrayList<>();
    private boolean hasReloadedTable;

    /**
     * {@code chunks} are the delivery, and {@code pending} are the exceptions under the stored schema.
     *
     * @param checksRows whether the attempt checks each row, which it must because the delivery inserts rows that then exist
     */
    public KeyMigration(
            Dialect dialect,
            Iterable<Message.Chunk> chunks,
            PendingChanges pending,
            boolean checksRows,
            KeyComparisons comparisons) {
        this.comparisons = comparisons;
        this.dialect = dialect;
        this.chunks = chunks;
        this.pending = pending;
        this.checksRows = checksRows;
    }

    /** Returns {@code stored} with the columns that this has added to the office database. Precedes all other changes. */
    Schema replaceKeys(LocalCatalog catalog, Schema stored, Schema schema) throws SQLException {
        SchemaDiff diff = SchemaDiff.between(stored, schema);
        SchemaMapping schemaMapping = new SchemaMapping(dialect, catalog, stored, schema);
        Map<TableName, Table> storedTables = findStoredTables(catalog, stored);
        Map<Integer, TableMapping> mappings = new TreeMap<>();
        for (int index = 0; index < schema.tables().size(); index++) {
            if (diff.getPreviousIndex(index) != SchemaDiff.ABSENT && mayChangeKeys(stored, schema, diff, index)) {
                TableMapping mapping = schemaMapping.mapTable(index, false);
                if (mapping != null && isSupported(mapping) && hasLocalData(catalog, storedTables, mapping)) {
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
        Map<Integer, RowEvidence> evidence = new TreeMap<>();
        for (Map.Entry<Integer, TableMapping> entry : mappings.entrySet()) {
            RowEvidence columns = new RowEvidence(
                    entry.getValue(), LabelRenames.listByColumn(stored, schema, diff, entry.getKey()), comparisons);
            evidence.put(entry.getKey(), columns);
            matchers.put(entry.getKey(), new RowMatcher(columns));
        }
        readDelivery(schema, evidence);
        dialect.getSchemaStatements().lockTables(storedTables.keySet());
        List<Table> tables = new ArrayList<>(stored.tables());
        for (Map.Entry<Integer, TableMapping> entry : mappings.entrySet()) {
            int index = entry.getKey();
            int storedIndex = diff.getPreviousIndex(index);
            TableMapping mapping = entry.getValue();
            RowEvidence columns = requireNonNull(evidence.get(index));
            RowMatcher matcher = requireNonNull(matchers.get(index));
            new StoredRowScanner(mapping, columns).scanRows(dialect, schema, index, pending, storedIndex, matcher);
            matcher.matchRows(!mapping.reloaded());
            KeyReplacement replacement = new KeyReplacement(dialect, mapping, columns, matcher);
            SQLException error =
                    dialect.getTransactions().runInSavepoint(() -> tables.set(storedIndex, replacement.replaceKeys()));
            if (error == null) {
                hasReloadedTable |= mapping.reloaded();
                movePlaceholders(stored.getTable(storedIndex), mapping.table(), matcher);
            } else {
                LOG.warn(
                        "Cannot write the new key into the stored rows of table {}: {}",
                        mapping.local().name(),
                        dialect.describeError(error));
                matchers.remove(index).close();
            }
        }
        findMovedReferences(stored, schema);
        return new Schema(stored.catalogId(), tables, stored.foreignKeys());
    }

    private void findMovedReferences(Schema stored, Schema schema) throws SQLException {
        for (MovedReference reference : MovedReference.listReferences(stored, schema)) {
            RowMatcher matcher = matchers.get(reference.parentTable());
            if (!reference.needsEvidence()
                    || (matcher != null && reference.keepsEncoding() && deliversNewKey(schema, reference, matcher))) {
                movedReferences.add(reference);
            }
        }
    }

    /** Returns whether the schema or the delivered rows show that {@code reference} has moved. Follows {@link #replaceKeys}. */
    boolean isMoved(MovedReference reference) {
        return !reference.needsEvidence() || movedReferences.contains(reference);
    }

    private Map<TableName, Table> findStoredTables(LocalCatalog catalog, Schema stored) {
        Map<TableName, Table> storedTables = new LinkedHashMap<>();
        for (Table table : stored.tables()) {
            LocalTable local = catalog.findTable(dialect.getTableName(table));
            if (local != null) {
                storedTables.put(local.name(), table);
            }
        }
        return storedTables;
    }

    /** Keeps the identity of each row that had a placeholder already, because its previous key is none. */
    private void movePlaceholders(Table previous, Table table, RowMatcher matcher) throws SQLException {
        PlaceholderTable storage = new PlaceholderTable(dialect);
        Map<ByteBuffer, PlaceholderTable.Entry> identities = new HashMap<>();
        storage.removeEntries(previous).forEach(entry -> identities.put(ByteBuffer.wrap(entry.key()), entry));
        // Another table has other column ids.
        if (identities.isEmpty() || previous.id() != table.id()) {
            return;
        }
        matcher.scanRemovedRows(false, rows -> {
            for (RowMatcher.Assignment row : rows) {
                PlaceholderTable.Entry entry = identities.get(ByteBuffer.wrap(row.previousKey()));
                boolean keepsKey = Arrays.equals(row.previousKey(), row.newKey());
                if (entry != null && (keepsKey || !entry.columnIds().isEmpty())) {
                    int index = keepsKey ? entry.generatedIndex() : matcher.getGeneratedIndex(row.newKey());
                    storage.addEntry(table, new PlaceholderTable.Entry(row.newKey(), entry.columnIds(), index));
                }
            }
        });
    }

    /** Records the rows that stay under a placeholder or an assumed key. {@code exceptions} are those after the delivery. */
    public void recordPlaceholders(Schema schema, PendingChanges exceptions) throws SQLException {
        for (Map.Entry<Integer, RowMatcher> table : matchers.entrySet()) {
            PlaceholderTable storage = new PlaceholderTable(dialect);
            table.getValue().scanIdentities(entry -> {
                if (exceptions.hasChange(table.getKey(), entry.key())) {
                    storage.addEntry(schema.getTable(table.getKey()), entry);
                }
            });
        }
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

    /** A key that only changes its type identifies its rows by its converted values. */
    private static boolean isSupported(TableMapping mapping) {
        Table previous = requireNonNull(mapping.previous());
        return (mapping.keyChanged() || mapping.hasReplacedKey() || previous.hasSyntheticKey())
                && previous.columns().stream()
                        .allMatch(column ->
                                mapping.local().findColumn(column.name()).isPresent())
                && mapping.columns().stream()
                        .filter(column -> column.expression().equals(SchemaMapping.UNKNOWN_VALUE)
                                && !mapping.isReplacement(column))
                        .noneMatch(column -> mapping.listKeyColumns().contains(column)
                                || previous.getColumns(previous.keyColumns()).contains(column.previous()));
    }

    private boolean hasLocalData(LocalCatalog catalog, Map<TableName, Table> storedTables, TableMapping mapping)
            throws SQLException {
        TableName name = mapping.local().name();
        return hasLocalAdditions(catalog, storedTables, name, new HashSet<>())
                || (mapping.reloaded() && dialect.getSchemaStatements().hasLocalObjects(name));
    }

    /** Includes the descendants of the table, because a row that stays in one retains its parents. */
    private static boolean hasLocalAdditions(
            LocalCatalog catalog, Map<TableName, Table> storedTables, TableName name, Set<TableName> visited) {
        LocalTable local = catalog.findTable(name);
        Table table = local == null ? null : storedTables.get(local.name());
        if (local == null || table == null) {
            return true;
        }
        return visited.add(local.name())
                && (!local.managed()
                        || local.hasTriggers()
                        || local.hasRules()
                        || !local.listLocalColumns(table).isEmpty()
                        || catalog.getForeignKeysTo(name).stream()
                                .anyMatch(key -> hasLocalAdditions(catalog, storedTables, key.child(), visited)));
    }

    private void readDelivery(Schema schema, Map<Integer, RowEvidence> evidence) throws SQLException {
        for (Message.Chunk chunk : chunks) {
            RowMatcher matcher = matchers.get(chunk.table());
            if (matcher == null || chunk.rowCount() == 0) {
                continue;
            }
            Table table = schema.getTable(chunk.table());
            RowEvidence columns = requireNonNull(evidence.get(chunk.table()));
            byte[] stub = RowStub.findImage(chunk);
            RowBlock block = stub == null ? ChunkCodec.decodeChunk(schema, chunk) : null;
            for (int index = 0; index < chunk.rowCount(); index++) {
                Row row =
                        block == null ? new RowReader(table.columns()).wrap(requireNonNull(stub)) : block.moveTo(index);
                if (chunk.operation() == Operation.DELETE) {
                    matcher.addChange(RowWriter.encodeRow(row), null);
                } else {
                    matcher.addChange(RowWriter.encodeKey(table, row), columns.hashGroups(row, false));
                }
            }
        }
    }

    KeyComparisons getComparisons() {
        return comparisons;
    }

    /** Returns whether the delivery replaces all the rows of a table whose keys this has written. */
    boolean hasReloadedTable() {
        return hasReloadedTable;
    }

    /** Returns whether the comparison of table {@code tableIndex} assumed that no key column continues another by its name. */
    boolean requiresMappingById(int tableIndex) {
        return tablesMappedById.get(tableIndex);
    }

    /** Precedes the deletes from {@code parentTable}, so that a child which stays retains its own parent. */
    private void updateReferences(BoundSchema schema, int parentTable, OutdatedReferences references)
            throws SQLException {
        RowMatcher matcher = requireNonNull(matchers.get(parentTable));
        for (MovedReference reference : movedReferences) {
            BoundTable child = schema.getTable(reference.childTable());
            List<Integer> childKey = child.getTable().keyColumns();
            if (reference.parentTable() == parentTable
                    && reference.keepsEncoding()
                    && reference.childColumns().stream().noneMatch(childKey::contains)) {
                references.updateReferences(child, reference.childColumns(), matcher::mapKey);
            }
        }
    }

    /** Returns whether a delivered child has a new key in the columns of {@code reference} that its parent did not have before. */
    private boolean deliversNewKey(Schema schema, MovedReference reference, RowMatcher matcher) throws SQLException {
        for (Message.Chunk chunk : chunks) {
            if (chunk.table() != reference.childTable()
                    || chunk.operation() == Operation.DELETE
                    || chunk.rowCount() == 0
                    || RowStub.findImage(chunk) != null) {
                continue;
            }
            RowBlock block = ChunkCodec.decodeChunk(schema, chunk);
            for (int index = 0; index < chunk.rowCount(); index++) {
                if (matcher.isRenumberedKey(
                        StoredRowScanner.encodeColumns(block.moveTo(index), reference.childColumns()))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Visits the deletes of the stored rows that have no successor. They follow the delivery's changes. */
    public void scanDeletes(BoundSchema schema, OutdatedReferences references, SqlConsumer<Message.Chunk> consumer)
            throws SQLException {
        for (Map.Entry<Integer, RowMatcher> entry : matchers.descendingMap().entrySet()) {
            updateReferences(schema, entry.getKey(), references);
            entry.getValue()
                    .scanRemovedRows(
                            false,
                            rows -> consumer.accept(ChunkCodec.encodeChunk(
                                    schema.getSchema(),
                                    entry.getKey(),
                                    Operation.DELETE,
                                    null,
                                    rows.stream()
                                            .map(RowMatcher.Assignment::newKey)
                                            .toList())));
        }
    }

    /** Discards the local values that deletes have saved under placeholder or assumed keys. They were saved under a real one before. */
    public void purgeSavedValues(BoundSchema schema) throws SQLException {
        for (Map.Entry<Integer, RowMatcher> entry : matchers.entrySet()) {
            BoundTable table = schema.getTable(entry.getKey());
            entry.getValue()
                    .scanRemovedRows(
                            true,
                            rows -> new LocalValues(dialect)
                                    .deleteEntries(table, table.createKeyBatch(rows, RowMatcher.Assignment::newKey)));
        }
    }

    @Override
    public void close() throws SQLException {
        for (RowMatcher matcher : matchers.values()) {
            matcher.close();
        }
    }
}
