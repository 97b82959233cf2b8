package dev.slicerelay.cli;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/**
 * While open, ends the process with the cause when a thread dies. A node that lacks a thread would otherwise look
 * healthy. It halts, because a graceful stop could wait for a lock that the thread held, and nodes survive a kill.
 */
final class ThreadFailureHandler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadFailureHandler.class);

    ThreadFailureHandler() {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            try {
                LOG.error("Exiting, because thread {} has failed: {}", thread.getName(), failure.toString(), failure);
            } finally {
                Runtime.getRuntime().halt(ExitCode.SOFTWARE);
            }
        });
    }

    /** Returns {@code stopNode} for a graceful stop, during which threads may fail on closed resources. */
    Runnable closeBefore(Runnable stopNode) {
        return () -> {
            close();
            stopNode.run();
        };
    }

    @Override
    public void close() {
        Thread.setDefaultUncaughtExceptionHandler(null);
    }
}
