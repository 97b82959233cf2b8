package dev.slicerelay.testkit;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A {@code slicerelay office} process. */
public final class OfficeProcess extends NodeProcess {
    private final String officeId;
    private final Database database;
    private final Path tokenFile;

    /** Creates an office that is not running yet, named after the directory of {@code tokenFile}. */
    public OfficeProcess(
            Launcher launcher,
            String officeId,
            Database database,
            Path tokenFile,
            List<String> relayAddresses,
            Path logDirectory,
            List<String> options) {
        List<String> arguments = new ArrayList<>(List.of("office", "--relays", String.join(",", relayAddresses)));
        arguments.addAll(List.of("--token-file", tokenFile.toString(), "--database", database.getTarget()));
        arguments.addAll(options);
        super(String.valueOf(requireNonNull(tokenFile.getParent()).getFileName()), launcher, arguments, logDirectory);
        this.officeId = officeId;
        this.database = database;
        this.tokenFile = tokenFile;
    }

    public String getOfficeId() {
        return officeId;
    }

    public Database getDatabase() {
        return database;
    }

    public Path getTokenFile() {
        return tokenFile;
    }

    /** Returns the directory of the token file, where a {@link LocalCluster} also puts the SQLite files. */
    public Path getDirectory() {
        return requireNonNull(tokenFile.getParent());
    }
}
