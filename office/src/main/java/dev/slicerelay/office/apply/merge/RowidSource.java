package dev.slicerelay.office.apply.merge;

import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.RowBlock;
import org.jspecify.annotations.Nullable;

/** The rowids of the rows of a chunk. */
sealed interface RowidSource {

    /** Returns an array, valid until the next call, with the rowids of {@code rowCount} rows from index {@code firstRow} on. */
    long[] readRowids(RowBlock rows, int firstRow, int rowCount);

    /** The values of the key column. */
    record KeyColumn(int column) implements RowidSource {
        @Override
        public long[] readRowids(RowBlock rows, int firstRow, int rowCount) {
            return rows.getValues(column);
        }
    }

    /** Consecutive numbers. */
    final class Sequence implements RowidSource {
        private final long firstRowid;
        private final Buffer buffer;

        Sequence(long firstRowid, Buffer buffer) {
            this.firstRowid = firstRowid;
            this.buffer = buffer;
        }

        @Override
        public long[] readRowids(RowBlock rows, int firstRow, int rowCount) {
            buffer.owner = this;
            long[] rowids = buffer.rowids;
            long base = firstRowid;
            for (int row = firstRow, endRow = firstRow + rowCount; row < endRow; row++) {
                rowids[row] = base + row;
            }
            return rowids;
        }
    }

    /** The numbers of a {@link Sequence}, in the order of the rows' {@link RowClustering groups}. */
    final class Permutation implements RowidSource {
        private final long firstRowid;
        private final byte[] groups;
        private final Buffer buffer;

        Permutation(long firstRowid, byte[] groups, Buffer buffer) {
            this.firstRowid = firstRowid;
            this.groups = groups;
            this.buffer = buffer;
        }

        @Override
        public long[] readRowids(RowBlock rows, int firstRow, int rowCount) {
            long[] rowids = buffer.rowids;
            if (buffer.owner != this) {
                buffer.owner = this;
                int[] counts = new int[256];
                for (int row = 0; row < groups.length; row++) {
                    int group = Byte.toUnsignedInt(groups[row]);
                    rowids[row] = firstRowid + (long) group * RowClustering.GROUP_ROW_COUNT + counts[group]++;
                }
            }
            return rowids;
        }
    }

    /** The array that the sources of one table share. */
    final class Buffer {
        private final long[] rowids = new long[ChunkCodec.MAX_ROW_COUNT];
        private @Nullable RowidSource owner;
    }
}
