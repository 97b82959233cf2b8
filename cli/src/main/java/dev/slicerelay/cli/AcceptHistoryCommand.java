package dev.slicerelay.cli;

import dev.slicerelay.capture.Installer;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
        name = "accept-history",
        description = {
            "Resume delivery after the source was restored from a backup or a dump.",
            "Every office becomes equal to the source's present content, and loses the changes that the source lost."
        },
        footer = "  slicerelay accept-history --source postgresql://owner@db.example/shop")
final class AcceptHistoryCommand extends SourceCommand {
    @Override
    int runCommand(Source source) throws SQLException {
        try (Progress _ = startProgress("Accepting the history")) {
            new Installer(source).acceptHistory();
        }
        printResult(
                Map.of("accepted", true),
                "Accepted the source's history. Offices are reconciled with it as they connect.");
        return ExitCode.OK;
    }
}
