package dev.slicerelay.cli;

import dev.slicerelay.admin.ReadOnlyRoles;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
        name = "uninstall",
        description = {
            "Remove everything that init created in the source.",
            "All tokens become invalid. Office databases keep their rows."
        },
        footer = "  slicerelay uninstall --source postgresql://owner@db.example/shop")
final class UninstallCommand extends SourceCommand {
    @Override
    int runCommand(Source source) throws SQLException {
        boolean removed;
        try (Progress _ = startProgress("Removing capture; each table waits for its open transactions")) {
            removed = new Installer(source).uninstall();
            ReadOnlyRoles.revokeAllRoles(source);
        }
        printResult(
                Map.of("removed", removed),
                removed
                        ? "Removed the triggers and the schema slicerelay."
                        : "Nothing to remove: slicerelay is not installed.");
        return ExitCode.OK;
    }
}
