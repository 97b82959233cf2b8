package dev.slicerelay.closure;

import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.KeyIndex;

/**
 * The values of one referenced key, each with a value id. Edges end at value ids and not at rows, so a value may be
 * referenced while no row has it, and may move between rows without its children being relinked.
 *
 * <p>For a table's own key, the value id is the row id. Any other unique key has an index of its own, and a mapping
 * between values and their owner rows.
 */
sealed interface KeyDomain permits KeyDomain.Primary, UniqueKeyDomain {
    KeyIndex index();

    /** Returns the id of the row's value, or {@link Slices#NOT_FOUND} if it has none. */
    int getValue(int row);

    /** Returns the row with this value, which may be absent, or {@link Slices#NOT_FOUND}. */
    int getOwner(int value);

    /** Continues a chain of rows to their value ids. */
    default Prefetcher followValues(Prefetcher rows) {
        return rows;
    }

    /** Continues a chain of value ids to their rows. */
    default Prefetcher followOwners(Prefetcher valueIds) {
        return valueIds;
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
}
