package dev.slicerelay.ledger.plan;

import dev.slicerelay.protocol.RowColumns;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.RowImages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The values of some ranks of {@link SharedRows}. Immutable. */
final class ColumnBlock {
    /** The number of consecutive ranks in a block that offices share. */
    static final int ROW_COUNT = 512;

    private final RowColumns columns;
    private final int[] imageLengths;

    /** Set only for the rows that the batch has updated. */
    private final BitSet[] changedColumns;

    ColumnBlock(SharedRows rows, int[] ranks) {
        SortedEntries entries = rows.getEntries();
        int rowCount = ranks.length;
        List<byte[]> images = new ArrayList<>(rowCount);
        for (int start = 0; start < rowCount; start += Prefetcher.GROUP_SIZE) {
            readImages(
                    rows, Arrays.copyOfRange(ranks, start, Math.min(rowCount, start + Prefetcher.GROUP_SIZE)), images);
        }
        columns = new RowColumns(rows.getTable().columns(), images);
        imageLengths = new int[rowCount];
        changedColumns = new BitSet[rowCount];
        ColumnComparer comparer = new ColumnComparer(rows.getTable());
        Map<BitSet, BitSet> distinctChanges = new HashMap<>();
        for (int row = 0; row < rowCount; row++) {
            imageLengths[row] = images.get(row).length;
            long oldAddress = entries.getOldAddress(ranks[row]);
            if (oldAddress != RowImages.ABSENT) {
                BitSet changed = new BitSet();
                comparer.addChangedColumns(rows.getImages().readImage(oldAddress), images.get(row), changed);
                changedColumns[row] = distinctChanges.computeIfAbsent(changed, _ -> changed);
            }
        }
    }

    private static void readImages(SharedRows rows, int[] ranks, List<byte[]> images) {
        SortedEntries entries = rows.getEntries();
        long[] addresses = new long[ranks.length];
        for (int row = 0; row < ranks.length; row++) {
            addresses[row] = entries.getAddress(ranks[row]);
        }
        rows.getImages().prefetchImages(addresses.clone());
        for (long address : addresses) {
            images.add(rows.getImages().readImage(address));
        }
    }

    RowColumns getColumns() {
        return columns;
    }

    int getImageLength(int row) {
        return imageLengths[row];
    }

    /** Adds the columns that the batch has changed in {@code updatedRows} to {@code changed}. */
    void addChangedColumns(int[] updatedRows, BitSet changed) {
        for (int row : updatedRows) {
            changed.or(changedColumns[row]);
        }
    }

    int getByteCount() {
        return Math.toIntExact(columns.getByteCount() + 2L * Integer.BYTES * imageLengths.length);
    }
}
