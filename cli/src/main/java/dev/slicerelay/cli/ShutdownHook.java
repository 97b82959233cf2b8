package dev.slicerelay.cli;

import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.ExitCode;

/** While open, makes SIGTERM and SIGINT stop a node gracefully and exit with status 0. */
final class ShutdownHook implements AutoCloseable {
    private final AtomicBoolean open = new AtomicBoolean(true);

    ShutdownHook(Runnable stopNode) {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            if (open.get()) {
                                stopNode.run();
                                Runtime.getRuntime().halt(ExitCode.OK);
                            }
                        },
                        "shutdown"));
    }

    @Override
    public void close() {
        open.set(false);
    }
}
