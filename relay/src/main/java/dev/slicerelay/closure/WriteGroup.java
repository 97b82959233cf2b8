package dev.slicerelay.closure;

import static dev.slicerelay.store.rows.RowImages.ABSENT;

import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.KeyIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link Prefetcher#GROUP_SIZE} queued writes of one table. Comparing them with the stored rows is most of their cost and
 * changes no other state, so several groups can be compared at once.
 */
final class WriteGroup {
    final List<Write> writes = new ArrayList<>();

    /** The number of leading writes that have been compared. */
    private int comparedCount;

    /** Compares the writes that have not been, and returns them. */
    List<Write> compareWrites(Table table, KeyIndex index, int[] linkedColumns) {
        List<Write> newWrites = writes.subList(comparedCount, writes.size());
        if (!newWrites.isEmpty()) {
            new Comparer(table, index, linkedColumns).compareWrites(newWrites);
            comparedCount = writes.size();
        }
        return newWrites;
    }

    boolean isCompared() {
        return comparedCount == writes.size();
    }

    /** How an upsert differs from the stored row. */
    enum Difference {
        NONE,
        /** Only columns that the key graph does not read. */
        VALUES,
        LINKS
    }

    /** An upsert, or a delete if {@link #image} is null. The comparison is valid while the row has {@link #comparedAddress}. */
    static final class Write {
        final int partition;
        byte @Nullable [] image;
        /** The columns of {@link #image} that each comparison takes from the stored row. */
        @Nullable
        BitSet keptColumns;

        byte @Nullable [] key;
        int row;
        long comparedAddress;
        long createdHorizon;
        Difference difference = Difference.LINKS;

        Write(int partition, byte @Nullable [] key, byte @Nullable [] image) {
            this.partition = partition;
            this.key = key;
            this.image = image;
        }
    }

    /** Compares writes with the rows of one table. One thread uses it. */
    static final class Comparer {
        private final int[] keyColumns;
        private final RowWriter keyWriter;
        private final KeyIndex index;
        private final int[] linkedColumns;
        private final RowReader reader;
        private final RowReader storedReader;

        Comparer(Table table, KeyIndex index, int[] linkedColumns) {
            keyColumns = new int[table.keyColumns().size()];
            Arrays.setAll(keyColumns, table.keyColumns()::get);
            keyWriter = new RowWriter(keyColumns.length);
            this.index = index;
            this.linkedColumns = linkedColumns;
            reader = new RowReader(table.columns());
            storedReader = new RowReader(table.columns());
        }

        /** Finds the row of each of {@code writes}, and the difference of each upsert. */
        void compareWrites(List<Write> writes) {
            List<byte @Nullable []> keys = new ArrayList<>(writes.size());
            for (Write write : writes) {
                if (write.image != null) {
                    write.key = encodeKey(write.image);
                }
                keys.add(write.key);
            }
            int[] rows = index.findIds(keys);
            index.prefetchImages(rows);
            for (int offset = 0; offset < rows.length; offset++) {
                compareWrite(writes.get(offset), rows[offset]);
            }
        }

        private byte[] encodeKey(byte[] image) {
            reader.wrap(image);
            for (int column : keyColumns) {
                keyWriter.addValue(reader, column);
            }
            return keyWriter.finishRow();
        }

        private void compareWrite(Write write, int row) {
            write.row = row;
            write.comparedAddress = row == KeyIndex.NOT_FOUND ? ABSENT : index.getAddress(row);
            write.difference = Difference.LINKS;
            if (write.image != null && write.comparedAddress != ABSENT) {
                KeyIndex.RowVersion stored = index.readVersion(row);
                write.createdHorizon = stored.createdHorizon();
                if (write.keptColumns != null) {
                    write.image = RowWriter.mergeRows(
                            reader.wrap(write.image), storedReader.wrap(stored.image()), write.keptColumns);
                }
                write.difference = compareImages(write.image, stored.image());
            }
        }

        private Difference compareImages(byte[] image, byte[] storedImage) {
            if (Arrays.equals(image, storedImage)) {
                return Difference.NONE;
            }
            reader.wrap(image);
            storedReader.wrap(storedImage);
            for (int column : linkedColumns) {
                if (!reader.hasEqualValue(storedReader, column)) {
                    return Difference.LINKS;
                }
            }
            return Difference.VALUES;
        }
    }
}
