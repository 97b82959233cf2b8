package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;

import dev.slicerelay.model.Row;
import dev.slicerelay.store.Region;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.ChildLists;
import dev.slicerelay.store.rows.KeyIndex;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The domain of a unique key that is not its table's own key.
 *
 * <p>It may be built from rows that predate the key's constraint, so several rows can have one value until the batch that
 * activates it. One of them is the owner, and another takes over when that one gives up the value.
 */
final class UniqueKeyDomain extends GraphNode implements KeyDomain {
    /** The edges that reference the key. */
    final List<Edge> edges = new ArrayList<>();

    final TableGraph table;
    private final KeyIndex index;

    /** For each row, its value id plus one. */
    private final PackedArray valuesByRow;

    private final ChildLists rowsByValue;

    UniqueKeyDomain(Region region, KeyIndex index, TableGraph table) {
        super(region);
        this.index = index;
        this.table = table;
        valuesByRow = region.getMemory().createPackedArray();
        rowsByValue = new ChildLists(region.getMemory());
        index.addUseMarker(rowsByValue.getUseMarker());
        table.domains.add(this);
    }

    @Override
    int getRowLimit() {
        return table.getRowLimit();
    }

    @Override
    void disconnectInputs() {
        table.domains.remove(this);
    }

    @Override
    public KeyIndex index() {
        return index;
    }

    @Override
    public int getValue(int row) {
        return valuesByRow.getInt(row) - 1;
    }

    @Override
    public int getOwner(int value) {
        return rowsByValue.getFirstChild(value);
    }

    @Override
    public Prefetcher followValues(Prefetcher rows) {
        return rows.followLinks(valuesByRow);
    }

    @Override
    public Prefetcher followOwners(Prefetcher valueIds) {
        return rowsByValue.followFirstChildren(valueIds);
    }

    @Override
    public void releaseValue(int value) {
        if (getOwner(value) == NOT_FOUND) {
            index.retireId(value);
        }
    }

    /** Gives the row the value in its {@code columns}, null if it was deleted, and returns whether that is a change. */
    boolean updateRow(int row, @Nullable Row columns) {
        byte[] key = columns == null ? null : edges.getFirst().encoder.encodeParent(columns);
        int newValue = key == null ? NOT_FOUND : index.findOrAddId(key);
        int oldValue = getValue(row);
        if (oldValue == newValue) {
            return false;
        }
        if (oldValue != NOT_FOUND) {
            rowsByValue.removeChild(oldValue, row);
            releaseValue(oldValue);
        }
        if (newValue != NOT_FOUND) {
            rowsByValue.addChild(newValue, row);
        }
        valuesByRow.setInt(row, newValue + 1);
        return true;
    }
}
