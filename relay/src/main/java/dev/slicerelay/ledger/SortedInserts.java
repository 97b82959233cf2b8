package dev.slicerelay.ledger;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.stream.IntStream;

/**
 * Inserts the rows of a table whose key starts with a text or binary column, in runs that are sorted by the key's first
 * eight bytes. The storage order of such keys is often random, which costs the office one index page read per row.
 */
final class SortedInserts {
    private static final int RUN_ROW_COUNT = 1 << 19;

    private final int table;
    private final DifferenceSink sink;
    private final LongArrayList prefixes = new LongArrayList();
    private final IntArrayList rows = new IntArrayList();
    private final LongArrayList addresses = new LongArrayList();

    private SortedInserts(int table, DifferenceSink sink) {
        this.table = table;
        this.sink = sink;
    }

    /** Passes every row that {@code view} has in {@code table} to {@code sink}. Numeric keys keep their storage order. */
    static void insertTable(SliceView view, int table, DifferenceSink sink) {
        Table definition = view.getSchema().getTable(table);
        int column = definition.keyColumns().getFirst();
        if (definition.columns().get(column).kind().isLong()) {
            view.scanRows(table, -1, (row, address) -> sink.insertRow(table, row, address));
            return;
        }
        SortedInserts inserts = new SortedInserts(table, sink);
        RowReader reader = new RowReader(definition.columns());
        view.scanRows(
                table,
                -1,
                (row, address) -> inserts.addRow(
                        readPrefix(reader.wrap(view.getImages().readImage(address)), column), row, address));
        inserts.flushRun();
    }

    /** Returns a number whose signed order is the unsigned order of the value's first bytes. */
    private static long readPrefix(Row row, int column) {
        long prefix = 0;
        for (int index = 0; index < Math.min(Long.BYTES, row.getLength(column)); index++) {
            prefix |= Byte.toUnsignedLong(row.getArray()[row.getOffset(column) + index])
                    << (Long.SIZE - Byte.SIZE * (index + 1));
        }
        return prefix ^ Long.MIN_VALUE;
    }

    private void addRow(long prefix, int row, long address) {
        prefixes.add(prefix);
        rows.add(row);
        addresses.add(address);
        if (rows.size() == RUN_ROW_COUNT) {
            flushRun();
        }
    }

    private void flushRun() {
        int[] order = IntStream.range(0, rows.size()).toArray();
        LongArrays.radixSortIndirect(order, prefixes.elements(), true);
        for (int index : order) {
            sink.insertRow(table, rows.getInt(index), addresses.getLong(index));
        }
        prefixes.clear();
        rows.clear();
        addresses.clear();
    }
}
