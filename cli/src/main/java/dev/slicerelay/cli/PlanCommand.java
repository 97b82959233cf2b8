package dev.slicerelay.cli;

import dev.slicerelay.capture.Installation;
import dev.slicerelay.capture.Installer;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Warning;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Planner;
import dev.slicerelay.rules.RulesFile;
import dev.slicerelay.rules.RulesPlan;
import dev.slicerelay.source.Source;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "plan",
        description = {
            "Preview a rules file without changing anything.",
            "Shows the tables reached and why, and the rows that sample offices would hold, gain and lose."
        },
        footer = {"  slicerelay plan --rules rules.yaml", "  slicerelay plan --rules rules.yaml --office 7 --office 8"})
final class PlanCommand extends SourceCommand {
    @Option(names = "--rules", required = true, paramLabel = "FILE", description = "The rules file.")
    private Path rulesFile;

    @Option(
            names = "--office",
            paramLabel = "ID",
            description = "An office whose rows are counted. Repeatable. Default: a sample of offices.")
    private List<String> officeIds = new ArrayList<>();

    @Override
    int runCommand(Source source) throws SQLException {
        RulesFile rules = RulesFile.read(rulesFile);
        RulesPlan plan;
        try (Progress _ = startProgress("Evaluating the rules at the source")) {
            plan = Planner.createPlan(
                    source,
                    new Installer(source).compileRules(rules).definition(),
                    findInstalledDefinition(source),
                    officeIds);
        }
        printResult(plan, formatPlan(plan));
        return ExitCode.OK;
    }

    private static @Nullable Definition findInstalledDefinition(Source source) throws SQLException {
        try {
            return Installation.hasRules(source) ? Installation.readDefinition(source) : null;
        } catch (ConfigurationException e) {
            LoggerFactory.getLogger(PlanCommand.class)
                    .warn(
                            "Every row counts as gained, because the installed rules no longer fit the schema: {}",
                            e.getMessage());
            return null;
        }
    }

    private static String formatPlan(RulesPlan plan) {
        TextTable tables = new TextTable("TABLE", "REACHED BY", "EXCLUDED COLUMNS");
        for (RulesPlan.TablePlan table : plan.tables()) {
            tables.addRow(table.table(), table.reasons().getFirst(), String.join(", ", table.excludedColumns()));
            table.reasons().stream().skip(1).forEach(reason -> tables.addRow("", reason));
        }
        StringBuilder text = new StringBuilder("Table " + Formats.escapeControls(plan.officesTable()) + " defines "
                + Formats.formatCount(plan.officeCount(), "office") + ".\n\n" + tables);
        if (!plan.removedTables().isEmpty()) {
            text.append("\nNo longer replicated: ")
                    .append(Formats.formatList(plan.removedTables()))
                    .append('\n');
        }
        if (!plan.blobColumns().isEmpty()) {
            text.append('\n')
                    .append(Formats.escapeControls(
                            Warning.forNumericBlobs(plan.blobColumns()).text()))
                    .append('\n');
        }
        for (RulesPlan.OfficePlan office : plan.offices()) {
            TextTable counts = new TextTable("OFFICE " + office.officeId(), "WOULD HOLD", "GAIN", "LOSE");
            office.tables()
                    .forEach(table ->
                            counts.addRow(table.table(), table.rowCount(), table.gainedCount(), table.lostCount()));
            text.append('\n').append(counts);
        }
        return text.toString();
    }
}
