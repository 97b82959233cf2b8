package dev.slicerelay.testkit.faults;

import java.util.List;
import picocli.CommandLine.Option;

/** Relay retention periods, short enough by default that a run reaches them. */
final class RetentionOptions {
    @Option(names = "--journal-retention", description = "Passed to each relay (default: ${DEFAULT-VALUE}).")
    private String journalRetention = "30s";

    @Option(names = "--log-retention", description = "Passed to each relay (default: ${DEFAULT-VALUE}).")
    private String logRetention = "60s";

    List<String> formatEdgeArguments() {
        return List.of("--log-retention", logRetention);
    }

    List<String> formatArguments() {
        return List.of("--journal-retention", journalRetention, "--log-retention", logRetention);
    }
}
