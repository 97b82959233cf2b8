package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import java.io.IOException;
import java.sql.SQLException;
import java.util.BitSet;

/** A copy of some tables, and their later changes, staged outside the store. One thread at a time may use it. */
public interface TableLoad extends AutoCloseable {
    /** Returns the position of the copy, or that of the last {@link #readChanges}. */
    Position getPosition();

    /** Returns the tables that the copy and the staged changes bring to {@link #getPosition}. */
    BitSet getCurrentTables();

    /** Passes the next block of copied rows to {@link ChangeSink#loadPendingRows}. Returns its row count, or 0 at the end. */
    int emitBlock(ChangeSink sink);

    /** Stages the changes up to the later horizon {@code target}. A table that the journal does not explain stops being current. */
    void readChanges(Position target) throws SQLException, IOException;

    /** Passes on the staged changes of the current tables, and deletes the loaded rows of the others. */
    void emitChanges(RowSink sink);

    @Override
    void close();
}
