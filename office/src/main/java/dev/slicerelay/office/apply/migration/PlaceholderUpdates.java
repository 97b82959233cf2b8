package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.PlaceholderRows;
import dev.slicerelay.office.apply.rows.PlaceholderRows.Group;
import dev.slicerelay.office.apply.rows.PlaceholderRows.KeyUpdate;
import dev.slicerelay.office.apply.rows.PlaceholderTable;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives {@link PlaceholderRows} their real keys before a delivery is applied, so that they keep their local values and children. A row
 * keeps its placeholder if a child references that, or the database refuses the key.
 */
public final class PlaceholderUpdates {
    private final Dialect dialect;
    private final Schema schema;
    private final boolean checksRows;
    private final List<Message.Chunk> deletes = new ArrayList<>();
    private boolean hasChangedCatalog;

    /** {@code schema} is the local one after the delivery. See {@link KeyMigration} for {@code checksRows}. */
    public PlaceholderUpdates(Dialect dialect, Schema schema, boolean checksRows) {
        this.dialect = dialect;
        this.schema = schema;
        this.checksRows = checksRows;
    }

    /** Copies each identity to the key if the migration drops it, and it equals the key in all other rows. Precedes the migration. */
    public void copyDroppedKeys(Schema stored, KeyComparisons comparisons) throws SQLException {
        for (Group group : PlaceholderRows.readRows(dialect, stored).listGroups()) {
            SchemaDiff diff = SchemaDiff.between(stored, schema);
            int index = diff.getNextIndex(group.table().getIndex());
            if (index != SchemaDiff.ABSENT
                    && diff.getTable(index).keepsKey()
                    && !comparisons.isRenumbered(
                            schema.getTable(index), group.table().getTable().getColumns(group.columns()))
                    && isDroppedCopy(group, schema.getTable(index))) {
                List<KeyUpdate> updates = new ArrayList<>();
                group.keysByIdentity().forEach((identity, key) -> updates.add(new KeyUpdate(key, identity)));
                for (KeyUpdate update : updateKeys(group, updates)) {
                    addDelete(index, update.key());
                    addDelete(index, update.newKey());
                }
            }
        }
    }

    private boolean isDroppedCopy(Group group, Table next) throws SQLException {
        Table table = group.table().getTable();
        if (group.columns().size() != 1 || table.keyColumns().size() > 1) {
            return false;
        }
        Column original = table.getColumns(group.columns()).getFirst();
        Column key = table.getColumns(table.keyColumns()).getFirst();
        String countRows =
                "SELECT count(*) FROM " + group.table().getSqlName() + " WHERE (CAST(" + SqlText.quoteName(key.name())
                        + " AS TEXT) = CAST(" + SqlText.quoteName(original.name()) + " AS TEXT)) = ";
        return next.columns().stream().noneMatch(column -> column.id() == original.id())
                && KeyComparisons.mayBeCopy(key, original)
                && dialect.getSession().queryLong(countRows + true) > 0
                && dialect.getSession().queryLong(countRows + false)
                        == group.keysByIdentity().entrySet().stream()
                                .filter(row -> !row.getKey().equals(row.getValue()))
                                .count();
    }

    /** Gives a row another placeholder if another row is delivered with its own. Follows the migration's changes of columns. */
    public void moveCollidingRows(Iterable<Message.Chunk> chunks, PendingChanges pending) throws SQLException {
        PlaceholderRows rows = PlaceholderRows.readRows(dialect, schema);
        for (Group group : rows.listGroups()) {
            Set<ByteBuffer> keys =
                    group.findDeliveredKeys(group.generatedIndexes().keySet(), chunks);
            if (keys.isEmpty()) {
                continue;
            }
            rows.findReturningRows(chunks).getOrDefault(group, List.of()).stream()
                    .filter(update -> update.key().equals(update.newKey()))
                    .forEach(update -> keys.remove(update.key()));
            for (ByteBuffer key : keys) {
                Optional<KeyUpdate> move =
                        findUnusedKey(group, key, chunks, pending).map(newKey -> new KeyUpdate(key, newKey));
                for (KeyUpdate update : writeKeys(group.table(), move.stream().toList())) {
                    new PlaceholderTable(dialect)
                            .updateKey(group.table().getTable(), copyBytes(key), copyBytes(update.newKey()));
                    addDelete(group.table().getIndex(), update.newKey());
                }
            }
        }
    }

