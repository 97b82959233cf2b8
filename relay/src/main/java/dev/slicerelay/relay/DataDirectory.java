package dev.slicerelay.relay;

import dev.slicerelay.model.ConfigurationException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;

/** A relay's directory, locked against a second relay. */
final class DataDirectory implements AutoCloseable {
    private final FileChannel lockFile;

    private DataDirectory(FileChannel lockFile) {
        this.lockFile = lockFile;
    }

    /** Creates {@code directory} if it is missing, and its subdirectories for the owner only, since they hold every row. */
    static DataDirectory lock(Path directory, String... subdirectories) {
        try {
            Files.createDirectories(directory);
            for (String name : subdirectories) {
                Path subdirectory = Files.createDirectories(directory.resolve(name));
                PosixFileAttributeView view = Files.getFileAttributeView(subdirectory, PosixFileAttributeView.class);
                if (view != null) {
                    view.setPermissions(PosixFilePermissions.fromString("rwx------"));
                }
            }
            FileChannel lockFile =
                    FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (lockFile.tryLock() == null) {
                lockFile.close();
                throw new ConfigurationException(
                        "another relay is using --data-dir " + directory + "; give each relay its own");
            }
            return new DataDirectory(lockFile);
        } catch (IOException e) {
            throw new ConfigurationException("cannot use --data-dir " + directory + ": " + e, e);
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
