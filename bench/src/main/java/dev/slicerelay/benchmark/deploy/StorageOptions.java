package dev.slicerelay.benchmark.deploy;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command line options that spread a run's data over several file systems, and keep its source for later runs. */
public final class StorageOptions {
    @Option(
            names = "--source-dir",
            paramLabel = "DIR",
            description = "Keeps the generated source in DIR, and reuses it in later runs of the same sizes and seed.")
    private @Nullable Path sourceDirectory;

    @Option(
            names = "--table-dir",
            paramLabel = "DIR",
            description = "An empty directory for a tablespace with the source's tables. Requires --source-dir.")
    private @Nullable Path tableDirectory;

    @Option(names = "--index-dir", paramLabel = "DIR", description = "The same for the source's indexes.")
    private @Nullable Path indexDirectory;

    @Option(
            names = "--office-dir",
            paramLabel = "DIR",
            description = "Where the offices of a run on one machine are created. Default: --data-dir.")
    private @Nullable Path officeDirectory;

    /** Throws {@link IllegalArgumentException} if the options contradict each other. */
    public void validateOptions() {
        if (sourceDirectory == null && (tableDirectory != null || indexDirectory != null)) {
            throw new IllegalArgumentException("--table-dir and --index-dir require --source-dir");
        }
    }

    public Optional<Path> getSourceDirectory() {
        return Optional.ofNullable(sourceDirectory);
    }

    Optional<Path> getTableDirectory() {
        return Optional.ofNullable(tableDirectory);
    }

    Optional<Path> getIndexDirectory() {
        return Optional.ofNullable(indexDirectory);
    }

    public Optional<Path> getOfficeDirectory() {
        return Optional.ofNullable(officeDirectory);
    }
}
