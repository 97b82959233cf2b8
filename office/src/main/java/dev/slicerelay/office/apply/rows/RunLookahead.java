package dev.slicerelay.office.apply.rows;

import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Finds out how long a run of chunks will be, on a second pass over a delivery that reads each chunk at most once. */
final class RunLookahead {
    private final Iterable<Message.Chunk> chunks;
    private @Nullable Iterator<Message.Chunk> iterator;
    private long readRowCount;

    /** The number of the delivery's rows before the run of the last chunk read. */
    private long runStart;

    private int table = -1;
    private Operation operation = Operation.INSERT;

    RunLookahead(Iterable<Message.Chunk> chunks) {
        this.chunks = chunks;
    }

    /**
     * Returns whether the {@code rowCount} rows from the delivery's row {@code firstRow} on have one table and operation. Once
     * a call has passed the end of their run, it returns false. Waits for rows that have not arrived.
     */
    boolean isOneRun(long firstRow, long rowCount) {
        if (iterator == null) {
            iterator = chunks.iterator();
        }
        while (readRowCount < firstRow + rowCount && runStart <= firstRow && iterator.hasNext()) {
            Message.Chunk chunk = iterator.next();
            if (chunk.table() != table || chunk.operation() != operation) {
                table = chunk.table();
                operation = chunk.operation();
                runStart = readRowCount;
            }
            readRowCount += chunk.rowCount();
        }
        return runStart <= firstRow && readRowCount >= firstRow + rowCount;
    }
}
