package dev.slicerelay.keys;

import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Adds the entries of one batch to a {@link KeyLog}. It is created before the batch's first write, and finished after its commit. */
public final class KeyRecorder {
    private final KeyLog log;
    private final KeyEvidence evidence;
    private final StoredRows rows;
    private final Position start;
    /** By table id. */
    private final Map<Long, UpdateChains> chains = new HashMap<>();

    public KeyRecorder(KeyLog log, KeyEvidence evidence, StoredRows rows, Position start) {
        this.log = log;
        this.evidence = evidence;
        this.rows = rows;
        this.start = start;
        for (int index = 0; index < rows.getSchema().tables().size(); index++) {
            readRowsBefore(index);
        }
    }

    private void readRowsBefore(int tableIndex) {
        Table table = rows.getSchema().getTable(tableIndex);
        Optional<MigrationEvidence> migration = findMigration(table);
        migration.ifPresent(found -> rows.scanImages(tableIndex, found::addPreviousRow));
        List<KeyUpdates.Update> updates = evidence.updates().listUpdates(table.id());
        if (updates.isEmpty()) {
            return;
        }
        UpdateChains tableChains = new UpdateChains(updates);
        chains.put(table.id(), tableChains);
        if (!table.hasSyntheticKey()) {
            // Updates have the key format after the batch.
            KeyFormat format =
                    migration.map(found -> found.getColumns().getFormat()).orElse(KeyFormat.forTable(table));
            tableChains.readRowsBefore(key -> findHash(tableIndex, format.convertKey(key, KeyFormat.forTable(table))));
        }
    }

    private Optional<MigrationEvidence> findMigration(Table table) {
        return evidence.migrations().stream()
                .filter(migration -> migration.getColumns().table().id() == table.id())
                .findFirst();
    }

    private OptionalLong findHash(int table, byte @Nullable [] key) {
        byte[] image = key == null ? null : rows.findImage(table, key);
        return image == null
                ? OptionalLong.empty()
                : OptionalLong.of(new RowReader(rows.getSchema().getTable(table).columns())
                        .wrap(image)
                        .computeHash());
    }

    /** {@code end} is the position of the batch. */
    public void finishBatch(Position end) {
        log.beginBatch(start, end);
        for (int index = 0; index < rows.getSchema().tables().size(); index++) {
            recordTable(index);
        }
        log.commitBatch();
    }

    private void recordTable(int tableIndex) {
        Table table = rows.getSchema().getTable(tableIndex);
        boolean hasOverflowed = evidence.updates().hasOverflowed(table.id());
        Optional<MigrationEvidence> migration = findMigration(table);
        if (migration.isPresent()
                && new MigrationMapper(log, migration.get(), rows, tableIndex).recordMigration(!hasOverflowed)) {
            return;
        }
        UpdateChains tableChains = chains.get(table.id());
        UpdateChains.EntryConsumer consumer = (key, previousKey) -> log.addUpdate(table.id(), key, previousKey);
        if (hasOverflowed && !table.hasSyntheticKey()) {
            log.addMigration(
                    table.id(), KeyFormat.forTable(table), KeyFormat.forTable(table), LoggedMigration.Outcome.PARTIAL);
        } else if (tableChains != null && table.hasSyntheticKey()) {
            tableChains.emitMultisetEntries(consumer);
        } else if (tableChains != null) {
            tableChains.emitEntries(key -> findHash(tableIndex, key), consumer);
        }
    }
}
