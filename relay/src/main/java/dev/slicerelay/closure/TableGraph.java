package dev.slicerelay.closure;

import static dev.slicerelay.store.RowImages.ABSENT;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.KeyIndex;
import dev.slicerelay.store.Prefetcher;
import dev.slicerelay.store.Storage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the key graph that the values of one table's rows determine. The commit links each written row once, from its
 * final values, so the order of a batch's writes does not matter.
 */
final class TableGraph {
    final int tableIndex;
    final StoredTable rows;

    final KeyIndex index;
    final Layer selectedLayer;
    final TableChanges changes;

    /** The tracked foreign keys of this table. */
    final List<Edge> edges = new ArrayList<>();

    final List<KeyDomain.Secondary> domains = new ArrayList<>();

    /** The masks that depend on row values. */
    final List<RuleMask> masks = new ArrayList<>();

    private final Storage storage;
    private Layer sliceLayer;
    private RowReader reader;
    private RowReader oldReader;

    TableGraph(int tableIndex, StoredTable rows, Storage storage) {
        this.tableIndex = tableIndex;
        this.rows = rows;
        this.storage = storage;
        index = rows.index;
        changes = rows.changes;
        reader = new RowReader(rows.table.columns());
        oldReader = new RowReader(rows.table.columns());
        selectedLayer = new Layer(this, storage);
        sliceLayer = selectedLayer;
        rows.sliceSets = sliceLayer.setsByRow;
    }

    /** Returns the layer of selected or referenced rows, which is the selected layer if references add nothing. */
    Layer getSliceLayer() {
        return sliceLayer;
    }

    boolean hasSliceLayer() {
        return !sliceLayer.equals(selectedLayer);
    }

    void createSliceLayer() {
        sliceLayer = new Layer(this, storage);
        rows.sliceSets = sliceLayer.setsByRow;
    }

    void bindTable(Table next) {
        rows.bindTable(next);
        reader = new RowReader(next.columns());
        oldReader = new RowReader(next.columns());
    }

    /** Gives {@code mask} another version of its rule, and evaluates every row if the predicate differs. */
    void bindRule(RuleMask mask, Rule rule) {
        boolean hasSameFilter = mask.rule.getFilterSignature().equals(rule.getFilterSignature());
        boolean wasConstant = mask.isConstant();
        mask.bindRule(rule, rows.table);
        if (hasSameFilter) {
            return;
        }
        masks.remove(mask);
        if (!mask.isConstant()) {
            masks.add(mask);
        }
        for (int row = 0; row < getRowLimit(); row++) {
            Row columns = readColumns(row);
            // The stored values of a constant mask are not maintained.
            if ((mask.updateRow(row, columns) || wasConstant) && columns != null) {
                selectedLayer.invalidateRow(row, true);
            }
        }
    }

    int getRowLimit() {
        return index.getIdLimit();
    }

    byte[] readImage(int row) {
        return rows.readImage(row);
    }

    /** Gives {@code entryCount} written rows their values of the referenced unique keys. */
    void updateDomains(int firstEntry, int entryCount) {
        for (int entry = firstEntry; !domains.isEmpty() && entry < firstEntry + entryCount; entry++) {
            int row = changes.getRow(entry);
            Row columns = readColumns(row);
            domains.forEach(domain -> updateDomain(domain, row, columns));
        }
    }

    private void updateDomain(KeyDomain.Secondary domain, int row, @Nullable Row columns) {
        int oldValue = domain.getValue(row);
        if (domain.updateRow(row, columns)) {
            invalidateRow(row);
            for (Edge edge : domain.edges()) {
                edge.handleOwnerChange(oldValue);
                edge.handleOwnerChange(domain.getValue(row));
            }
        }
    }

    private @Nullable Row readColumns(int row) {
        return index.getAddress(row) == ABSENT ? null : reader.wrap(readImage(row));
    }

    /** Updates the edges and masks of {@code entryCount} written rows. {@link Edge#updateParents} must follow. */
    void linkRows(int firstEntry, int entryCount, Prefetcher prefetcher) {
        for (int entry = firstEntry; entry < firstEntry + entryCount; entry++) {
            int row = changes.getRow(entry);
            long oldAddress = changes.getOldAddress(entry);
            Row columns = readColumns(row);
            boolean isUpdate = columns != null && oldAddress != ABSENT;
            if (isUpdate) {
                oldReader.wrap(storage.getImages().readImage(oldAddress));
            } else {
                invalidateRow(row);
            }
            if (isUpdate && Arrays.equals(reader.getArray(), oldReader.getArray())) {
                index.restoreAddress(row, oldAddress);
            } else {
                linkRow(row, columns, isUpdate);
            }
            if ((entry + 1) % Prefetcher.GROUP_SIZE == 0 || entry + 1 == firstEntry + entryCount) {
                edges.forEach(edge -> edge.applyUpdates(prefetcher));
            }
        }
    }

    private void linkRow(int row, @Nullable Row columns, boolean isUpdate) {

        for (Edge edge : edges) {
            if (!isUpdate || edge.foreignKey.where() != null || hasChangedColumn(edge.foreignKey.childColumns())) {
                edge.updateRow(row, columns);
            }
        }
        for (RuleMask mask : masks) {
            updateMask(mask, row, columns);
        }
    }

    /** Compares {@link #oldReader} with {@link #reader}. */
    private boolean hasChangedColumn(List<Integer> columns) {
        for (int column : columns) {
            if (!reader.hasEqualValue(oldReader, column)) {
                return true;
            }
        }
        return false;
    }

    private void updateMask(RuleMask mask, int row, @Nullable Row columns) {
        if (mask.updateRow(row, columns)) {
            selectedLayer.invalidateRow(row, true);
        }
    }

    private void invalidateRow(int row) {
        selectedLayer.invalidateRow(row, true);
        sliceLayer.invalidateRow(row, true);
    }

    /** Gives the offices that this batch created the rows that already named them. The written rows must be linked. */
    void resolveNewOffices() {
        for (RuleMask mask : masks) {
            mask.findResolvedRows(getRowLimit(), row -> updateMask(mask, row, reader.wrap(readImage(row))));
        }
    }
}
