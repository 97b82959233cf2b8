package dev.slicerelay.system;

import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;

/** Locates the programs that some tests need and the build does not supply. */
public final class OptionalPrograms {
    private static final String SKIP_SUFFIX = " is not installed";

    private OptionalPrograms() {}

    static boolean isSkippedWithoutTag(ExtensionContext context) {
        return !context.getTags().contains("optional")
                && context.getExecutionException()
                        .filter(failure -> failure instanceof TestAbortedException
                                && String.valueOf(failure.getMessage()).endsWith(SKIP_SUFFIX))
                        .isPresent();
    }

    /** Returns the path of the program {@code name}, or skips the test. */
    public static String findProgram(String name) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .map(Path::toString)
                .findFirst()
                .orElseGet(() -> Assumptions.abort(name + SKIP_SUFFIX));
    }

    /** Runs the PostgreSQL client program {@code name} against {@code database}. */
    public static CommandResult runClientProgram(Database database, String name, String... arguments) {
        Stream<String> command =
                Stream.of(findProgram(name), "--dbname=" + database.jdbcUrl().substring("jdbc:".length()));
        return CommandResult.run(Stream.concat(command, Stream.of(arguments)).toList());
    }
}
