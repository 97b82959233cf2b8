package dev.slicerelay.cli;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "rules",
        description = "Show the installed rules.",
        subcommands = RulesCommand.Show.class,
        footer = "  slicerelay rules show > rules.yaml")
final class RulesCommand {
    private RulesCommand() {}

    @Command(
            name = "show",
            description = "Print the installed rules file, as init accepts it.",
            footer = {"  slicerelay rules show", "  slicerelay rules show --previous > rules.yaml"})
    static final class Show extends SourceCommand {
        @Option(names = "--previous", description = "Print the file that the installed one replaced.")
        private boolean previous;

        @Override
        int runCommand(Source source) throws SQLException {
            Optional<String> text = Installation.findRulesText(source, previous);
            if (text.isEmpty()) {
                Installation.requireInstalled(source);
                getErrorOutput().println("There is no previous rules file: the rules have not been changed.");
                return ExitCode.SOFTWARE;
            }
            if (isJson()) {
                printResult(Map.of("rules", text.get()), "");
            } else {
                getOutput().print(text.get());
            }
            return ExitCode.OK;
        }
    }
}
