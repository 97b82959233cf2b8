package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.RowStub;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The rows that left before the office had received their new keys, and that stay under a placeholder or an assumed key because their
 * deletes are blocked. The previous key, or a unique one, is their <em>identity</em>. Immutable.
 */
public final class PlaceholderRows {
    public static final PlaceholderRows NONE = new PlaceholderRows(List.of());

    private final List<Group> groups;

    /**
     * The rows of one table whose identity is in the same {@code columns}, which are none if they have no identity. Keys and identities
     * are encoded.
     *
     * @param generatedIndexes the {@link PlaceholderTable.Entry#generatedIndex} of each key that has one
     */
    public record Group(
            BoundTable table,
            List<Integer> columns,
            Map<ByteBuffer, ByteBuffer> keysByIdentity,
            Set<ByteBuffer> keys,
            Map<ByteBuffer, Integer> generatedIndexes) {
        /** Returns those of {@code candidates} that are keys of an insert or update in {@code chunks}. */
        public Set<ByteBuffer> findDeliveredKeys(Set<ByteBuffer> candidates, Iterable<Message.Chunk> chunks) {
            Set<ByteBuffer> deliveredKeys = new LinkedHashSet<>();
            scanUpserts(table, candidates.isEmpty() ? List.of() : chunks, row -> {
                ByteBuffer key = encodeColumns(row, table.getTable().keyColumns());
                if (candidates.contains(key)) {
                    deliveredKeys.add(key);
                }
            });
            return deliveredKeys;
        }
    }

    /** A stored row's {@code key}, and the one that it has at the source. */
    public record KeyUpdate(ByteBuffer key, ByteBuffer newKey) {}

    private PlaceholderRows(List<Group> groups) {
        this.groups = groups;
    }

    /** The office database must have the table and column names of {@code schema}. */
    public static PlaceholderRows readRows(Dialect dialect, Schema schema) throws SQLException {
        PlaceholderTable storage = new PlaceholderTable(dialect);
        List<Group> groups = new ArrayList<>();
        for (int index = 0; index < schema.tables().size(); index++) {
            Table table = schema.getTable(index);
            List<Integer> columnIds = table.columns().stream().map(Column::id).toList();
            for (List<PlaceholderTable.Entry> entries : storage.listEntries(table).stream()
                    .collect(Collectors.groupingBy(PlaceholderTable.Entry::columnIds))
                    .values()) {
                List<Integer> columns = entries.getFirst().columnIds().stream()
                        .map(columnIds::indexOf)
                        .toList();
                LocalTable local = dialect.readCatalog().findTable(dialect.getTableName(table));
                if (!columns.contains(-1)
                        && local != null
                        && table.columns().stream()
                                .allMatch(column ->
                                        local.findColumn(column.name()).isPresent())) {
                    BoundTable bound = new BoundTable(
                            schema, index, local, dialect.getRowStatements().getCodec());
                    groups.add(readGroup(dialect, bound, columns, entries));
                }
            }
        }
        return new PlaceholderRows(groups);
    }

    private static Group readGroup(
            Dialect dialect, BoundTable table, List<Integer> columns, List<PlaceholderTable.Entry> entries)
            throws SQLException {
        Map<ByteBuffer, ByteBuffer> keysByIdentity = new HashMap<>();
        Map<ByteBuffer, Integer> generatedIndexes = new HashMap<>();
        Lookup lookup = table.getRowLookup();
        dialect.getRowStatements()
                .findMatches(
                        new Lookup(lookup.outputs(), lookup.from(), lookup.matches(), false),
                        table.createKeyBatch(entries, PlaceholderTable.Entry::key),
                        (index, result) -> {
                            Row row = table.parseImage(table.getRowDecoder().mapRow(result));
                            PlaceholderTable.Entry entry = entries.get(index);
                            if (!columns.isEmpty() && columns.stream().noneMatch(row::isNull)) {
                                keysByIdentity.put(encodeColumns(row, columns), ByteBuffer.wrap(entry.key()));
                            }
                            if (entry.generatedIndex() != PlaceholderTable.NOT_GENERATED) {
                                generatedIndexes.put(ByteBuffer.wrap(entry.key()), entry.generatedIndex());
                            }
                        });
        return new Group(table, columns, keysByIdentity, Set.copyOf(keysByIdentity.values()), generatedIndexes);
    }

