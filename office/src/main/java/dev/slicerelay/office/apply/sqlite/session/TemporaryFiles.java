package dev.slicerelay.office.apply.sqlite.session;

import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps temporary files possible where the root file system is read-only. SQLite has one such setting for the whole process. */
public final class TemporaryFiles {
    private static final Logger LOG = LoggerFactory.getLogger(TemporaryFiles.class);

    private static volatile @Nullable Path fallback;

    private TemporaryFiles() {}

    /** Makes {@code directory} the temporary directory of SQLite and of {@link #getDirectory}, for each that has no writable one. */
    public static void registerFallback(Path directory) {
        // The directories that SQLite tries on Unix. Windows always has one.
        registerFallback(
                directory,
                System.getProperty("os.name").startsWith("Windows")
                        || Stream.of(
                                        System.getenv("SQLITE_TMPDIR"),
                                        System.getenv("TMPDIR"),
                                        "/var/tmp",
                                        "/usr/tmp",
                                        "/tmp",
                                        ".")
                                .filter(Objects::nonNull)
                                .filter(name -> !name.isEmpty())
                                .anyMatch(name -> isWritable(Path.of(name))));
    }

    static synchronized void registerFallback(Path directory, boolean sqliteHasDirectory) {
        if (fallback != null || (sqliteHasDirectory && isWritable(getDirectory()))) {
            return;
        }
        try {
            Files.createDirectories(directory);
            if (!sqliteHasDirectory) {
                SqliteSessions.openSession(
                                ":memory:",
                                "PRAGMA temp_store_directory = "
                                        + SqliteSyntax.quoteLiteral(
                                                directory.toAbsolutePath().toString()))
                        .close();
            }
            fallback = directory;
        } catch (IOException | SQLException e) {
            LOG.warn(
                    "No temporary directory is writable, nor is {}, so large deliveries will fail; set --spool-dir or SQLITE_TMPDIR: {}",
                    directory,
                    e.toString());
        }
    }

    /** Returns the directory for the office's own temporary files. */
    public static Path getDirectory() {
        Path directory = Path.of(System.getProperty("java.io.tmpdir"));
        Path alternative = fallback;
        return alternative == null || isWritable(directory) ? directory : alternative;
    }

    private static boolean isWritable(Path directory) {
        return Files.isDirectory(directory) && Files.isWritable(directory);
    }
}
