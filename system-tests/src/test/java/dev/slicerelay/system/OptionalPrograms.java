package dev.slicerelay.system;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** Locates the programs that some tests need and the build does not supply. */
final class OptionalPrograms {
    private OptionalPrograms() {}

    /** Returns the path of the program {@code name}, or skips the test. */
    static String findProgram(String name) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .map(Path::toString)
                .findFirst()
                .orElseGet(() -> Assumptions.abort(name + " is not installed"));
    }
}
