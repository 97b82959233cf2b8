package dev.slicerelay.ledger.proof;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.rows.RowImages;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records what the permissions of office writes need to know about the past, beyond slices. It does nothing unless the rules permit writes.
 * One thread at a time records, and any thread may use the results of the getters.
 */
public final class ProofRecorder {
    private static final int MAX_FREED_KEY_COUNT = (int) (Runtime.getRuntime().maxMemory() / 16_384);

    private final Slices slices;
    private final SelectionLog selections;
    private final Queue<FreedKey> freedKeys = new LinkedBlockingQueue<>(MAX_FREED_KEY_COUNT);
    private Definition definition;
    private Set<Long> writableIds = Set.of();
    private Map<Integer, SelectionRules> selectionRules = Map.of();
    private long lastHorizon;

    /** Opens the records of the store {@code storeId}, which is at {@code horizon}. */
    public ProofRecorder(Slices slices, Path directory, long storeId, long horizon) {
        this.slices = slices;
        selections = new SelectionLog(directory, storeId, horizon);
        definition = slices.getDefinition();
        lastHorizon = horizon;
        analyzeDefinition();
    }

    public SelectionLog getSelections() {
        return selections;
    }

    /** The consumer removes those that it has handled. A full queue drops further keys. */
    public Queue<FreedKey> getFreedKeys() {
        return freedKeys;
    }

    private void analyzeDefinition() {
        writableIds = ReceiptTable.listWritableTables(definition.getOfficeSchema()).stream()
                .map(ReceiptTable.WritableTable::tableId)
                .collect(Collectors.toSet());
        selectionRules = SelectionRules.findTables(definition, writableIds);
        selections.setRules(selectionRules.values(), lastHorizon);
    }

    /** Appends the batch that ends at {@code horizon}. Its old row versions must be readable. */
    @SuppressWarnings("ReferenceEquality")
    public void recordBatch(long horizon, ChangeSet changes) {
        lastHorizon = horizon;
        if (definition != slices.getDefinition()) {
            definition = slices.getDefinition();
            analyzeDefinition();
        }
        for (int entry = 0, end; entry < changes.size() && !writableIds.isEmpty(); entry = end) {
            end = changes.findEntry(entry, ChangeSet.packRow(changes.getTableId(entry) + 1, 0));
            int index = changes.getTable(entry);
            SelectionRules rules = selectionRules.get(index);
            if (rules != null) {
                recordSelections(rules, changes, entry, end);
            }
            if (index >= 0
                    && writableIds.contains(definition.schema().getTable(index).id())) {
                recordFreedKeys(definition.schema().getTable(index), changes, entry, end);
            }
        }
    }

    private void recordSelections(SelectionRules rules, ChangeSet changes, int fromEntry, int toEntry) {
        for (int entry = fromEntry; entry < toEntry; entry++) {
            long oldAddress = changes.getOldAddress(entry);
            long newAddress = changes.getNewAddress(entry);
            if (oldAddress != newAddress
                    && !selections.recordChange(rules, lastHorizon, findImage(oldAddress), findImage(newAddress))) {
                return;
            }
        }
    }

    private byte @Nullable [] findImage(long address) {
        return address == RowImages.ABSENT ? null : slices.getImages().readImage(address);
    }

    private void recordFreedKeys(Table table, ChangeSet changes, int fromEntry, int toEntry) {
        RowImages images = slices.getImages();
        for (int entry = fromEntry; entry < toEntry && freedKeys.size() < MAX_FREED_KEY_COUNT; entry++) {
            long oldAddress = changes.getOldAddress(entry);
            long newAddress = changes.getNewAddress(entry);
            if (oldAddress != RowImages.ABSENT
                    && oldAddress != newAddress
                    && !table.hasSyntheticKey()
                    && (newAddress == RowImages.ABSENT
                            || (changes.mayHaveReinsertedRows()
                                    && images.getCreatedHorizon(newAddress) == lastHorizon))) {
                Row row = new RowReader(table.columns()).wrap(images.readImage(oldAddress));
                Map<Integer, String> values = new HashMap<>();
                for (int column : table.keyColumns()) {
                    values.put(
                            table.columns().get(column).id(),
                            PostgresText.formatValue(table.columns().get(column), row, column));
                }
                freedKeys.add(new FreedKey(table.id(), values));
            }
        }
    }

    /** States that the batches up to {@code horizon} are not recorded. */
    public void restartAt(long horizon) {
        lastHorizon = horizon;
        selections.restartAt(horizon);
    }

    /** Returns the task that makes the recorded batches durable. */
    public Runnable prepareFlush() {
        return selections.prepareFlush(lastHorizon);
    }
}
