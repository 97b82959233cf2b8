package dev.slicerelay.closure;

import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.OfficeSets;
import java.util.Map;

/**
 * Read access to the rows and their office sets at the last committed horizon.
 *
 * <p>{@link #getDefinition}, {@link #getImages}, {@link #getSets}, {@link #findOfficeSlot} and {@link #getOfficeSlots} may be
 * called at any time.
 * The other methods may run concurrently with each other, and the caller excludes the writer.
 *
 * <p>A key keeps its row id, across a delete and a new insert too, and the id is not given to another key, until the
 * horizons at which the row existed are released.
 */
public interface Slices {
    int NOT_FOUND = -1;

    /** Receives a row id and the address of its current version. */
    @FunctionalInterface
    interface RowConsumer {
        void accept(int row, long address);
    }

    /**
     * The first horizons of three batches that changed a table, or 0.
     *
     * @param creation the store got the table, or gave it another key. No change set has the rows that it had then.
     * @param conversion the change sets of earlier batches have addresses of images in another layout
     * @param comparison the row versions do not reveal how an office at an earlier position differs after its migration
     */
    record LayoutHorizons(long creation, long conversion, long comparison) {}

    Definition getDefinition();

    RowImages getImages();

    OfficeSets getSets();

    /**
     * Returns the slot of the office with this id in PostgreSQL's text form, or {@link #NOT_FOUND} if the offices table
     * has no such row. An id keeps its slot for the life of the store.
     */
    int findOfficeSlot(String officeId);

    /** Returns the result of {@link #findOfficeSlot} for each office. */
    Map<String, Integer> getOfficeSlots();

    /** Returns false if the store lacks the office's slice, as an edge's does for another region. It may be called at any time. */
    boolean servesOffice(String officeId);

    /** Returns the exclusive upper bound of the allocated slots. */
    int getSlotLimit();

    /** Returns the id that the table's rows keep in this store through changes of the definition. It is never reused. */
    int getTableId(int table);

    /** Only the writer thread may call this. */
    LayoutHorizons getLayoutHorizons(int table);

    /** Returns the exclusive upper bound of the table's row ids. */
    int getRowLimit(int table);

    /** Returns the id of {@code key}, whose row may be absent, or {@link #NOT_FOUND}. */
    int findRow(int table, byte[] key);

    long getAddress(int table, int row);

    /** Returns the set of offices for which the row is selected or referenced. */
    int getSet(int table, int row);

    /** Returns the set of offices for which the row is selected. An edge's store does not know it. */
    default int getSelectedSet(int table, int row) {
        throw new UnsupportedOperationException("this store has no rules");
    }

    /**
     * Visits in ascending order the rows with ids in [fromRow, toRow) whose set contains {@code slot}. It skips most rows
     * whose version is from {@code changedAfter} or earlier, and none that is later.
     */
    void scanRows(int table, int fromRow, int toRow, int slot, long changedAfter, RowConsumer consumer);
}
