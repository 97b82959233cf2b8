package dev.slicerelay.testkit;

import java.util.List;

/** Runs a short {@code slicerelay} command to completion. */
@FunctionalInterface
public interface CommandRunner {
    CommandResult runCommand(List<String> arguments);
}
