package dev.slicerelay.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** The exit status and output of a finished command. */
public record CommandResult(List<String> command, int exitStatus, String stdout, String stderr) {
    /** Runs {@code command} to completion. */
    public static CommandResult run(List<String> command) {
        try (TemporaryDirectory directory = TemporaryDirectory.create("command")) {
            Path stdout = directory.path().resolve("stdout");
            Path stderr = directory.path().resolve("stderr");
            Process process = new ProcessBuilder(command)
                    .redirectOutput(stdout.toFile())
                    .redirectError(stderr.toFile())
                    .start();
            try {
                process.getOutputStream().close();
                return new CommandResult(
                        command, process.waitFor(), FileTrees.readText(stdout), FileTrees.readText(stderr));
            } finally {
                process.destroyForcibly();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while running " + command, e);
        }
    }

    /** Returns the standard output, or throws with both outputs if the exit status is not 0. */
    public String requireSuccess() {
        if (exitStatus != 0) {
            throw new IllegalStateException(
                    String.join(" ", command) + " exited with status " + exitStatus + ":\n" + stdout + stderr);
        }
        return stdout;
    }
}
