package dev.slicerelay.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.KeyText;
import dev.slicerelay.admin.RelayCommands;
import dev.slicerelay.admin.RowStatus;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "explain",
        description = {
            "Show why a row is in an office's slice, or why it is not, and whether the office has it.",
            "Exits with 1 if it is not in the slice."
        },
        footer = {
            "  slicerelay explain --office 7 --table product --key 1042",
            "  slicerelay explain --office 7 --table invoice_line --key 981,2"
        })
final class ExplainCommand extends SourceCommand {
    @Option(names = "--office", required = true, paramLabel = "ID", description = "The office, connected or not.")
    private String officeId;

    @Mixin
    private DeviceOption deviceOption;

    @Option(names = "--table", required = true, paramLabel = "TABLE", description = "The row's table.")
    private String tableName;

    @Option(
            names = "--key",
            required = true,
            paramLabel = "KEY",
            description =
                    "The values of the row's key, separated by commas. Put a value that contains a comma in double quotes, as in CSV.")
    private String key;

    private record DeviceState(@Nullable String device, RowStatus.State state, String detail) {}

    /** The explanation for an office with several devices: that of the first which disagrees with the slice, and then the state of each. */
    private record DeviceStates(@JsonUnwrapped RowStatus first, List<DeviceState> devices) {}

    @Override
    int runCommand(Source source) throws SQLException, IOException {
        RelayCommands commands = new RelayCommands(source, FleetStatus.read(source));
        List<DeviceId> devices = deviceOption.resolveDevices(source, officeId);
        List<RowStatus> explanations = new ArrayList<>();
        List<DeviceState> states = new ArrayList<>();
        List<String> details = new ArrayList<>();
        for (DeviceId device : devices) {
            RowStatus status = commands.explainRow(device.formatKey(), tableName, KeyText.parseKey(key));
            explanations.add(status);
            states.add(new DeviceState(device.findName(), status.state(), status.detail()));
            details.add((devices.size() == 1 ? "" : device + ": ") + status.detail());
        }
        RowStatus explanation = explanations.stream()
                .filter(status ->
                        status.state() != RowStatus.State.DELIVERED && status.state() != RowStatus.State.ABSENT)
                .findFirst()
                .orElse(explanations.getFirst());
        printResult(
                devices.size() == 1 ? explanation : new DeviceStates(explanation, states),
                Stream.concat(explanation.lines().stream(), details.stream())
                        .map(Formats::escapeControls)
                        .collect(Collectors.joining("\n")));
        return explanation.inSlice() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
