package dev.slicerelay.cli;

import dev.slicerelay.admin.StatePublisher;
import dev.slicerelay.capture.Installer;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.RulesFile;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.source.Source;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Install capture and the rules, or change the rules online.",
            "Writers keep working. Invalid rules change nothing. Repeating the command is safe."
        },
        footer = "  slicerelay init --source postgresql://owner@db.example/shop --rules rules.yaml")
final class InitCommand extends SourceCommand {
    @Option(names = "--rules", required = true, paramLabel = "FILE", description = "The rules file.")
    private Path rulesFile;

    private record Result(int ruleCount, List<String> tables) {}

    @Override
    int runCommand(Source source) throws SQLException {
        RulesFile rules = RulesFile.read(rulesFile);
        Definition definition;
        try (Progress _ = startProgress("Installing capture; each table waits for its open writing transactions")) {
            definition = new Installer(source)
                    .install(rules, List.of(SecurityStore.getInstallScript(), StatePublisher.getInstallScript()));
            new SecurityStore(source).initialize();
        }
        new Installer(source)
                .listAffectedDumpRoles()
                .forEach(role -> getErrorOutput().println(role.describeFix()));
        List<String> tables = definition.getOfficeSchema().tables().stream()
                .map(Table::getDisplayName)
                .toList();
        printResult(
                new Result(definition.rules().size(), tables),
                "Installed " + Formats.formatCount(definition.rules().size(), "rule") + ". Offices receive "
                        + Formats.formatCount(tables.size(), "table") + ": " + Formats.formatList(tables));
        return ExitCode.OK;
    }
}
