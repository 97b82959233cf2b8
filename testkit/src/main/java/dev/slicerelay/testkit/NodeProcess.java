package dev.slicerelay.testkit;

import static java.util.Objects.requireNonNull;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A restartable {@code slicerelay} process. Every run appends to one log file. Thread-safe. */
public class NodeProcess implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(2);
    private static final Pattern WARNING = Pattern.compile("\\b(WARN|WARNING|ERROR)\\b|^Exception in thread");

    private final String name;
    private final List<String> command;
    private final Path logFile;
    private volatile @Nullable ChildProcess process;
    private boolean exitedUnexpectedly;

    /** Creates a node that is not running yet. */
    public NodeProcess(String name, Launcher launcher, List<String> arguments, Path logDirectory) {
        this.name = name;
        this.command = launcher.buildCommand(arguments);
        this.logFile = FileTrees.createDirectory(logDirectory).resolve(name + ".log");
    }

    public String getName() {
        return name;
    }

    /** Starts the process unless it is running. Does not wait for readiness. */
    public synchronized void start() {
        exitedUnexpectedly = hasExitedUnexpectedly();
        if (!isAlive()) {
            process = ChildProcess.start(command, logFile, "KILL");
        }
    }

    /** Sends SIGKILL and waits for the exit. */
    public synchronized void kill() {
        exitedUnexpectedly = hasExitedUnexpectedly();
        if (process != null) {
            process.kill();
            process = null;
        }
    }

    /** Sends SIGTERM and returns the exit status. */
    public synchronized int stop() {
        getProcess().sendSignal("TERM");
        return awaitExit();
    }

    /** Waits for the process to exit by itself and returns the exit status; after two minutes, logs an error and kills it. */
    public synchronized int awaitExit() {
        if (!getProcess().waitForExit(STOP_TIMEOUT)) {
            FileTrees.appendLine(
                    logFile,
                    "ERROR " + name + " did not exit within " + STOP_TIMEOUT.toSeconds() + " s"
                            + Diagnostics.saveCurrentState());
        }
        int exitStatus = getProcess().awaitExit(Duration.ZERO);
        process = null;
        return exitStatus;
    }

    /** Kills the process and starts it again. */
    public synchronized void restart() {
        kill();
        start();
    }

    public void pause() {
        getProcess().sendSignal("STOP");
    }

    public void resume() {
        getProcess().sendSignal("CONT");
    }

    public synchronized boolean isAlive() {
        return process != null && process.isAlive();
    }

    /** Returns true if any run has exited with no call of {@link #kill}, {@link #stop} or {@link #awaitExit}. */
    public synchronized boolean hasExitedUnexpectedly() {
        return exitedUnexpectedly || (process != null && !process.isAlive());
    }

    public long getPid() {
        return getProcess().getPid();
    }

    /** Returns the id of the running process. Unlike {@link #getPid}, it does not wait for a {@link #stop} on another thread. */
    OptionalLong findPid() {
        ChildProcess current = process;
        return current != null && current.isAlive() ? OptionalLong.of(current.getPid()) : OptionalLong.empty();
    }

    /** Returns the resident set size on Linux; empty if the process is not running. */
    public synchronized OptionalLong readResidentBytes() {
        if (!isAlive()) {
            return OptionalLong.empty();
        }
        return FileTrees.readText(Path.of("/proc/" + getPid() + "/status"))
                .lines()
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
                .findFirst();
    }

    public Path getLogFile() {
        return logFile;
    }

    public String readLog() {
        return Files.exists(logFile) ? FileTrees.readText(logFile) : "";
    }

    /** Returns the log lines that report a warning, an error or an uncaught exception. */
    public List<String> readWarnings() {
        return readLog().lines().filter(WARNING.asPredicate()).toList();
    }

    private synchronized ChildProcess getProcess() {
        return requireNonNull(process, () -> name + " is not running");
    }

    @Override
    public void close() {
        kill();
    }
}
