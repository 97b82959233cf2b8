package dev.slicerelay.cli;

import dev.slicerelay.admin.Durations;
import dev.slicerelay.admin.EdgeStatus;
import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.FleetSummary;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.admin.ReadOnlyRoles;
import dev.slicerelay.admin.RelayStatus;
import dev.slicerelay.io.ByteCounts;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.ApplyReport;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = {
            "Show a summary, then the journal, the relays, the edges and each office, worst first.",
            "Works with every relay down."
        },
        footer = {
            "  slicerelay status",
            "  slicerelay status --state failing --state disconnected",
            "  slicerelay status --json | jq '.offices[] | select(.parkedCount > 0)'"
        })
final class StatusCommand extends SourceCommand {
    @Option(names = "--office", paramLabel = "ID", description = "List only this office. Repeatable.")
    private List<String> officeIds = new ArrayList<>();

    @Mixin
    private DeviceOption deviceOption;

    @Option(
            names = "--state",
            paramLabel = "STATE",
            description = "List only the offices in this state, such as failing or catching_up. Repeatable.")
    private List<String> stateNames = new ArrayList<>();

    @Override
    Source openSource(String url) {
        return Source.openReadOnly(url);
    }

    @Override
    int runCommand(Source source) throws SQLException {
        List<OfficeStatus.State> states =
                stateNames.stream().map(StatusCommand::parseState).toList();
        ReadOnlyRoles.routeStatements(source);
        Set<DeviceId> selected = Set.copyOf(deviceOption.resolveDevices(source, officeIds));
        Set<String> selectedIds = selected.stream().map(DeviceId::officeId).collect(Collectors.toSet());
        FleetStatus fleet = FleetStatus.read(source)
                .filterOffices(office -> (selectedIds.isEmpty()
                                || (deviceOption.isSet()
                                        ? selected.contains(office.toDeviceId())
                                        : selectedIds.contains(office.office())))
                        && (states.isEmpty() || states.contains(office.state())));
        printResult(fleet, isJson() ? "" : formatFleet(fleet));
        return ExitCode.OK;
    }

    private static String formatFleet(FleetStatus fleet) {
        return Stream.of(
                        formatSummary(fleet.summary()),
                        String.join("\n", fleet.problems()),
                        Formats.formatWarnings(fleet.warnings()),
                        Formats.formatPendingDefinition(fleet.pendingDefinition()),
                        formatCapture(fleet.source()),
                        formatRelays(fleet),
                        formatEdges(fleet),
                        formatOffices(fleet))
                .filter(section -> !section.isEmpty())
                .map(String::stripTrailing)
                .collect(Collectors.joining("\n\n"));
    }

    private static OfficeStatus.State parseState(String name) {
        List<OfficeStatus.State> states = List.of(OfficeStatus.State.values());
        return states.stream()
                .filter(state -> Formats.formatConstant(state).equalsIgnoreCase(name.replaceAll("[_-]", " ")))
                .findFirst()
                .orElseThrow(() -> new ConfigurationException("invalid --state '" + name + "': expected one of "
                        + Formats.formatList(
                                states.stream().map(Formats::formatConstant).toList())));
    }

    private static String formatSummary(FleetSummary summary) {
        return "Offices: " + formatStateCounts(summary.officeCounts())
                + "\nRelays: " + formatStateCounts(summary.relayCounts())
                + "\nWorst lag: " + Durations.formatMillis(summary.worstLagMillis())
                + "\nRows: " + Formats.formatNumber(summary.parkedCount()) + " parked, "
                + Formats.formatNumber(summary.heldCount()) + " held, "
                + Formats.formatNumber(summary.retainedCount()) + " retained";
    }

    private static String formatStateCounts(Map<? extends Enum<?>, Long> counts) {
        StringJoiner text = new StringJoiner(", ").setEmptyValue("none");
        counts.forEach((state, count) -> text.add(Formats.formatNumber(count) + " " + Formats.formatConstant(state)));
        return text.toString();
    }

