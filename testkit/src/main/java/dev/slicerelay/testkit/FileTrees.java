package dev.slicerelay.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** File operations that throw unchecked exceptions. */
public final class FileTrees {
    private FileTrees() {}

    /** Returns {@code root} and everything under it, parents first; nothing if {@code root} does not exist. */
    private static List<Path> listTree(Path root) {
        List<Path> paths = new ArrayList<>();
        try {
            Files.walkFileTree(root, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                    return visitFile(directory, attributes);
                }

                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    paths.add(file);
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                    // A running node deletes files concurrently.
                    if (failure instanceof NoSuchFileException) {
                        return FileVisitResult.CONTINUE;
                    }
                    throw failure;
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return paths.stream().sorted().toList();
    }

    public static void deleteTree(Path root) {
        // A test server has 100,000 files.
        listTree(root).parallelStream().filter(Files::isRegularFile).forEach(FileTrees::deletePath);
        listTree(root).reversed().forEach(FileTrees::deletePath);
    }

    private static void deletePath(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Replaces {@code target} with a copy of {@code source}, without the files that are deleted meanwhile. */
    public static void copyTree(Path source, Path target) {
        deleteTree(target);
        try {
            for (Path path : listTree(source)) {
                copyIfExists(path, target.resolve(source.relativize(path)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void copyIfExists(Path source, Path target) throws IOException {
        try {
            Files.copy(source, target, StandardCopyOption.COPY_ATTRIBUTES);
        } catch (NoSuchFileException e) {
            if (Files.exists(source)) {
                throw e;
            }
        }
    }

    /** Returns the total length of the regular files under {@code root}. */
    public static long countBytes(Path root) {
        return listNonEmptyFiles(root).stream()
                .mapToLong(path -> path.toFile().length())
                .sum();
    }

    /** Reads UTF-8 text, replacing malformed sequences: a killed process may leave a partial character. */
    public static String readText(Path file) {
        try {
            return new String(Files.readAllBytes(file), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes {@code text} durably to {@code file}, creating parent directories, and returns {@code file}. */
    public static Path writeText(Path file, String text) {
        try {
            createDirectory(requireNonNull(file.toAbsolutePath().getParent()));
            return Files.writeString(
                    file,
                    text,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes the dirty pages of every file system to disk. */
    public static void syncFileSystems() {
        CommandResult.run(List.of("sync")).requireSuccess();
    }

    public static void appendLine(Path file, String line) {
        try {
            Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static List<Path> listNonEmptyFiles(Path root) {
        return listTree(root).stream()
                .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                .toList();
    }

    public static void flipRandomBit(Path file, RandomGenerator random) {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            long offset = random.nextLong(content.length());
            content.seek(offset);
            int flipped = content.read() ^ (1 << random.nextInt(Byte.SIZE));
            content.seek(offset);
            content.write(flipped);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Path createDirectory(Path directory) {
        try {
            return Files.createDirectories(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
