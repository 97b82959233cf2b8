package dev.slicerelay.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Models what a power loss leaves of one directory: each file's content at its last sync, any subset of the sectors written
 * since, and either the names of the directory's last sync or the current ones. The caller reports every sync. Reading the files
 * releases this process's POSIX locks on them. Thread-safe.
 */
public final class PowerLossDisk {
    private static final int SECTOR_BYTES = 512;

    private final Path directory;
    private final Path links;
    /** By inode, so that content follows a rename. */
    private final Map<Object, byte[]> syncedContents = new HashMap<>();

    private Map<String, Object> syncedNames = Map.of();

    /** {@code links} is a new directory on the same file system. A hard link there keeps each inode from being reused. */
    public PowerLossDisk(Path directory, Path links) {
        this.directory = directory;
        this.links = FileTrees.createDirectory(links);
    }

    /** Records that {@code path} is durable. Ignores any path but the directory and its files. */
    public synchronized void recordSync(Path path) {
        try {
            if (path.equals(directory)) {
                syncedNames = listInodes();
            } else if (directory.equals(path.getParent())) {
                syncedContents.put(retainInode(path), Files.readAllBytes(path));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes one possible result of a power loss at this moment to the new directory {@code target}. */
    public synchronized Path writeImage(Path target, Random random) {
        FileTrees.createDirectory(target);
        try {
            for (Map.Entry<String, Object> entry : (random.nextBoolean() ? syncedNames : listInodes()).entrySet()) {
                byte[] synced = syncedContents.getOrDefault(entry.getValue(), new byte[0]);
                byte[] current =
                        Files.readAllBytes(links.resolve(entry.getValue().toString()));
                Files.write(target.resolve(entry.getKey()), mixSectors(synced, current, random));
            }
            return target;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] mixSectors(byte[] synced, byte[] current, Random random) {
        int writtenPercent = new int[] {0, 50, 99, 100}[random.nextInt(4)];
        byte[] result = Arrays.copyOf(synced, writtenPercent == 0 ? synced.length : current.length);
        int length = Math.min(result.length, current.length);
        for (int offset = 0; offset < length; offset += SECTOR_BYTES) {
            if (random.nextInt(100) < writtenPercent) {
                System.arraycopy(current, offset, result, offset, Math.min(SECTOR_BYTES, length - offset));
            }
        }
        return result;
    }

    private Map<String, Object> listInodes() throws IOException {
        Map<String, Object> inodes = new TreeMap<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                try {
                    inodes.put(String.valueOf(file.getFileName()), retainInode(file));
                } catch (NoSuchFileException _) {
                    // Another thread has deleted it.
                }
            }
        }
        return inodes;
    }

    private Object retainInode(Path file) throws IOException {
        Object inode = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        Path link = links.resolve(inode.toString());
        if (Files.notExists(link)) {
            Files.createLink(link, file);
        }
        return inode;
    }
}
