package dev.slicerelay.benchmark.deploy;

import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Launcher;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The command line options that name the program to measure and the directories of a run. */
public final class RunLocations {
    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            defaultValue = "${sys:slicerelay.launcher}",
            description = "The bin/slicerelay of the checkout to measure. Default: this checkout's.")
    private Path launcher;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Where the databases are created. Default: ${DEFAULT-VALUE}.")
    private Path dataDirectory;

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            defaultValue = "target/benchmark",
            description = "Receives result.json, plots and logs. Default: ${DEFAULT-VALUE}.")
    private Path outputDirectory;

    public Launcher getLauncher() {
        return new Launcher(launcher);
    }

    public Path getDataDirectory() {
        return dataDirectory.toAbsolutePath();
    }

    public Path getOutputDirectory() {
        return outputDirectory.toAbsolutePath();
    }

    /** Writes {@code result} to result.json in the output directory, and returns the JSON. */
    public String writeResult(Object result) throws IOException {
        String json = Figures.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(result);
        FileTrees.writeText(getOutputDirectory().resolve("result.json"), json + "\n");
        return json;
    }
}
