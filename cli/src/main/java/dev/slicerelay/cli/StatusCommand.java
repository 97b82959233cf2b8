package dev.slicerelay.cli;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.admin.RelayStatus;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
        name = "status",
        description = {"Show the journal, the relays and each office, worst first.", "Works with every relay down."},
        footer = {"  slicerelay status", "  slicerelay status --json | jq '.offices[] | select(.parkedCount > 0)'"})
final class StatusCommand extends SourceCommand {
    @Override
    Source openSource(String url) {
        return Source.openReadOnly(url);
    }

    @Override
    int runCommand(Source source) throws SQLException {
        FleetStatus fleet = FleetStatus.read(source);
        printResult(
                fleet,
                Stream.of(
                                String.join("\n", fleet.problems()),
                                Formats.formatWarnings(fleet.warnings()),
                                formatCapture(fleet.source()),
                                formatRelays(fleet),
                                formatOffices(fleet))
                        .filter(section -> !section.isEmpty())
                        .map(String::stripTrailing)
                        .collect(Collectors.joining("\n\n")));
        return ExitCode.OK;
    }

    private static String formatCapture(FleetStatus.Capture capture) {
        FleetStatus.OldestTransaction oldest = capture.oldestTransaction();
        return "Horizon: " + capture.horizon()
                + "\nJournal: " + Formats.formatBytes(capture.journalBytes()) + ", age "
                + Formats.formatMillis(capture.journalAgeMillis())
                + "\nOldest open transaction: "
                + (oldest == null
                        ? "none"
                        : Formats.formatMillis(oldest.ageMillis())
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

    private static String formatOffices(FleetStatus fleet) {
        TextTable table =
                new TextTable("OFFICE", "STATE", "LAG", "ROWS", "PARKED", "HELD", "RETAINED", "RELAY", "DETAIL");
        for (OfficeStatus office : fleet.offices()) {
            table.addRow(
                    office.office(),
                    office.state(),
                    office.relay() == null ? "-" : Duration.ofMillis(office.lagMillis()),
                    office.rowCount(),
                    office.parkedCount(),
                    office.heldCount(),
                    office.retainedCount(),
                    office.connected() ? String.valueOf(office.relay()) : "-",
                    describeOffice(office));
        }
        return fleet.offices().isEmpty()
                ? "No office has a token yet. Create one with: slicerelay token create --office ID"
                : table.toString();
    }

    private static String describeOffice(OfficeStatus office) {
        StringJoiner details = new StringJoiner("; ");
        if (office.silenceMillis() > 0) {
            details.add("silent for " + Formats.formatMillis(office.silenceMillis()));
        }
        if (office.expectedRowCount() > 0
                && (office.state() != OfficeStatus.State.LIVE || office.lagMillis() >= 1000)) {
            details.add("sent " + Formats.formatNumber(office.sentRowCount()) + " of "
                    + Formats.formatCount(office.expectedRowCount(), "row"));
        }
        if (office.repairedRowCount() > 0) {
            details.add("repaired " + Formats.formatCount(office.repairedRowCount(), "row"));
        }
        if (!office.error().isEmpty()) {
            details.add(office.error());
        }
        return details.toString();
    }
}
