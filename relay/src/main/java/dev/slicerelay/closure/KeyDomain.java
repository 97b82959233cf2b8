package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;

import dev.slicerelay.model.Row;
import dev.slicerelay.store.KeyIndex;
import dev.slicerelay.store.PagedArray;
import dev.slicerelay.store.Prefetcher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one referenced key, each with a value id. Edges end at value ids and not at rows, so a value may be
 * referenced while no row has it, and may move between rows without its children being relinked.
 *
 * <p>For a table's own key, the value id is the row id. Any other unique key has an index of its own, and a mapping
 * between values and their owner rows.
 */
sealed interface KeyDomain {
    KeyIndex index();

    /** Returns the id of the row's value, or {@link Slices#NOT_FOUND} if it has none. */
    int getValue(int row);

    /** Returns the row with this value, which may be absent, or {@link Slices#NOT_FOUND}. */
    int getOwner(int value);

    /** Continues a chain of rows to their value ids. */
    default Prefetcher followValues(Prefetcher rows) {
        return this instanceof Secondary secondary ? rows.followLinks(secondary.valuesByRow()) : rows;
    }

    /** Continues a chain of value ids to their rows. */
    default Prefetcher followOwners(Prefetcher valueIds) {
        return this instanceof Secondary secondary ? valueIds.followLinks(secondary.ownersByValue()) : valueIds;
    }

    /** States that a child has stopped referencing {@code value}. */
    void releaseValue(int value);

    /** The domain of a table's own key. */
    record Primary(KeyIndex index) implements KeyDomain {
        @Override
        public int getValue(int row) {
            return row;
        }

        @Override
        public int getOwner(int value) {
            return value;
        }

        @Override
        public void releaseValue(int value) {
            index.retireId(value);
        }
    }

    /** The domain of another unique key, which {@code edges} reference. Both arrays hold ids plus one. */
    record Secondary(KeyIndex index, PagedArray valuesByRow, PagedArray ownersByValue, List<Edge> edges)
            implements KeyDomain {
        @Override
        public int getValue(int row) {
            return valuesByRow.getInt(row) - 1;
        }

        @Override
        public int getOwner(int value) {
            return ownersByValue.getInt(value) - 1;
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
            // In a swap, another row of the batch may already own the old value.
            if (oldValue != NOT_FOUND && getOwner(oldValue) == row) {
                ownersByValue.setInt(oldValue, 0);
                releaseValue(oldValue);
            }
            if (newValue != NOT_FOUND) {
                ownersByValue.setInt(newValue, row + 1);
            }
            valuesByRow.setInt(row, newValue + 1);
            return true;
        }
    }
}
