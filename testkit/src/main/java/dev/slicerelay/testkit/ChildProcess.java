package dev.slicerelay.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A long-running process that cannot outlive this JVM.
 *
 * <p>A detached shell holds the read end of the process's standard input and signals the process at end of file. The
 * kernel closes the pipe however this JVM ends, SIGKILL included.
 */
public final class ChildProcess {
    private static final String WATCHDOG_SCRIPT =
            "exec 3<&0; ( (read _ <&3; kill -s $0 $$) >/dev/null 2>&1 & ); exec \"$@\" </dev/null 3<&-";

    private final Process process;

    private ChildProcess(Process process) {
        this.process = process;
    }

    /** Starts {@code command}, which appends to {@code logFile} and gets {@code orphanSignal} when this JVM ends. */
    public static ChildProcess start(List<String> command, Path logFile, String orphanSignal) {
        List<String> wrapped = new ArrayList<>(List.of("sh", "-c", WATCHDOG_SCRIPT, orphanSignal));
        wrapped.addAll(command);
        ProcessBuilder builder = new ProcessBuilder(wrapped)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        try {
            return new ChildProcess(builder.start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long getPid() {
        return process.pid();
    }

    public boolean isAlive() {
        return process.isAlive();
    }

    /** Sends {@code signal}, a name such as {@code STOP}, unless the process has exited. */
    void sendSignal(String signal) {
        if (process.isAlive()) {
            CommandResult.run(List.of("sh", "-c", "kill -s $0 $1", signal, Long.toString(process.pid())));
        }
    }

    /** Returns the exit status. Kills the process if it is still running after {@code timeout}. */
    public int awaitExit(Duration timeout) {
        waitForExit(timeout);
        kill();
        return process.exitValue();
    }

    /** Returns whether the process has exited within {@code timeout}. */
    boolean waitForExit(Duration timeout) {
        process.onExit()
                .completeOnTimeout(process, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return !process.isAlive();
    }

    /** Sends SIGKILL and waits for the exit. */
    public void kill() {
        process.destroyForcibly().onExit().join();
    }
}