    private static String formatCapture(FleetStatus.Capture capture) {
        FleetStatus.OldestTransaction oldest = capture.oldestTransaction();
        return "Horizon: " + capture.horizon()
                + "\nJournal: " + ByteCounts.formatBytes(capture.journalBytes()) + ", age "
                + Durations.formatMillis(capture.journalAgeMillis())
                + "\nOldest open transaction: "
                + (oldest == null
                        ? "none"
                        : Durations.formatMillis(oldest.ageMillis())
                                + (oldest.pid() == 0 ? " (prepared)" : " (pid " + oldest.pid() + ")"));
    }

    private static String formatRelays(FleetStatus fleet) {
        TextTable table = new TextTable("RELAY", "STATE", "LAG", "OFFICES", "ROWS", "DETAIL");
        for (RelayStatus relay : fleet.relays()) {
            table.addRow(
                    relay.address(),
                    relay.state(),
                    relay.state() == RelayStatus.State.READY ? Duration.ofMillis(relay.lagMillis()) : "-",
                    relay.officeCount(),
                    relay.rowCount(),
                    relay.detail());
        }
        return table.toString();
    }

    private static String formatEdges(FleetStatus fleet) {
        TextTable table = new TextTable("EDGE", "SCOPE", "STATE", "LAG", "OFFICES", "ROWS", "PARENT", "DETAIL");
        for (EdgeStatus edge : fleet.edges()) {
            table.addRow(
                    edge.address(),
                    edge.describeScope(),
                    edge.state(),
                    edge.state() == RelayStatus.State.READY ? Duration.ofMillis(edge.lagMillis()) : "-",
                    edge.officeCount(),
                    edge.rowCount(),
                    edge.parent(),
                    edge.describeLack().isEmpty() ? edge.detail() : "lacks " + edge.describeLack());
        }
        return table.toString();
    }

    private static String formatOffices(FleetStatus fleet) {
        TextTable table =
                new TextTable("OFFICE", "STATE", "LAG", "ROWS", "PARKED", "HELD", "RETAINED", "RELAY", "DETAIL");
        for (OfficeStatus office : fleet.offices()) {
            table.addRow(
                    office.toDeviceId().toString(),
                    office.state(),
                    office.relay() == null ? "-" : Duration.ofMillis(office.lagMillis()),
                    office.rowCount(),
                    office.parkedCount(),
                    office.heldCount(),
                    office.retainedCount(),
                    office.connected() ? String.valueOf(office.relay()) : "-",
                    describeOffice(office));
        }
        if (fleet.summary().officeCounts().isEmpty()) {
            return "No office has a token yet. Create one with: slicerelay token create --office ID";
        }
        return fleet.offices().isEmpty() ? "No office matches." : table.toString();
    }

    private static String describeOffice(OfficeStatus office) {
        StringJoiner details = new StringJoiner("; ");
        if (office.state() == OfficeStatus.State.DUPLICATED) {
            details.add("several processes use this office id");
        }
        if (!office.pauseReason().isEmpty()) {
            details.add(office.pauseReason());
        }
        if (office.silenceMillis() > 0) {
            details.add("silent for " + Durations.formatMillis(office.silenceMillis()));
        }
        if (office.expectedRowCount() >= ApplyReport.MIN_ROW_COUNT && office.state() != OfficeStatus.State.LIVE) {
            details.add("sent " + Formats.formatNumber(office.sentRowCount()) + " of "
                    + Formats.formatCount(office.expectedRowCount(), "row") + ", none applied yet");
        }
        if (office.pendingWrites() > 0) {
            details.add(Formats.formatCount(office.pendingWrites(), "pending write"));
        }
        if (office.rejectedWrites() > 0) {
            details.add(Formats.formatCount(office.rejectedWrites(), "rejected write"));
        }
        if (office.repairedRowCount() > 0) {
            details.add("repaired " + Formats.formatCount(office.repairedRowCount(), "row"));
        }
        if (!office.error().isEmpty()) {
            details.add((office.running() ? "" : "last error: ") + office.error());
        }
        return details.toString();
    }
}
