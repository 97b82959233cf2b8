package dev.slicerelay.testkit;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The {@code bin/slicerelay} script of the build under test, and the JVM options to add to its own. */
public record Launcher(Path script, String javaOptions) implements CommandRunner {
    private static final String JAVA_OPTIONS_VARIABLE = "SLICERELAY_JAVA_OPTS";

    /** Creates a launcher with the JVM options of this process's environment. */
    public Launcher(Path script) {
        this(script, System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, ""));
    }
    /** Returns the launcher that the system property {@code slicerelay.launcher} names. */
    public static Launcher fromSystemProperty() {
        return new Launcher(Path.of(requireNonNull(
                System.getProperty("slicerelay.launcher"), "The system property slicerelay.launcher is not set")));
    }

    public Launcher withJavaOption(String option) {
        return new Launcher(script, javaOptions + " " + option);
    }

    @Override
    public CommandResult runCommand(List<String> arguments) {
        return CommandResult.run(buildCommand(arguments));
    }

    List<String> buildCommand(List<String> arguments) {
        return Stream.concat(
                        Stream.of(
                                "env",
                                JAVA_OPTIONS_VARIABLE + "=" + javaOptions,
                                script.toAbsolutePath().toString()),
                        arguments.stream())
                .toList();
    }
}
