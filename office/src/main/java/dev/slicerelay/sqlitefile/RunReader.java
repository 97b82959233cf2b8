package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** Reads a run, which is a strictly ascending sequence of changes, one block at a time. This class reads a run of one block. */
class RunReader {
    ChangeBlock block;
    /** The index in {@link #block} of the next change. */
    int index;
    /** Among equal keys, the change of the run with the highest sequence number wins. */
    int sequenceNumber;
    /** The high key of the next change, while the run waits in a {@link ChangeCursor}. */
    long highKey;

    /** Opens the readers of one run. */
    interface Factory {
        /** If {@code readsRecords} is false, the caller uses only keys and delete flags. */
        RunReader openReader(boolean readsRecords);

        /** Returns a reader that may free the storage of the changes that it has read. */
        default RunReader openLastReader() {
            return openReader(true);
        }
    }

    RunReader(ChangeBlock block) {
        this.block = block;
    }

    /** Loads the next block if {@link #index} is at the end of this one. Returns false at the end of the run. */
    final boolean loadChange() throws IOException {
        return index < block.count || loadBlock();
    }

    /** Sets {@link #block} and {@link #index} to the next change, or returns false. */
    boolean loadBlock() throws IOException {
        return false;
    }
}
