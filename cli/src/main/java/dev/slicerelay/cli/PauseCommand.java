package dev.slicerelay.cli;

import dev.slicerelay.admin.OfficeIds;
import dev.slicerelay.admin.SavedPauses;
import dev.slicerelay.capture.policy.PauseStore;
import dev.slicerelay.capture.status.PendingDefinition;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands {@code pause} and {@code resume}. */
abstract class PauseCommand extends SourceCommand {
    private final boolean paused;

    @ArgGroup(multiplicity = "1")
    private OfficeSelection selection;

    @Mixin
    private DeviceOption deviceOption;

    private PauseCommand(boolean paused) {
        this.paused = paused;
    }

    static final class OfficeSelection {
        @Option(
                names = "--office",
                required = true,
                arity = "1..*",
                paramLabel = "ID",
                description = "An office. Repeatable.")
        List<String> officeIds = new ArrayList<>();

        @Option(names = "--all", required = true, description = "Every office, including later ones.")
        boolean all;
    }

    private record Result(boolean paused, boolean all, List<String> offices) {}

    @Override
    final int runCommand(Source source) throws SQLException, InterruptedException {
        List<DeviceId> devices = deviceOption.isSet()
                ? deviceOption.resolveDevices(source, selection.officeIds)
                : OfficeIds.resolveIds(source, selection.officeIds).stream()
                        .map(officeId -> new DeviceId(officeId, ""))
                        .toList();
        List<String> officeIds = DeviceOption.formatNames(devices);
        if (selection.all) {
            PauseStore.setAllPaused(source, paused);
        } else {
            PauseStore.setPaused(source, DeviceOption.formatKeys(devices), paused);
        }
        String offices = selection.all
                ? "every office."
                : Formats.formatCount(officeIds.size(), "office") + ": " + Formats.formatList(officeIds);
        String note;
        try (Connection connection = source.getConnection()) {
            note = !paused && PendingDefinition.findLatest(connection).isPresent()
                    ? "\nDeliveries continue once the pending change of the rules or the schema is active."
                    : "";
        }
        if (paused && !SavedPauses.awaitRelays(source)) {
            getErrorOutput()
                    .println(
                            "No relay has saved the pause yet. If you restore the source before one has, repeat this command.");
        }
        printResult(new Result(paused, selection.all, officeIds), (paused ? "Paused " : "Resumed ") + offices + note);
        return ExitCode.OK;
    }

    @Command(
            name = "pause",
            description = {
                "Stop deliveries to offices, on every relay and through restarts.",
                "No commit after this command is delivered to them until 'resume'. They keep their rows."
            },
            footer = {"  slicerelay pause --all", "  slicerelay pause --office 7 --office 8"})
    static final class Pause extends PauseCommand {
        Pause() {
            super(true);
        }
    }

    @Command(
            name = "resume",
            description = {
                "Continue deliveries to paused offices, each with its net change.",
                "This also permits a removal that max_removal_percent has stopped."
            },
            footer = {"  slicerelay resume --office 7", "  slicerelay resume --all"})
    static final class Resume extends PauseCommand {
        Resume() {
            super(false);
        }
    }
}
