package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.sqlitefile.wal.NativeFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The descriptor through which the write connection reads the database file. Linux keeps the read-ahead setting with it, and SQLite
 * does not expose it. So it is the one that appears while the connection opens. It affects only speed.
 */
public final class WriterDescriptor {
    private static final Logger LOG = LoggerFactory.getLogger(WriterDescriptor.class);

    private final Path file;
    private final Set<Integer> earlierDescriptors;
    private Set<Integer> descriptors = Set.of();

    /** Must precede the opening of the connection. */
    public WriterDescriptor(Path file) {
        this.file = file;
        earlierDescriptors = listDescriptors();
    }

    /** Must follow the opening. It finds none if SQLite has reused the descriptor of a closed connection. */
    public void findDescriptor() {
        descriptors = listDescriptors();
        descriptors.removeAll(earlierDescriptors);
    }

    private Set<Integer> listDescriptors() {
        Set<Integer> found = new HashSet<>();
        File[] links = DatabaseFiles.isPlatformSupported() ? new File("/proc/self/fd").listFiles() : null;
        for (File link : Objects.requireNonNullElse(links, new File[0])) {
            try {
                if (Files.readSymbolicLink(link.toPath()).equals(file)) {
                    found.add(Integer.parseInt(link.getName()));
                }
            } catch (IOException _) {
                // The descriptor was closed after the listing.
            }
        }
        return found;
    }

    /** The kernel takes a miss beside cached pages for a sequential read, and may then read megabytes for one page. */
    public void setReadAhead(DatabaseFiles files, boolean isEnabled) {
        try {
            for (int descriptor : descriptors) {
                files.getNativeDatabase()
                        .adviseDescriptor(descriptor, isEnabled ? NativeFile.Advice.NORMAL : NativeFile.Advice.RANDOM);
            }
        } catch (IOException | SQLException e) {
            LOG.debug("Cannot set the read-ahead of {}", file, e);
        }
    }
}
