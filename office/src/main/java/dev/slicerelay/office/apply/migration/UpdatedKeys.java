package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.DeliveredKeys;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.DeliveredRows;
import dev.slicerelay.office.apply.rows.KeyUpdater;
import dev.slicerelay.office.apply.rows.LocalData;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Selects the {@link KeyOrigin}s that a {@link KeyUpdater} must apply, in the tables whose keys keep their columns. */
public final class UpdatedKeys {
    private final Dialect dialect;
    private final DeliveredKeys deliveredKeys;
    private final Iterable<Message.Chunk> chunks;
    private final Schema stored;

    /** {@code stored} is the local schema before the delivery {@code chunks}. */
    public UpdatedKeys(Dialect dialect, DeliveredKeys deliveredKeys, Iterable<Message.Chunk> chunks, Schema stored) {
        this.dialect = dialect;
        this.deliveredKeys = deliveredKeys;
        this.chunks = chunks;
        this.stored = stored;
    }

    /** Returns whether a table with local data has origins, in a delivery under {@code schema}. {@code catalog} precedes it. */
    public boolean concernsLocalData(LocalCatalog catalog, Schema schema) {
        LocalData localData = new LocalData(dialect, catalog, stored);
        return deliveredKeys.listTables().stream()
                .flatMap(table -> findPrevious(schema, table).stream())
                .anyMatch(previous -> localData.mayHaveLocalData(dialect.getTableName(previous)));
    }

    private Optional<Table> findPrevious(Schema schema, int table) {
        int index = stored.equals(schema)
                ? table
                : SchemaDiff.between(stored, schema).getPreviousIndex(table);
        return index == SchemaDiff.ABSENT ? Optional.empty() : Optional.of(stored.getTable(index));
    }

    /** Follows the changes of columns. Skips the tables whose keys {@code migration} has replaced. */
    public void updateKeys(
            BoundSchema schema, KeyUpdater updater, PendingChanges pending, @Nullable KeyMigration migration)
            throws SQLException {
        LocalData localData = new LocalData(dialect, schema.getCatalog(), schema.getSchema());
        for (int index : migration == null ? deliveredKeys.listTables() : BoundTable.listIndexes(schema.getTables())) {
            BoundTable table = schema.getTable(index);
            Map<List<Integer>, KeyMapping> parents =
                    migration == null ? Map.of() : migration.findKeyParents(schema.getSchema(), index);
            if ((parents.isEmpty() && !deliveredKeys.listTables().contains(index))
                    || (migration != null && migration.hasReplacedKeys(index))
                    || !localData.mayLoseLocalData(table.getLocal().name())) {
                continue;
            }
            Optional<Table> previous = findPrevious(schema.getSchema(), index);
            Optional<DeliveredKeys.TableOrigins> delivered =
                    previous.flatMap(found -> deliveredKeys.findOrigins(index, found));
            List<KeyOrigin> origins = new ArrayList<>();
            if (delivered.isPresent()) {
                origins.addAll(
                        listOrigins(table, KeyFormat.forTable(previous.orElseThrow()), delivered.get(), localData));
            }
            if (!parents.isEmpty()) {
                origins.addAll(new ReferencingKeys(table, parents, localData).listUpdates(origins, chunks, pending));
            }
            updater.updateKeys(index, origins);
        }
    }

    private List<KeyOrigin> listOrigins(
            BoundTable table, KeyFormat previousFormat, DeliveredKeys.TableOrigins delivered, LocalData localData)
            throws SQLException {
        KeyFormat format = KeyFormat.forTable(table.getTable());
        List<KeyOrigin> origins = new ArrayList<>();
        Set<ByteBuffer> unknownKeys = new LinkedHashSet<>();
        Set<ByteBuffer> claimedKeys = new HashSet<>();
        delivered.scanOrigins(origin -> {
            byte[] previousKey = origin.kind() == KeyOrigin.Kind.KNOWN
                    ? previousFormat.convertKey(origin.previousKey(), format)
                    : null;
            if (previousKey != null) {
                previousKey = previousFormat.equals(format) ? previousKey : findStoredKey(table, previousKey);
                claimedKeys.add(ByteBuffer.wrap(previousKey));
                origins.add(KeyOrigin.forKnownRow(origin.key(), previousKey));
            } else if (origin.kind() == KeyOrigin.Kind.NEW) {
                origins.add(origin);
            } else {
                unknownKeys.add(ByteBuffer.wrap(origin.key()));
            }
        });
        if (!unknownKeys.isEmpty()) {
            origins.addAll(identifyRows(table, unknownKeys, claimedKeys, localData));
        }
        return origins;
    }

