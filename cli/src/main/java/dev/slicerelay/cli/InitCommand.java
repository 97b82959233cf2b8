package dev.slicerelay.cli;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.admin.ReadOnlyRoles;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.capture.install.RulesImpact;
import dev.slicerelay.capture.status.PendingDefinition;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.source.Source;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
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
    private static final Duration ACTIVATION_TIMEOUT = Duration.ofSeconds(10);

    @Option(names = "--rules", required = true, paramLabel = "FILE", description = "The rules file.")
    private Path rulesFile;

    @Option(names = "--allow-removal", description = "Accept rules under which offices lose a table.")
    private boolean allowRemoval;

    private record Result(
            int ruleCount,
            List<String> tables,
            RulesImpact.Names gained,
            RulesImpact.Names lost,
            List<String> futureExclusions,
            @Nullable PendingDefinition pendingDefinition) {}

    @Override
    int runCommand(Source source) throws SQLException, InterruptedException {
        RulesFile rules = RulesFile.read(rulesFile);
        Definition definition;
        AtomicReference<RulesImpact> acceptedImpact = new AtomicReference<>();
        try (Progress _ = startProgress("Installing capture; each table waits for its open writing transactions")) {
            definition = new Installer(source).install(rules, impact -> {
                requireAllowed(impact);
                acceptedImpact.set(impact);
            });
            new SecurityStore(source).initialize();
            ReadOnlyRoles.updateFunctions(source);
        }
        new Installer(source)
                .listAffectedDumpRoles()
                .forEach(role -> getErrorOutput().println(role.describeFix()));
        List<String> tables = definition.listDeliveredTables().stream()
                .map(Table::getDisplayName)
                .toList();
        RulesImpact impact = requireNonNull(acceptedImpact.get());
        PendingDefinition pending = awaitActivation(source);
        printResult(
                new Result(
                        rules.getRuleCount(),
                        tables,
                        impact.gained(),
                        impact.lost(),
                        impact.futureExclusions(),
                        pending),
                "Installed " + Formats.formatCount(rules.getRuleCount(), "rule") + ". Offices receive "
                        + Formats.formatCount(tables.size(), "table")
                        + (impact.gained().tables().containsAll(tables) ? "." : ": " + Formats.formatList(tables))
                        + "\n"
                        + formatImpact("Offices", impact)
                        + (pending == null
                                ? ""
                                : Formats.formatPendingDefinition(pending)
                                        + "\nThe previous rules apply until it is active. 'slicerelay wait' follows the change to the offices."));
        return ExitCode.OK;
    }

    /** Returns the definition if it is still pending after a short wait. */
    private @Nullable PendingDefinition awaitActivation(Source source) throws SQLException, InterruptedException {
        try (Progress progress = startProgress("Waiting for relays to prepare the rules")) {
            return PendingDefinition.awaitActivation(source, pending -> {
                        progress.setActivity(Formats.formatPendingDefinition(pending));
                        return pending.ageMillis() < ACTIVATION_TIMEOUT.toMillis();
                    })
                    .orElse(null);
        }
    }

    private void requireAllowed(RulesImpact impact) {
        List<String> lostTables = impact.lost().tables();
        if (!allowRemoval && !lostTables.isEmpty()) {
            printResult(impact, formatImpact("Offices would", impact));
            throw new ConfigurationException("these rules remove " + Formats.formatCount(lostTables.size(), "table")
                    + " from every office: " + String.join(", ", lostTables)
                    + ". Nothing was changed; to confirm the removal, add --allow-removal");
        }
    }

    private static String formatImpact(String subject, RulesImpact impact) {
        return formatNames(subject + " gain", "table", impact.gained().tables())
                + formatNames(subject + " gain", "column", impact.gained().columns())
                + formatNames(subject + " lose", "table", impact.lost().tables())
                + formatNames(subject + " lose", "column", impact.lost().columns())
                + formatNames("The rules exclude", "future column", impact.futureExclusions());
    }

    private static String formatNames(String prefix, String noun, List<String> names) {
        return names.isEmpty()
                ? ""
                : prefix + " " + Formats.formatCount(names.size(), noun) + ": " + Formats.formatList(names) + "\n";
    }
}
