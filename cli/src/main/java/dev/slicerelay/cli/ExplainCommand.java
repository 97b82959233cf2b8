package dev.slicerelay.cli;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.KeyText;
import dev.slicerelay.admin.OfficeIds;
import dev.slicerelay.admin.RelayCommands;
import dev.slicerelay.admin.RowStatus;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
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

    @Option(names = "--table", required = true, paramLabel = "TABLE", description = "The row's table.")
    private String tableName;

    @Option(
            names = "--key",
            required = true,
            paramLabel = "KEY",
            description =
                    "The values of the row's key, separated by commas. Put a value that contains a comma in double quotes, as in CSV.")
    private String key;

    @Override
    int runCommand(Source source) throws SQLException, IOException {
        RowStatus explanation = new RelayCommands(source, FleetStatus.read(source))
                .explainRow(OfficeIds.resolveId(source, officeId), tableName, KeyText.parseKey(key));
        printResult(
                explanation,
                Stream.concat(explanation.lines().stream(), Stream.of(explanation.detail()))
                        .map(Formats::escapeControls)
                        .collect(Collectors.joining("\n")));
        return explanation.inSlice() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
