package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.sqlitefile.wal.NativeFile;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;

/**
 * The process's descriptors of files on which SQLite takes locks.
 *
 * <p>Closing any descriptor of a file releases all POSIX locks that the process has on it, including those of an embedding
 * application's connections. A descriptor therefore stays open until its file is deleted, and its users make only calls that
 * an interrupt cannot turn into a close.
 */
final class LockedDescriptors {
    private static final Map<FileIdentity, RandomAccessFile> OPEN_FILES = new HashMap<>();

    /** The garbage collector never closes these. */
    private static final Map<FileIdentity, NativeFile> NATIVE_FILES = new HashMap<>();

    /** The values of {@link #OPEN_FILES}, whose keys reference the class loader. */
    private static final Set<Closeable> REACHABLE_FILES = createPermanentSet();

    private LockedDescriptors() {}

    /**
     * Returns a set that stays reachable after this class is unloaded, because the garbage collector closes unreachable files. A
     * shutdown hook that does nothing references it, and consists of JDK classes so that it does not prevent the unloading.
     */
    private static Set<Closeable> createPermanentSet() {
        Set<Closeable> files = new HashSet<>();
        Runnable noAction = new Thread(null, null, "unstarted", 0, false);
        try {
            Runtime.getRuntime()
                    .addShutdownHook(
                            new Thread(null, new FutureTask<>(noAction, files), "slicerelay-descriptors", 0, false));
        } catch (IllegalStateException _) {
            // The JVM is shutting down.
        }
        return files;
    }

    /** Returns a descriptor that the caller must not close. Every call for one file must pass the same {@code mode}. */
    static synchronized RandomAccessFile openFile(FileIdentity identity, String mode) throws IOException {
        RandomAccessFile file = OPEN_FILES.get(identity);
        if (file == null) {
            closeDeletedFiles(OPEN_FILES);
            closeDeletedFiles(NATIVE_FILES);
            file = new RandomAccessFile(identity.path().toFile(), mode);
            OPEN_FILES.put(identity, file);
            REACHABLE_FILES.add(file);
        }
        return file;
    }

    /** Returns a descriptor for reading and writing that the caller must not close. */
    static synchronized NativeFile openNativeFile(FileIdentity identity) throws IOException {
        NativeFile file = NATIVE_FILES.get(identity);
        if (file == null) {
            file = new NativeFile(identity.path());
            NATIVE_FILES.put(identity, file);
        }
        return file;
    }

    private static <T extends Closeable> void closeDeletedFiles(Map<FileIdentity, T> files) throws IOException {
        Iterator<Map.Entry<FileIdentity, T>> entries = files.entrySet().iterator();
        while (entries.hasNext()) {
            Map.Entry<FileIdentity, T> entry = entries.next();
            if (!entry.getKey().isUnchanged() && !isRenamed(entry.getKey())) {
                entry.getValue().close();
                REACHABLE_FILES.remove(entry.getValue());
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
