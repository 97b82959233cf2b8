package dev.slicerelay.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A directory that is deleted with its contents on close. */
public record TemporaryDirectory(Path path) implements AutoCloseable {
    /** Creates a directory under {@code java.io.tmpdir}. */
    public static TemporaryDirectory create(String prefix) {
        return create(Path.of(System.getProperty("java.io.tmpdir")), prefix);
    }

    public static TemporaryDirectory create(Path parent, String prefix) {
        try {
            Files.createDirectories(parent);
            return new TemporaryDirectory(
                    Files.createTempDirectory(parent.toAbsolutePath(), "slicerelay-" + prefix + "-"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        FileTrees.deleteTree(path);
    }
}
