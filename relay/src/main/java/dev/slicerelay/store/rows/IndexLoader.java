package dev.slicerelay.store.rows;

import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.ParallelTasks;
import java.util.List;

/** Fills an empty {@link KeyIndex} with the rows of a table. The keys wait in temporary memory until their range is known. */
final class IndexLoader implements AutoCloseable {
    private static final int ROWS_PER_TASK = 8192;

    private final Table table;
    private final BlockLoader blocks;
    private final boolean hasIntegerKey;
    private final PagedMemory temporary = new PagedMemory();

    /** By id, the integer or the hash of its key. */
    private final PagedArray keyCodes = temporary.createArray();

    private int idCount;

    IndexLoader(Table table, BlockLoader blocks) {
        this.table = table;
        this.blocks = blocks;
        hasIntegerKey = table.keyColumns().size() == 1
                && table.getColumns(table.keyColumns()).getFirst().kind().isLong();
    }

    /** Adds rows with distinct keys, and returns the first of their consecutive ids. Thread-safe. */
    int addRows(List<byte[]> images) {
        long[] codes = new long[images.size()];
        int taskCount = Math.ceilDiv(codes.length, ROWS_PER_TASK);
        ParallelTasks.runTasks(taskCount, task -> computeCodes(images, task * ROWS_PER_TASK, codes));
        int firstId = addCodes(codes);
        ParallelTasks.runTasks(taskCount, task -> {
            int start = task * ROWS_PER_TASK;
            blocks.addRows(firstId + start, images.subList(start, Math.min(codes.length, start + ROWS_PER_TASK)));
        });
        return firstId;
    }

    private void computeCodes(List<byte[]> images, int start, long[] codes) {
        RowReader reader = new RowReader(table.columns());
        int keyColumn = table.keyColumns().getFirst();
        for (int index = start; index < Math.min(codes.length, start + ROWS_PER_TASK); index++) {
            reader.wrap(images.get(index));
            codes[index] = !hasIntegerKey
                    ? KeyMap.computeLoadedHash(RowWriter.encodeKey(table, reader))
                    : reader.isNull(keyColumn) ? KeyMap.NOT_INTEGER : KeyMap.toInteger(reader.getLong(keyColumn));
        }
    }

    private synchronized int addCodes(long[] codes) {
        HashChains.requireIdLimit((long) idCount + codes.length);
        for (long code : codes) {
            keyCodes.setLong(idCount++, code);
        }
        return idCount - codes.length;
    }

    /** No other call may be running. */
    void finishLoad(KeyMap keys) {
        blocks.finishLoad();
        if (idCount > 0 && hasIntegerKey) {
            keys.loadIntegers(keyCodes, idCount);
        } else if (idCount > 0) {
            keys.loadHashes(keyCodes::getLong, idCount);
        }
    }

    @Override
    public void close() {
        temporary.close();
    }
}
