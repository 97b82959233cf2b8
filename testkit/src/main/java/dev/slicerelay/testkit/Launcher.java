package dev.slicerelay.testkit;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The {@code bin/slicerelay} script of the build under test. */
public record Launcher(Path script) implements CommandRunner {
    /** Returns the launcher that the system property {@code slicerelay.launcher} names. */
    public static Launcher fromSystemProperty() {
        return new Launcher(Path.of(requireNonNull(
                System.getProperty("slicerelay.launcher"), "The system property slicerelay.launcher is not set")));
    }

    @Override
    public CommandResult runCommand(List<String> arguments) {
        return CommandResult.run(buildCommand(arguments));
    }

    List<String> buildCommand(List<String> arguments) {
        return Stream.concat(Stream.of(script.toAbsolutePath().toString()), arguments.stream())
                .toList();
    }
}