    private static ByteBuffer encodeColumns(Row row, List<Integer> columns) {
        RowWriter output = new RowWriter(columns.size());
        columns.forEach(column -> output.addValue(row, column));
        return ByteBuffer.wrap(output.finishRow());
    }

    public List<Group> listGroups() {
        return groups;
    }

    private static void scanUpserts(BoundTable table, Iterable<Message.Chunk> chunks, Consumer<Row> consumer) {
        for (Message.Chunk chunk : chunks) {
            if (chunk.table() == table.getIndex()
                    && chunk.operation() != Operation.DELETE
                    && chunk.rowCount() > 0
                    && RowStub.findImage(chunk) == null) {
                RowBlock block = ChunkCodec.decodeChunk(table.getSchema(), chunk);
                for (int index = 0; index < chunk.rowCount(); index++) {
                    consumer.accept(block.moveTo(index));
                }
            }
        }
    }

    /** Returns whether a row of {@code chunks} has the identity or the generated key of one of these rows. */
    public boolean isAffectedBy(Iterable<Message.Chunk> chunks) {
        return !findReturningRows(chunks).isEmpty()
                || groups.stream()
                        .anyMatch(group -> !group.findDeliveredKeys(
                                        group.generatedIndexes().keySet(), chunks)
                                .isEmpty());
    }

    /** Returns the rows whose identity exactly one row of {@code chunks} has. No list is empty. */
    public Map<Group, List<KeyUpdate>> findReturningRows(Iterable<Message.Chunk> chunks) {
        Map<Group, List<KeyUpdate>> updates = new LinkedHashMap<>();
        for (Group group : groups) {
            BoundTable table = group.table();
            Map<ByteBuffer, Set<ByteBuffer>> newKeys = new LinkedHashMap<>();
            scanUpserts(table, group.keysByIdentity().isEmpty() ? List.of() : chunks, row -> {
                ByteBuffer key = group.keysByIdentity().get(encodeColumns(row, group.columns()));
                if (key != null) {
                    newKeys.computeIfAbsent(key, _ -> new HashSet<>())
                            .add(encodeColumns(row, table.getTable().keyColumns()));
                }
            });
            List<KeyUpdate> rows = newKeys.entrySet().stream()
                    .filter(row -> row.getValue().size() == 1)
                    .map(row -> new KeyUpdate(
                            row.getKey(), row.getValue().iterator().next()))
                    .toList();
            if (!rows.isEmpty()) {
                updates.put(group, rows);
            }
        }
        return updates;
    }

    /** Saves the local values of the rows with {@code keys}, which are about to be deleted: each under its identity, or else its key. A generated key matches no later row. */
    void saveRows(LocalValues values, BoundTable table, RowBatch keys) throws SQLException {
        RowBatch remaining = keys;
        for (Group group : groups) {
            if (group.table().getIndex() == table.getIndex()) {
                List<byte[]> placeholders = new ArrayList<>();
                List<byte[]> unidentifiedKeys = new ArrayList<>();
                List<byte[]> others = new ArrayList<>();
                for (int index = 0; index < remaining.size(); index++) {
                    byte[] key = RowWriter.encodeRow(remaining.getRow(index));
                    if (group.keys().contains(ByteBuffer.wrap(key))) {
                        placeholders.add(key);
                    } else {
                        (group.generatedIndexes().containsKey(ByteBuffer.wrap(key)) ? unidentifiedKeys : others)
                                .add(key);
                    }
                }
                if (!unidentifiedKeys.isEmpty()) {
                    values.saveUnidentifiedRows(table, table.createKeyBatch(unidentifiedKeys, key -> key));
                }
                if (!placeholders.isEmpty()) {
                    values.deleteEntries(table, group.columns(), table.createKeyBatch(placeholders, key -> key));
                    values.saveRows(table, group.columns(), table.createKeyBatch(placeholders, key -> key));
                }
                remaining = table.createKeyBatch(others, key -> key);
            }
        }
        if (remaining.size() > 0) {
            values.saveRows(table, remaining);
        }
    }
}
