package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.LocalCluster;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a role keeps its files, and how it starts its nodes. */
final class DirectoryOptions {
    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIR",
            description = "Receives logs, observations and the result.")
    Path outputDirectory;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Holds databases and relay disks (default: OUTPUT/data).")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--java-options",
            paramLabel = "OPTIONS",
            description = "JVM options of the nodes (default: SLICERELAY_JAVA_OPTS).")
    private @Nullable String javaOptions;

    Path getDataDirectory() {
        return dataDirectory == null ? outputDirectory.resolve("data") : dataDirectory;
    }

    LocalCluster createCluster(Database source) {
        Launcher base = Launcher.fromSystemProperty();
        // The deliveries of a scenario are far smaller than the default size of a page merge.
        Launcher launcher = (javaOptions == null ? base : new Launcher(base.script(), javaOptions))
                .withJavaOption("-Dslicerelay.minMergedRows=1");
        return LocalCluster.create(launcher, source, getDataDirectory(), outputDirectory);
    }
}
