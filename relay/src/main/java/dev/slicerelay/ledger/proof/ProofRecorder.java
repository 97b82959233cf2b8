package dev.slicerelay.ledger.proof;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.rows.RowImages;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records what the permissions of office writes need to know about the past, beyond slices. It does nothing unless the rules permit writes.
 * One thread at a time records, and any thread may use the results of the getters.
 */
public final class ProofRecorder {
    private final Slices slices;
    private final SelectionLog selections;
    private Definition definition;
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

    private void analyzeDefinition() {
        Set<Long> writableIds = ReceiptTable.listWritableTables(definition.getOfficeSchema()).stream()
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
        for (int entry = 0, end; entry < changes.size() && !selectionRules.isEmpty(); entry = end) {
            end = changes.findEntry(entry, ChangeSet.packRow(changes.getTableId(entry) + 1, 0));
            SelectionRules rules = selectionRules.get(changes.getTable(entry));
            if (rules != null) {
                recordSelections(rules, changes, entry, end);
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
