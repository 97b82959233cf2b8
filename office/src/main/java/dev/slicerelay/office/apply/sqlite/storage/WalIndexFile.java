package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.sqlitefile.wal.WalIndexHeader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileLock;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The {@code -shm} file of a database, from {@link LockedDescriptors}. Only the writer's thread uses it. */
public record WalIndexFile(RandomAccessFile file) {
    private static final int CHECKPOINT_LOCK_OFFSET = 121;

    public WalIndexHeader readHeader() throws SQLException {
        try {
            return WalIndexHeader.readHeader(file);
        } catch (IOException e) {
            throw new SQLException("cannot read the wal-index: " + e, e);
        }
    }

    /** Returns whether every frame is checkpointed, so that the next one may overwrite the first. Needs the write lock. */
    boolean isRestartPossible() throws SQLException {
        WalIndexHeader header = readHeader();
        return header.getFrameCount() != 0 && header.getFrameCount() == header.getCheckpointedFrameCount();
    }

    /** Returns null if another process is checkpointing. An interrupt does not affect this call of the channel. */
    @Nullable
    FileLock tryLockCheckpoints() throws IOException {
        return file.getChannel().tryLock(CHECKPOINT_LOCK_OFFSET, 1, false);
    }
}
