package dev.slicerelay.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.capture.rows.TableSampler;
import dev.slicerelay.closure.RelaySize;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.catalog.TableSize;
import dev.slicerelay.rules.compile.ReferenceSuggester.Suggestion;
import dev.slicerelay.rules.plan.Planner;
import dev.slicerelay.rules.plan.RulesPlan;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Source;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "plan",
        description = {
            "Preview a rules file without changing anything.",
            "Shows the tables reached and why, and the rows that sample offices would hold, gain and lose.",
            "Suggests references that the schema does not declare."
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

    record Result(@JsonUnwrapped RulesPlan plan, RelaySize relaySize) {}

    @Override
    int runCommand(Source source) throws SQLException {
        RulesFile rules = RulesFile.read(rulesFile);
        Result result;
        try (Progress _ = startProgress("Evaluating the rules at the source")) {
            Definition proposed = new Installer(source).compileRules(rules).definition();
            result = new Result(
                    Planner.createPlan(source, rules, proposed, findInstalledDefinition(source), officeIds),
                    estimateRelaySize(source, proposed));
        }
        printResult(result, formatPlan(result.plan(), result.relaySize()));
        return ExitCode.OK;
    }

    private static RelaySize estimateRelaySize(Source source, Definition definition) throws SQLException {
        List<TableSize> sizes = TableSize.estimateSizes(source, definition.schema());
        return RelaySize.estimateSize(
                definition, sizes, TableSampler.sampleTables(source, definition.schema(), sizes)::get);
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

    private static String formatPlan(RulesPlan plan, RelaySize relaySize) {
        TextTable tables = new TextTable("TABLE", "REACHED BY", "EXCLUDED COLUMNS");
        for (RulesPlan.TablePlan table : plan.tables()) {
            List<String> reasons = table.abbreviateReasons();
            tables.addRow(table.table(), reasons.getFirst(), String.join(", ", table.excludedColumns()));
            reasons.stream().skip(1).forEach(reason -> tables.addRow("", reason));
        }
        StringBuilder text = new StringBuilder("Table " + Formats.escapeControls(plan.officesTable()) + " defines "
                + Formats.formatCount(plan.officeCount(), "office") + ".\nEach relay needs " + relaySize.formatNeeds()
                + ".\n\n" + tables);
        if (!plan.removedTables().isEmpty()) {
            text.append("\nNo longer replicated: ")
                    .append(Formats.formatList(plan.removedTables()))
                    .append('\n');
        }
        if (!plan.blobColumns().isEmpty()) {
            text.append('\n')
                    .append(
                            Formats.escapeControls(
                                    "These columns hold values that no SQLite number keeps exactly: "
                                            + String.join(", ", plan.blobColumns())
                                            + ". SQLite offices round them, and add a column _slicerelay_digits_NAME with the exact text."))
                    .append('\n');
        }
        for (RulesPlan.OfficePlan office : plan.offices()) {
            TextTable counts = new TextTable("OFFICE " + office.officeId(), "WOULD HOLD", "GAIN", "LOSE");
            office.tables()
                    .forEach(table ->
                            counts.addRow(table.table(), table.rowCount(), table.gainedCount(), table.lostCount()));
            text.append('\n').append(counts);
        }
        return text + formatReferenceCosts(plan) + formatSuggestions(plan);
    }

    private static String formatReferenceCosts(RulesPlan plan) {
        TextTable costs =
                new TextTable("REFERENCE", "PARENT", "BRINGS", "follow: false REMOVES", "exclude: true REMOVES");
        plan.referenceCosts()
                .forEach(cost -> costs.addRow(
                        cost.table() + " " + cost.columns(),
                        cost.parent(),
                        cost.tableCount(),
                        cost.removedByUnfollowing(),
                        cost.removedByExclusion()));
        return plan.referenceCosts().isEmpty()
                ? ""
                : "\nOffices would receive " + Formats.formatCount(plan.tables().size(), "table")
                        + ". These references bring the most:\n" + costs;
    }

    private static String formatSuggestions(RulesPlan plan) {
        Set<String> reached =
                plan.tables().stream().map(RulesPlan.TablePlan::table).collect(Collectors.toSet());
        List<String> headings = List.of(
                "From tables that offices would receive",
                "To tables that offices would receive",
                "Between other tables");
        Map<Integer, StringBuilder> groups = new TreeMap<>();
        for (Suggestion suggestion : plan.suggestions()) {
            int group = reached.contains(suggestion.table()) ? 0 : reached.contains(suggestion.parent()) ? 1 : 2;
            groups.computeIfAbsent(group, _ -> new StringBuilder("  # " + headings.get(group) + "\n"))
                    .append("  " + suggestion.entry() + "\n");
        }
        return groups.isEmpty()
                ? ""
                : "\nColumn names suggest these references. None is applied; copy the right ones to the rules file.\nreferences:\n"
                        + String.join("", groups.values());
    }
}