    /** Returns a replacement for {@code key} that no stored, parked, held or delivered row has. */
    private Optional<ByteBuffer> findUnusedKey(
            Group group, ByteBuffer key, Iterable<Message.Chunk> chunks, PendingChanges pending) throws SQLException {
        BoundTable table = group.table();
        KeyPlaceholders placeholders = new KeyPlaceholders(table.getTable());
        int generatedIndex = requireNonNull(group.generatedIndexes().get(key));
        List<PlaceholderTable.Entry> entries = new PlaceholderTable(dialect).listEntries(table.getTable());
        List<ByteBuffer> candidates = Stream.generate(
                        () -> ByteBuffer.wrap(placeholders.generateKey(copyBytes(key), generatedIndex)))
                .limit((long) entries.size() + KeyReplacement.MAX_PLACEHOLDER_ATTEMPTS)
                .distinct()
                .toList();
        Set<ByteBuffer> usedKeys = group.findDeliveredKeys(Set.copyOf(candidates), chunks);
        entries.forEach(entry -> usedKeys.add(ByteBuffer.wrap(entry.key())));
        dialect.getRowStatements()
                .findMatches(
                        table.getSizeLookup(),
                        table.createKeyBatch(candidates, PlaceholderUpdates::copyBytes),
                        (index, _) -> usedKeys.add(candidates.get(index)));
        for (ByteBuffer candidate : candidates) {
            if (!usedKeys.contains(candidate) && !pending.hasChange(table.getIndex(), copyBytes(candidate))) {
                return Optional.of(candidate);
            }
        }
        return Optional.empty();
    }

    /** Follows {@link #moveCollidingRows}. */
    public void updateReturningRows(Iterable<Message.Chunk> chunks) throws SQLException {
        for (Map.Entry<Group, List<KeyUpdate>> rows : PlaceholderRows.readRows(dialect, schema)
                .findReturningRows(chunks)
                .entrySet()) {
            for (KeyUpdate update : updateKeys(rows.getKey(), rows.getValue())) {
                if (!update.key().equals(update.newKey())) {
                    addDelete(rows.getKey().table().getIndex(), update.key());
                }
            }
        }
    }

    public boolean hasChangedCatalog() {
        return hasChangedCatalog;
    }

    /** Visits the deletes that end or move the exceptions of the updated rows. They precede the delivery's changes. */
    public void scanDeletes(SqlConsumer<Message.Chunk> consumer) throws SQLException {
        for (Message.Chunk chunk : deletes) {
            consumer.accept(chunk);
        }
    }

    private void addDelete(int tableIndex, ByteBuffer key) {
        deletes.add(ChunkCodec.encodeChunk(schema, tableIndex, Operation.DELETE, null, List.of(copyBytes(key))));
    }

