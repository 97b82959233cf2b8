package dev.slicerelay.office.apply.changelog;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.Operation;

/** The writes of one transaction to one table, in order, until they exceed a limit. Not thread-safe. */
final class TableChanges {
    /** The most entries that the log has for one table. */
    static final int MAX_ENTRY_COUNT = 50_000;

    private static final int MAX_KEY_BYTES = 4 << 20;

    private final Table table;
    private ByteWriter writes = new ByteWriter();
    private int writeCount;
    private boolean isWholeTable;

    TableChanges(Table table) {
        this.table = table;
    }

    Table getTable() {
        return table;
    }

    /** Returns whether the keys have been given up, so that any row may have changed. */
    boolean isWholeTable() {
        return isWholeTable;
    }

    void markWholeTable() {
        isWholeTable = true;
        writes = new ByteWriter();
    }

    void addKey(Operation operation, byte[] key) {
        if (++writeCount > MAX_ENTRY_COUNT || writes.size() + key.length > MAX_KEY_BYTES) {
            markWholeTable();
        } else if (!isWholeTable) {
            writes.writeByte(operation.ordinal());
            writes.writeBytes(key);
        }
    }

    /** Returns the action that forgets the later writes. */
    Runnable createSavepoint() {
        int size = writes.size();
        int count = writeCount;
        return () -> {
            if (!isWholeTable) {
                writes.truncateBytes(size);
                writeCount = count;
            }
        };
    }

    NetChanges reduceWrites() {
        return new NetChanges(writes.getArray(), isWholeTable ? 0 : writeCount);
    }
}
