package dev.slicerelay.office.apply.sqlite;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;

/**
 * The process's descriptors of files on which SQLite takes locks.
 *
 * <p>Closing any descriptor of a file releases all POSIX locks that the process has on it, including those of an embedding
 * application's connections. A descriptor therefore stays open until its file is deleted, and its users make only calls that
 * an interrupt cannot turn into a close.
 */
final class LockedDescriptors {
    private static final Map<FileIdentity, RandomAccessFile> OPEN_FILES = new HashMap<>();

    private LockedDescriptors() {}

    /** Returns a descriptor that the caller must not close. Every call for one file must pass the same {@code mode}. */
    static synchronized RandomAccessFile openFile(FileIdentity identity, String mode) throws IOException {
        RandomAccessFile file = OPEN_FILES.get(identity);
        if (file == null) {
            closeDeletedFiles();
            file = new RandomAccessFile(identity.path().toFile(), mode);
            OPEN_FILES.put(identity, file);
        }
        return file;
    }

    private static void closeDeletedFiles() throws IOException {
        Iterator<Map.Entry<FileIdentity, RandomAccessFile>> entries =
                OPEN_FILES.entrySet().iterator();
        while (entries.hasNext()) {
            Map.Entry<FileIdentity, RandomAccessFile> entry = entries.next();
            if (!entry.getKey().isUnchanged() && !isRenamed(entry.getKey())) {
                entry.getValue().close();
                entries.remove();
            }
        }
    }

    /** Returns whether an open file that has lost its path has another. Only Linux can tell. */
    private static boolean isRenamed(FileIdentity identity) {
        for (File link : Objects.requireNonNullElse(new File("/proc/self/fd").listFiles(), new File[0])) {
            try {
                Map<String, Object> attributes = Files.readAttributes(link.toPath(), "unix:fileKey,nlink");
                if (Objects.equals(attributes.get("fileKey"), identity.fileKey())) {
                    return !Objects.equals(attributes.get("nlink"), 0);
                }
            } catch (IOException _) {
                // The descriptor was closed after the listing.
            }
        }
        return false;
    }
}
