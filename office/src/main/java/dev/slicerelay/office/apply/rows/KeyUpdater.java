package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.Labels;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Updates keys in place before a delivery is applied, so that each row keeps its local values and its children.
 *
 * <p>The delivery still has the delete of the old key and the insert of the new one, and is checked row by row afterwards. It therefore
 * corrects each replicated row that it names. {@link #scanCorrections} does that for the other rows that an update has reached.
 */
public final class KeyUpdater {
    private static final Logger LOG = LoggerFactory.getLogger(KeyUpdater.class);
    private static final int MAX_BATCH_SIZE = 500;

    private final Dialect dialect;
    private final BoundSchema schema;
    private final PendingChanges pending;
    private final ChangeWriter writer;
    private final Iterable<Message.Chunk> chunks;
    private final SqlAction afterDdl;
    private final LocalValues localValues;
    private final LocalData localData;

    /** The changed rows by their keys before the first update, and by their present keys. */
    private final Map<RowKey, ChangedRow> rowsByOriginalKey = new LinkedHashMap<>();

    private final Map<RowKey, ChangedRow> rowsByKey = new HashMap<>();
    /** By table, the sorted hashes of the keys that the delivery names. */
    private final Map<Integer, long[]> deliveredKeyHashes = new HashMap<>();

    private record RowKey(int table, ByteBuffer key) {
        RowKey(int table, byte[] key) {
            this(table, ByteBuffer.wrap(key));
        }
    }

    private static final class ChangedRow {
        final int table;
        final byte[] originalKey;
        /** Null if the delivery names {@link #originalKey}. */
        final byte @Nullable [] originalImage;

        byte[] key;

        ChangedRow(int table, byte[] originalKey, byte @Nullable [] originalImage) {
            this.table = table;
            this.originalKey = originalKey;
            this.originalImage = originalImage;
            key = originalKey;
        }
    }

    /** {@code chunks} are the delivery. {@code afterDdl} follows a suspension of triggers, which changes the catalog. */
    public KeyUpdater(
            Dialect dialect,
            BoundSchema schema,
            PendingChanges pending,
            ChangeWriter writer,
            Iterable<Message.Chunk> chunks,
            SqlAction afterDdl) {
        this.dialect = dialect;
        this.schema = schema;
        this.pending = pending;
        this.writer = writer;
        this.chunks = chunks;
        this.afterDdl = afterDdl;
        localValues = new LocalValues(dialect);
        localData = new LocalData(dialect, schema.getCatalog(), schema.getSchema());
    }

    /** Applies {@code origins}, whose previous keys have the present format. It must be called for parent tables first. */
    public void updateKeys(int tableIndex, List<KeyOrigin> origins) throws SQLException {
        BoundTable table = schema.getTable(tableIndex);
        dialect.getTransactions().deferForeignKeys();
        Map<ByteBuffer, KeyOrigin> updatesByKey = new LinkedHashMap<>();
        Map<ByteBuffer, KeyOrigin> updatesByPresentKey = new HashMap<>();
        for (KeyOrigin origin : origins) {
            if (origin.kind() == KeyOrigin.Kind.KNOWN) {
                // An update of its parent may have reached the row.
                byte[] presentKey = findPresentKey(tableIndex, origin.previousKey());
                if (presentKey != null && !Arrays.equals(presentKey, origin.key())) {
                    KeyOrigin update = KeyOrigin.forKnownRow(origin.key(), presentKey);
                    updatesByKey.put(ByteBuffer.wrap(origin.key()), update);
                    updatesByPresentKey.put(ByteBuffer.wrap(presentKey), update);
                }
            }
        }
        List<byte[]> freeKeys = updatesByKey.values().stream()
                .map(KeyOrigin::key)
                .filter(key -> !updatesByPresentKey.containsKey(ByteBuffer.wrap(key)))
                .toList();
        followChains(table, freeKeys, updatesByKey);
        while (!updatesByKey.isEmpty()) {
            rotateCycle(table, updatesByKey);
        }
        for (KeyOrigin origin : origins) {
            if (origin.kind() == KeyOrigin.Kind.NEW) {
                detachLocalValues(table, origin.key());
            }
        }
    }

    /** Returns null if another row has taken the key of a row that the office does not store. */
    private byte @Nullable [] findPresentKey(int table, byte[] originalKey) {
        ChangedRow row = rowsByOriginalKey.get(new RowKey(table, originalKey));
        if (row != null) {
            return row.key;
        }
        return rowsByKey.containsKey(new RowKey(table, originalKey)) ? null : originalKey;
    }

    /** Fills {@code freeKeys}, then the keys that this has freed, and so on. Removes those updates. */
    private void followChains(BoundTable table, List<byte[]> freeKeys, Map<ByteBuffer, KeyOrigin> updatesByKey)
            throws SQLException {
        for (List<byte[]> keys = freeKeys; !keys.isEmpty(); ) {
            List<KeyOrigin> updates = keys.stream()
                    .map(key -> updatesByKey.remove(ByteBuffer.wrap(key)))
                    .filter(Objects::nonNull)
                    .toList();
            for (int start = 0; start < updates.size(); start += MAX_BATCH_SIZE) {
                moveRows(table, updates.subList(start, Math.min(updates.size(), start + MAX_BATCH_SIZE)));
            }
            keys = updates.stream().map(KeyOrigin::previousKey).toList();
        }
    }

    /** Applies {@code updates}, none of which takes a key that another frees. */
    private void moveRows(BoundTable table, List<KeyOrigin> updates) throws SQLException {
        Set<KeyOrigin> moved = Collections.newSetFromMap(new IdentityHashMap<>());
        if (updates.size() > 1) {
            Set<ByteBuffer> takenKeys =
                    findStoredKeys(table, updates.stream().map(KeyOrigin::key).toList());
            Map<ByteBuffer, KeyOrigin> plainUpdates = new LinkedHashMap<>();
            updates.stream()
                    .filter(update -> !takenKeys.contains(ByteBuffer.wrap(update.key())))
                    .forEach(update -> plainUpdates.put(ByteBuffer.wrap(update.previousKey()), update));
            List<Change> rows = plainUpdates.values().stream()
                    .map(update -> new Change(table.getIndex(), update.previousKey(), null))
                    .toList();
            writer.readStoredImages(table, rows, part -> moved.addAll(moveTogether(table, part, plainUpdates)));
        }
        for (KeyOrigin update : updates) {
            if (!moved.contains(update)) {
                moveRow(table, update.previousKey(), update.key());
            }
        }
    }

    /** Gives the stored ones of {@code rows} their unused new keys, and returns the updates that have succeeded. */
    private List<KeyOrigin> moveTogether(BoundTable table, List<Change> rows, Map<ByteBuffer, KeyOrigin> updates)
            throws SQLException {
        List<KeyCascade.Target> targets = null;
        List<KeyOrigin> selected = new ArrayList<>();
        List<KeyCascade> cascades = new ArrayList<>();
        for (Change row : Change.selectMatching(rows, change -> change.storedImage != null)) {
            KeyOrigin update = Objects.requireNonNull(updates.get(ByteBuffer.wrap(row.key)));
            byte[] image = row.getStoredImage();
            KeyCascade cascade =
                    new KeyCascade(dialect, schema, table, image, replaceKey(table, image, update.key()), true);
            List<KeyCascade.Target> found = cascade.findTargets().orElse(null);
            targets = targets == null ? found : targets;
            if (found != null && found.equals(targets) && CascadeBatch.fitsParameters(found, cascades.size() + 1)) {
                selected.add(update);
                cascades.add(cascade);
            }
        }
        if (targets == null) {
            return List.of();
        }
        List<byte[]> keys = selected.stream().map(KeyOrigin::key).toList();
        CascadeBatch batch = new CascadeBatch(dialect, targets, cascades);
        List<KeyCascade.ChangedRow> changedRows = new ArrayList<>();
        SQLException error = dialect.getTransactions().runInSavepoint(() -> {
            if (!table.getTable().hasSyntheticKey() && localValues.hasEntries(table)) {
                localValues.detachEntries(table, table.createKeyBatch(keys, key -> key));
            }
            changedRows.addAll(batch.readChangedRows());
            batch.executeUpdates();
            if (findStoredKeys(table, keys).size() < keys.size()) {
                throw RejectedWriteException.forIgnoredChange();
            }
        });
        if (error != null) {
            LOG.debug(
                    "Updating the keys of table {} one by one", table.getLocal().name(), error);
            return List.of();
        }
        writer.getCaseFoldedSearch().invalidateTable(table);
        recordChanges(changedRows);
        return selected;
    }

    private Set<ByteBuffer> findStoredKeys(BoundTable table, List<byte[]> keys) throws SQLException {
        Set<ByteBuffer> stored = new HashSet<>();
        writer.readStoredImages(
                table,
                keys.stream()
                        .map(key -> new Change(table.getIndex(), key, null))
                        .toList(),
                rows -> rows.stream()
                        .filter(row -> row.storedImage != null)
                        .forEach(row -> stored.add(ByteBuffer.wrap(row.key))));
        return stored;
    }

    /** Rows that exchange their keys need a temporary one. */
    private void rotateCycle(BoundTable table, Map<ByteBuffer, KeyOrigin> updatesByKey) throws SQLException {
        KeyOrigin first = updatesByKey.values().iterator().next();
        byte[] image = readImage(table, first.previousKey());
        byte[] keyImage = image == null ? replaceKey(table, null, first.previousKey()) : image;
        BitSet changed = table.findChangedColumns(keyImage, replaceKey(table, keyImage, first.key()));
        for (int attempt = 0; attempt < TemporaryValues.MAX_ATTEMPT_COUNT; attempt++) {
            byte[] temporaryKey = RowWriter.extractKey(
                    table.getTable(),
                    TemporaryValues.replaceValues(
                            table, keyImage, changed.stream().boxed().toList(), attempt));
            if (!updatesByKey.containsKey(ByteBuffer.wrap(temporaryKey))
                    && readImage(table, temporaryKey) == null
                    && (image == null || tryCascade(table, image, temporaryKey, true))) {
                if (image == null) {
                    localValues.moveEntries(table, first.previousKey(), temporaryKey);
                }
                updatesByKey.put(ByteBuffer.wrap(first.key()), KeyOrigin.forKnownRow(first.key(), temporaryKey));
                followChains(table, List.of(first.previousKey()), updatesByKey);
                return;
            }
        }
        requireNoLocalChild(table, first.previousKey());
        updatesByKey.remove(ByteBuffer.wrap(first.key()));
        followChains(table, List.of(first.previousKey()), updatesByKey);
        detachLocalValues(table, first.key());
    }

    private void moveRow(BoundTable table, byte[] previousKey, byte[] key) throws SQLException {
        byte[] image = readImage(table, previousKey);
        byte[] displacedImage = readImage(table, key);
        detachLocalValues(table, key);
        if (image != null && tryCascade(table, image, key, displacedImage == null) && displacedImage == null) {
            return;
        }
        // The delivery overwrites the row that has the key, or inserts one.
        if (image != null) {
            if (isDelivered(table.getIndex(), previousKey, Operation.UPDATE)) {
                requireNoLocalChild(table, previousKey);
            }
            localValues.saveRows(table, createKeyBatch(table, previousKey));
            localValues.resetRows(table, createKeyBatch(table, previousKey));
        }
        localValues.moveEntries(table, previousKey, key);
        if (displacedImage != null) {
            writer.restoreLocalValues(table, table.createBatch(List.of(displacedImage), row -> row), _ -> {});
        }
    }

    private void requireNoLocalChild(BoundTable table, byte[] key) throws SQLException {
        if (localData.hasLocalChild(table, createKeyBatch(table, key))) {
            throw new OfficeDatabaseException(
                    "the key of " + Labels.formatLabel(table.getTable(), key)
                            + " passes to another row, and the office cannot update the local rows that reference it; change or delete them");
        }
    }

    /** Keeps the local values under {@code key}, stored or saved, from passing to the row that takes it. */
    private void detachLocalValues(BoundTable table, byte[] key) throws SQLException {
        if (!table.getLocalColumns().isEmpty() && !table.getTable().hasSyntheticKey()) {
            RowBatch keys = createKeyBatch(table, key);
            localValues.detachEntries(table, keys);
            if (localValues.saveRows(table, keys) > 0) {
                localValues.detachEntries(table, keys);
                localValues.resetRows(table, keys);
            }
        }
    }

    /** Fires the local triggers, unless one of them or a CHECK constraint refuses the update. The delivery then parks the row. */
    private boolean tryCascade(BoundTable table, byte[] image, byte[] key, boolean includesRow) throws SQLException {
        KeyCascade cascade = new KeyCascade(dialect, schema, table, image, replaceKey(table, image, key), includesRow);
        List<KeyCascade.ChangedRow> changedRows = new ArrayList<>();
        SqlAction update = () -> {
            changedRows.clear();
            changedRows.addAll(cascade.readChangedRows());
            cascade.executeUpdates();
            if (includesRow && readImage(table, key) == null) {
                throw RejectedWriteException.forIgnoredChange();
            }
        };
        SQLException error = dialect.getTransactions().runInSavepoint(update);
        if (error != null) {
            SqlAction unchecked = dialect.getRowStatements().canIgnoreChecks()
                    ? () -> dialect.getRowStatements().runWithoutChecks(update)
                    : update;
            for (TableName name : cascade.listTables()) {
                SqlAction inner = unchecked;
                unchecked = schema.getCatalog().getTable(name).hasTriggers()
                        ? () -> dialect.getSchemaStatements().runWithoutTriggers(name, inner)
                        : inner;
            }
            error = dialect.getTransactions().runInSavepoint(unchecked);
            afterDdl.run();
        }
        if (error != null) {
            LOG.warn(
                    "Cannot update the key of a row of table {}: {}",
                    table.getLocal().name(),
                    dialect.describeError(error));
            return false;
        }
        writer.getCaseFoldedSearch().invalidateTable(table);
        recordChanges(changedRows);
        return true;
    }

    private void recordChanges(List<KeyCascade.ChangedRow> changes) {
        List<ChangedRow> rows = new ArrayList<>();
        for (KeyCascade.ChangedRow change : changes) {
            int table = change.table().getIndex();
            byte[] key = RowWriter.extractKey(change.table().getTable(), change.image());
            ChangedRow row = rowsByKey.remove(new RowKey(table, key));
            if (row == null) {
                row = new ChangedRow(table, key, isDelivered(table, key, null) ? null : change.image());
                rowsByOriginalKey.put(new RowKey(table, key), row);
            }
            row.key = change.newKey();
            rows.add(row);
        }
        rows.forEach(row -> rowsByKey.put(new RowKey(row.table, row.key), row));
    }

    /** Visits the changes that must follow the delivery, for the keys that an update has reached and that the delivery does not name. */
    public void scanCorrections(SqlConsumer<Message.Chunk> consumer) throws SQLException {
        List<Message.Chunk> deletes = new ArrayList<>();
        for (ChangedRow row : rowsByOriginalKey.values().stream()
                .sorted(Comparator.comparingInt(changed -> changed.table))
                .toList()) {
            if (row.originalImage != null) {
                Change change =
                        pending.mayHaveChanges(row.table) ? pending.findChange(row.table, row.originalKey) : null;
                if (change != null && change.isDelete()) {
                    deletes.add(createChunk(row.table, Operation.DELETE, row.originalKey));
                } else {
                    consumer.accept(createChunk(
                            row.table, Operation.INSERT, change == null ? row.originalImage : change.getImage()));
                }
            }
            if (!rowsByOriginalKey.containsKey(new RowKey(row.table, row.key))
                    && !isDelivered(row.table, row.key, null)
                    && !pending.hasChange(row.table, row.key)) {
                deletes.add(createChunk(row.table, Operation.DELETE, row.key));
            }
        }
        for (Message.Chunk delete : deletes.reversed()) {
            consumer.accept(delete);
        }
    }

    private Message.Chunk createChunk(int table, Operation operation, byte[] image) {
        return ChunkCodec.encodeChunk(schema.getSchema(), table, operation, null, List.of(image));
    }

    /** Returns whether the delivery has {@code operation} on {@code key}, or any if that is null. */
    private boolean isDelivered(int table, byte[] key, @Nullable Operation operation) {
        long[] hashes = deliveredKeyHashes.computeIfAbsent(table, _ -> {
            LongStream.Builder builder = LongStream.builder();
            DeliveredRows.scanKeys(
                    schema.getSchema(),
                    table,
                    chunks,
                    (delivered, deliveredKey) -> builder.add(Hashing.hashBytes(deliveredKey) + delivered.ordinal()));
            return builder.build().sorted().toArray();
        });
        return (operation == null ? Stream.of(Operation.values()) : Stream.of(operation))
                .anyMatch(candidate -> Arrays.binarySearch(hashes, Hashing.hashBytes(key) + candidate.ordinal()) >= 0);
    }

    /** Returns null also if the table's types cannot hold {@code key}, or if the row has only an equal one. */
    private byte @Nullable [] readImage(BoundTable table, byte[] key) throws SQLException {
        List<byte[]> images = new ArrayList<>();
        writer.readStoredImages(table, List.of(new Change(table.getIndex(), key, null)), rows -> {
            if (rows.getFirst().storedImage != null) {
                images.add(rows.getFirst().getStoredImage());
            }
        });
        return images.isEmpty() ? null : images.getFirst();
    }

    private static RowBatch createKeyBatch(BoundTable table, byte[] key) {
        return table.createKeyBatch(List.of(key), element -> element);
    }

    /** Returns {@code image}, or a row of NULLs, with {@code key}. */
    private static byte[] replaceKey(BoundTable table, byte @Nullable [] image, byte[] key) {
        Row keyRow = RowReader.forKeys(table.getTable()).wrap(key);
        Row row = image == null ? null : table.parseImage(image);
        RowWriter output = new RowWriter(table.getTable().columns().size());
        for (int column = 0; column < table.getTable().columns().size(); column++) {
            int position = table.getTable().keyColumns().indexOf(column);
            if (position >= 0) {
                output.addValue(keyRow, position);
            } else if (row == null) {
                output.addNull();
            } else {
                output.addValue(row, column);
            }
        }
        return output.finishRow();
    }
}