    /** The conversion of a column may have given {@code key} another spelling, as that of a text to uuid does. */
    private byte[] findStoredKey(BoundTable table, byte[] key) throws SQLException {
        byte[][] storedKey = {key};
        dialect.getTransactions()
                .runInSavepoint(() -> dialect.getRowStatements()
                        .findMatches(
                                table.getRowLookup(),
                                table.createKeyBatch(List.of(key), element -> element),
                                (_, result) -> storedKey[0] = RowWriter.extractKey(
                                        table.getTable(), table.getRowDecoder().mapRow(result))));
        return storedKey[0];
    }

    /** Returns the declared origins of the delivered rows with {@code unknownKeys}. Throws if local data needs a declaration that is missing. */
    private List<KeyOrigin> identifyRows(
            BoundTable table, Set<ByteBuffer> unknownKeys, Set<ByteBuffer> claimedKeys, LocalData localData)
            throws SQLException {
        List<byte[]> candidates = new ArrayList<>();
        DeliveredRows.scanKeys(table.getSchema(), table.getIndex(), chunks, (operation, key) -> {
            if (operation != Operation.INSERT && !claimedKeys.contains(ByteBuffer.wrap(key))) {
                candidates.add(key);
            }
        });
        RowBatch candidateKeys = table.createKeyBatch(candidates, key -> key);
        KeyDeclaration declaration =
                deliveredKeys.findDeclaration(table.getIndex()).orElse(null);
        if (declaration == null && localData.hasLocalData(table, candidateKeys)) {
            throw LocalData.createDeclarationRequest(table.getTable());
        }
        if (declaration == null || declaration.match() == KeyDeclaration.Match.COPY) {
            return List.of();
        }
        Map<ByteBuffer, List<byte[]>> previousKeys = new HashMap<>();
        dialect.getRowStatements()
                .findMatches(
                        table.getRowLookup(),
                        candidateKeys,
                        (index, result) -> previousKeys
                                .computeIfAbsent(
                                        encodeValues(
                                                table.parseImage(
                                                        table.getRowDecoder().mapRow(result)),
                                                declaration),
                                        _ -> new ArrayList<>())
                                .add(candidates.get(index)));
        Map<ByteBuffer, List<byte[]>> keys = new LinkedHashMap<>();
        DeliveredRows.scanRows(table.getSchema(), table.getIndex(), chunks, (operation, row) -> {
            byte[] key = DeliveredRows.encodeKey(table.getTable(), operation, row);
            if (operation != Operation.DELETE && unknownKeys.contains(ByteBuffer.wrap(key))) {
                keys.computeIfAbsent(encodeValues(row, declaration), _ -> new ArrayList<>())
                        .add(key);
            }
        });
        List<KeyOrigin> origins = new ArrayList<>();
        keys.forEach((values, group) -> {
            List<byte[]> previous = previousKeys.getOrDefault(values, List.of());
            boolean isPair = values.hasRemaining() && group.size() == 1 && previous.size() == 1;
            group.forEach(key ->
                    origins.add(isPair ? KeyOrigin.forKnownRow(key, previous.getFirst()) : KeyOrigin.forNewRow(key)));
        });
        return origins;
    }

    /** Returns an empty buffer if the declared columns identify no row. */
    private static ByteBuffer encodeValues(Row row, KeyDeclaration declaration) {
        return ByteBuffer.wrap(
                declaration.columns().stream().anyMatch(row::isNull)
                        ? new byte[0]
                        : RowWriter.encodeColumns(row, declaration.columns()));
    }
}
