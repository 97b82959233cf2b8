package dev.slicerelay.cli;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "console-password",
        description = "Print the administrator's password, which the console requires for row data.",
        footer = {"  slicerelay console-password", "  slicerelay console-password --rotate"})
final class ConsolePasswordCommand extends SourceCommand {
    @Option(names = "--rotate", description = "Replace the password first, which signs out every browser.")
    private boolean rotate;

    @Override
    int runCommand(Source source) throws SQLException {
        Installation.requireInstalled(source);
        SecurityStore store = new SecurityStore(source);
        String password =
                rotate ? store.rotateAdminPassword() : store.readSettings().adminPassword();
        printResult(Map.of("password", password), password);
        return ExitCode.OK;
    }
}
