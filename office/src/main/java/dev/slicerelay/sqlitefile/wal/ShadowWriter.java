package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.sqlitefile.ShadowEditor;
import dev.slicerelay.sqlitefile.ShadowFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.BitSet;

/** A {@link ShadowFile} in the files of a database in WAL mode, under a {@link CheckpointExclusion}. Not thread-safe. */
public sealed interface ShadowWriter extends ShadowFile, Closeable permits DirectPageWriter, StagedPageWriter {
    /** Returns what keeps the pages that are unused in {@code base} from being written. Must precede all writes. */
    ShadowEditor.Usage readUsage(CommittedVersion base) throws IOException;

    /** Returns the numbers of the frames that this writer has committed so far. They change no version's content. */
    BitSet getOwnFrames();

    /** Makes all pages durable. */
    void syncPages() throws IOException;

    /** Lets {@code transaction} commit the synced pages without writing them. */
    void includePages(WalTransaction transaction) throws IOException;

    /** Gives up the disk space of the pages, before {@link #includePages}. The caller must not hold the write lock. */
    void discardPages() throws IOException;
}
