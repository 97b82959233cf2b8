package dev.slicerelay.office.apply.sqlite.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The file that a path named when a connection opened it. SQLite keeps writing to that file after its deletion. */
public record FileIdentity(Path path, @Nullable Object fileKey) {
    public static FileIdentity readIdentity(Path path) throws SQLException {
        try {
            return new FileIdentity(
                    path, Files.readAttributes(path, BasicFileAttributes.class).fileKey());
        } catch (NoSuchFileException e) {
            throw new SQLException(path + " was deleted while the office was running", e);
        } catch (IOException e) {
            throw new SQLException("cannot read the attributes of " + path + ": " + e, e);
        }
    }

    boolean isUnchanged() {
        try {
            return equals(readIdentity(path));
        } catch (SQLException _) {
            return false;
        }
    }

    public void requireUnchanged() throws SQLException {
        if (!equals(readIdentity(path))) {
            throw new SQLException(
                    path + " was replaced while the office was running; stop the office, delete the previous"
                            + " database's -wal and -shm files, and start the office again");
        }
    }
}
