package dev.slicerelay.simulation;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A relay's data directory, and the faults of its disk. */
final class RelayDisk {
    private final Environment environment;
    private final Path directory;
    private final Map<Path, byte[]> backup = new TreeMap<>();
    private boolean mayBeDamaged;

    RelayDisk(Environment environment, Path directory) throws IOException {
        this.environment = environment;
        this.directory = Files.createDirectories(directory);
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns whether a file was damaged since the store was last rebuilt. */
    boolean mayBeDamaged() {
        return mayBeDamaged;
    }

    void markRebuilt() {
        mayBeDamaged = false;
    }

    void takeBackup() throws IOException {
        backup.clear();
        for (Path file : listFiles()) {
            backup.put(file, Files.readAllBytes(file));
        }
    }

    /** Inverts a few bytes of one file. The relay may be running. */
    void corruptFile() throws IOException {
        List<Path> files = listFiles();
        if (files.isEmpty()) {
            return;
        }
        mayBeDamaged = true;
        try (RandomAccessFile file =
                new RandomAccessFile(environment.chooseElement(files).toFile(), "rw")) {
            // A file's length varies with the store's random id, so the random numbers must not depend on it.
            long start = Math.max(0, Math.min(environment.random.nextInt(4096), file.length() - 1));
            long end = Math.min(start + environment.chooseInt(1, 512), file.length());
            byte[] bytes = new byte[(int) (end - start)];
            file.seek(start);
            file.readFully(bytes);
            for (int index = 0; index < bytes.length; index++) {
                bytes[index] = (byte) ~bytes[index];
            }
            file.seek(start);
            file.write(bytes);
        }
    }

    /** Leaves the directory of a stopped relay intact, empty, old, or with a mixture of old, new and torn files. */
    void applyCrashFault() throws IOException {
        switch (environment.random.nextInt(6)) {
            case 0 -> deleteFiles();
            case 1 -> {
                deleteFiles();
                restoreFiles(100);
            }
            case 2 -> {
                mayBeDamaged = true;
                restoreFiles(30);
                for (Path file : listFiles()) {
                    if (environment.shouldInjectFault(15)) {
                        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), environment.random.nextInt(40)));
                    }
                }
            }
            default -> {}
        }
    }

    private void restoreFiles(int percent) throws IOException {
        for (Map.Entry<Path, byte[]> file : backup.entrySet()) {
            // The backup may be of a damaged directory.
            mayBeDamaged = true;
            if (environment.shouldInjectFault(percent)) {
                Files.write(file.getKey(), file.getValue());
            }
        }
    }

    void deleteFiles() throws IOException {
        for (Path file : listFiles()) {
            Files.delete(file);
        }
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
