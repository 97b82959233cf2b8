package dev.slicerelay.office.apply.sqlite;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileLock;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@code -shm} file of a database, whose layout https://sqlite.org/walformat.html defines.
 *
 * <p>Closing any descriptor of a file releases all POSIX locks that the process has on it, including those of an embedding
 * application's connections. A descriptor therefore stays open until its file is deleted, and only calls that an interrupt
 * cannot turn into a close are made on it.
 */
final class WalIndexFile {
    private static final int FRAME_COUNT_OFFSET = 16;
    private static final int CHECKPOINTED_FRAME_COUNT_OFFSET = 96;
    private static final int CHECKPOINT_LOCK_OFFSET = 121;
    private static final Map<FileIdentity, WalIndexFile> OPEN_FILES = new HashMap<>();

    private final RandomAccessFile file;

    private WalIndexFile(RandomAccessFile file) {
        this.file = file;
    }

    static synchronized WalIndexFile openFile(FileIdentity identity) throws IOException {
        Iterator<Map.Entry<FileIdentity, WalIndexFile>> entries =
                OPEN_FILES.entrySet().iterator();
        while (entries.hasNext()) {
            Map.Entry<FileIdentity, WalIndexFile> entry = entries.next();
            if (!entry.getKey().isUnchanged()) {
                entry.getValue().file.close();
                entries.remove();
            }
        }
        WalIndexFile index = OPEN_FILES.get(identity);
        if (index == null) {
            index = new WalIndexFile(new RandomAccessFile(identity.path().toFile(), "rw"));
            OPEN_FILES.put(identity, index);
        }
        return index;
    }

    /** Returns whether every frame is checkpointed, so that the next one may overwrite the first. Needs the write lock. */
    boolean isRestartPossible() throws IOException {
        ByteBuffer header = ByteBuffer.allocate(CHECKPOINTED_FRAME_COUNT_OFFSET + Integer.BYTES)
                .order(ByteOrder.nativeOrder());
        file.seek(0);
        file.readFully(header.array());
        int frameCount = header.getInt(FRAME_COUNT_OFFSET);
        return frameCount != 0 && frameCount == header.getInt(CHECKPOINTED_FRAME_COUNT_OFFSET);
    }

    /** Returns null if another process is checkpointing. */
    @Nullable
    FileLock tryLockCheckpoints() throws IOException {
        return file.getChannel().tryLock(CHECKPOINT_LOCK_OFFSET, 1, false);
    }
}