    private static byte[] copyBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(0, bytes);
        return bytes;
    }

    /** Returns those of {@code updates} that have succeeded. */
    private List<KeyUpdate> updateKeys(Group group, List<KeyUpdate> updates) throws SQLException {
        BoundTable table = group.table();
        List<KeyUpdate> updated = writeKeys(table, updates);
        if (!updated.isEmpty()) {
            new LocalValues(dialect)
                    .deleteEntries(
                            table,
                            group.columns(),
                            table.createKeyBatch(updated, update -> copyBytes(update.newKey())));
        }
        return updated;
    }

    /** As {@link #updateKeys}, and keeps the saved values. */
    private List<KeyUpdate> writeKeys(BoundTable table, List<KeyUpdate> updates) throws SQLException {
        if (!checksRows) {
            throw new RejectedWriteException("the rows of a table with a placeholder key must be checked one by one");
        }
        hasChangedCatalog = true;
        List<Column> key = table.getTable().getColumns(table.getTable().keyColumns());
        BoundTable keyPairs = bindKeyPairs(table, key);
        List<Integer> newColumns =
                BoundTable.listIndexes(keyPairs.getTable().columns()).subList(key.size(), 2 * key.size());
        SchemaStatements statements = dialect.getSchemaStatements();
        statements.lockTables(Set.of(table.getLocal().name()));
        Set<KeyUpdate> referencedRows = findReferencedRows(table, updates);
        List<KeyUpdate> updated = new ArrayList<>();
        statements.runWithoutTriggers(table.getLocal().name(), () -> {
            for (KeyUpdate update : updates) {
                RowBatch row = keyPairs.createBatch(
                        List.of(new RowMatcher.Assignment(copyBytes(update.key()), copyBytes(update.newKey()))),
                        keys -> KeyReplacement.concatenateKeys(keys, key, key));
                SqlAction write = () ->
                        statements.runDespiteViolatedChecks(table.getLocal().name(), () -> {
                            if (dialect.getRowStatements().updateRows(keyPairs, newColumns, row) == 0) {
                                throw RejectedWriteException.forIgnoredChange();
                            }
                        });
                if (update.key().equals(update.newKey())
                        || (!referencedRows.contains(update)
                                && dialect.getTransactions().runInSavepoint(write) == null)) {
                    updated.add(update);
                }
            }
        });
        return updated;
    }

    /** Returns those of {@code updates} that would change a value which a child references. */
    private Set<KeyUpdate> findReferencedRows(BoundTable table, List<KeyUpdate> updates) throws SQLException {
        Set<KeyUpdate> referencedRows = new HashSet<>();
        for (LocalForeignKey key :
                dialect.readCatalog().getForeignKeysTo(table.getLocal().name())) {
            List<Integer> columns = table.findColumns(key.parentColumns());
            List<KeyUpdate> rows = updates.stream()
                    .filter(update -> changesColumn(table.getTable(), update, columns))
                    .toList();
            String hasChild = "EXISTS (SELECT 1 FROM " + key.child().toSql() + " c WHERE " + key.formatJoin("c") + ")";
            dialect.getRowStatements()
                    .findMatches(
                            new Lookup(
                                    hasChild,
                                    table.getSqlName() + " AS p",
                                    table.getRowLookup().matches(),
                                    false),
                            table.createKeyBatch(rows, update -> copyBytes(update.key())),
                            (index, result) -> {
                                if (result.getBoolean(1)) {
                                    referencedRows.add(rows.get(index));
                                }
                            });
        }
        return referencedRows;
    }

    private static boolean changesColumn(Table table, KeyUpdate update, List<Integer> columns) {
        List<Column> keyColumns = table.getColumns(table.keyColumns());
        Row key = new RowReader(keyColumns).wrap(copyBytes(update.key()));
        Row newKey = new RowReader(keyColumns).wrap(copyBytes(update.newKey()));
        return columns.stream()
                .map(table.keyColumns()::indexOf)
                .anyMatch(index -> index >= 0 && !key.hasEqualValue(newKey, index));
    }

    /** Returns a binding of {@code table} whose rows are a key, followed by new values for the same columns. */
    private BoundTable bindKeyPairs(BoundTable table, List<Column> key) {
        List<Column> columns = new ArrayList<>(key);
        columns.addAll(key);
        List<Table> tables = new ArrayList<>(table.getSchema().tables());
        tables.set(table.getIndex(), KeyReplacement.copyTable(table.getTable(), columns, BoundTable.listIndexes(key)));
        return new BoundTable(
                new Schema(0, tables, List.of()),
                table.getIndex(),
                table.getLocal(),
                dialect.getRowStatements().getCodec());
    }
}
