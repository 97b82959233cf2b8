package dev.slicerelay.cli;

import dev.slicerelay.admin.Durations;
import dev.slicerelay.admin.OfficeWaiter;
import dev.slicerelay.admin.ReadOnlyRoles;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "wait",
        description = {
            "Wait until offices have applied everything committed before the call.",
            "Exits with 1 after the timeout, or if no office is connected."
        },
        footer = {
            "  slicerelay wait",
            "  slicerelay wait --office 7 --office 8 --timeout 5m",
            "  slicerelay wait --all --timeout 12h"
        })
final class WaitCommand extends SourceCommand {
    @Option(
            names = "--office",
            paramLabel = "ID",
            description = "An office to wait for, connected or not. Repeatable. Default: all running offices.")
    private List<String> officeIds = new ArrayList<>();

    @Mixin
    private DeviceOption deviceOption;

    @Option(names = "--all", description = "Also wait for the offices that are offline: all that have a valid token.")
    private boolean includesOffline;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "60s",
            description = "The longest time to wait. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    @Override
    int runCommand(Source source) throws SQLException, InterruptedException {
        if (includesOffline && !officeIds.isEmpty()) {
            throw new ConfigurationException("--all and --office exclude each other");
        }
        ReadOnlyRoles.routeStatements(source);
        List<String> keys = DeviceOption.formatKeys(deviceOption.resolveDevices(source, officeIds));
        OfficeWaiter.Outcome outcome;
        try (Progress progress = startProgress("Creating a horizon")) {
            Consumer<OfficeWaiter.Outcome> listener = partial -> progress.setActivity(
                    partial.pendingDefinition() != null
                            ? Formats.formatPendingDefinition(partial.pendingDefinition())
                            : "Waiting for offices: "
                                    + partial.applied().size() + " current, "
                                    + partial.pending().size() + " pending");
            outcome = includesOffline
                    ? OfficeWaiter.waitForAllOffices(source, timeout, listener)
                    : OfficeWaiter.waitForOffices(source, keys, timeout, listener);
        }
        outcome = outcome.formatNames();
        printResult(
                outcome,
                describeOutcome(outcome)
                        + (outcome.skipped().isEmpty()
                                ? ""
                                : "\nSkipped, because " + (includesOffline ? "suspended: " : "not connected: ")
                                        + Formats.formatList(outcome.skipped())));
        return outcome.complete() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private String describeOutcome(OfficeWaiter.Outcome outcome) {
        if (outcome.complete()) {
            return Formats.formatCount(outcome.applied().size(), "office") + " applied horizon " + outcome.horizon()
                    + ".";
        }
        if (!outcome.paused().isEmpty() && outcome.paused().equals(outcome.pending())) {
            return "Paused offices: " + Formats.formatList(outcome.paused())
                    + "\nRun 'slicerelay status' for the cause, and 'slicerelay resume' to continue.";
        }
        return (outcome.pending().isEmpty()
                        ? "No office is connected."
                        : "Timed out after " + Durations.formatMillis(timeout.toMillis())
                                + ". Offices that have not applied "
                                + (outcome.horizon() == 0 ? "the latest changes" : "horizon " + outcome.horizon())
                                + ": "
                                + Formats.formatList(outcome.pending()))
                + "\n"
                + (outcome.pendingDefinition() == null
                        ? "Run 'slicerelay status' for the cause."
                        : Formats.formatPendingDefinition(outcome.pendingDefinition()));
    }
}
