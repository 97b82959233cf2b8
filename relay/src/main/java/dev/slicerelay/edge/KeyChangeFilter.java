package dev.slicerelay.edge;

import dev.slicerelay.keys.KeyChange;
import dev.slicerelay.keys.KeyLogReader;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.store.sets.OfficeSets;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Selects the part of the parent's key log that concerns an edge's rows during one update. It reads backward, from the keys that the
 * scope has or has lost. An update's previous key is included only if it was one of those too, so that the edge learns nothing
 * about the time before a row entered its scope. One thread uses it at a time.
 */
final class KeyChangeFilter {
    private final ParentStore parent;
    private final Scope scope;
    private final LostKeys lostKeys;
    private final KeyLogReader reader;
    private final Map<Long, Integer> tablesById = new HashMap<>();
    private final BitSet migratedTables = new BitSet();
    private final LongSet previousKeyHashes = new LongOpenHashSet();
    private final List<KeyChange> migrations = new ArrayList<>();

    KeyChangeFilter(ParentStore parent, Scope scope, LostKeys lostKeys, long fromHorizon, long toHorizon) {
        this.parent = parent;
        this.scope = scope;
        this.lostKeys = lostKeys;
        reader = new KeyLogReader(parent.getLedger().getKeyLog(), fromHorizon, toHorizon);
        for (int table = 0; table < parent.getSchema().tables().size(); table++) {
            long tableId = parent.getSchema().getTable(table).id();
            tablesById.put(tableId, table);
            migratedTables.set(table, migrations.addAll(reader.listMigrations(tableId)));
        }
    }

    boolean hasChanges() {
        return reader.hasRows();
    }

    /** Returns the next changes, which may be none. {@code pinned} is the update's first or last batch, unless that has been evicted. */
    List<KeyChange> readChanges(@Nullable Batch pinned) {
        List<KeyChange.Row> rows = reader.readRows();
        List<KeyChange> changes = new ArrayList<>(migrations);
        migrations.clear();
        if (!rows.isEmpty()) {
            parent.readHead(() -> {
                if (pinned != null) {
                    lostKeys.addBatches(pinned, scope);
                }
                rows.forEach(row -> selectRow(row).ifPresent(changes::add));
            });
        }
        return changes;
    }

    private Optional<KeyChange.Row> selectRow(KeyChange.Row row) {
        Integer table = tablesById.get(row.tableId());
        if (table == null
                || !(previousKeyHashes.contains(LostKeys.hashKey(table, row.key()))
                        || isScopeKey(table, row.key(), row.horizon()))) {
            return Optional.empty();
        }
        byte[] previousKey = row.previousKey();
        if (previousKey == null) {
            return Optional.of(row);
        }
        // A key from before a migration has a format in which nothing can be looked up.
        if (!migratedTables.get(table) && !isScopeKey(table, previousKey, row.horizon())) {
            return Optional.of(row.withoutPreviousKey());
        }
        previousKeyHashes.add(LostKeys.hashKey(table, previousKey));
        return Optional.of(row);
    }

    private boolean isScopeKey(int table, byte[] loggedKey, long horizon) {
        if (!parent.getLedger().hadTable(table, horizon)) {
            return false;
        }
        if (!parent.getSchema().getTable(table).hasSyntheticKey()) {
            return hasOrHadKey(table, loggedKey);
        }
        // The copies of a row have the same offices, so the scope has the first if it has any.
        return hasOrHadKey(table, SyntheticKey.numberKey(loggedKey, 1));
    }

    private boolean hasOrHadKey(int table, byte[] key) {
        return lostKeys.containsKey(table, key)
                || scope.getProjection()
                                .findLeaf(
                                        parent.readSet(table, parent.getStore().findRow(table, key)), _ -> true)
                        != OfficeSets.EMPTY;
    }
}
