package dev.slicerelay.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.KeyText;
import dev.slicerelay.admin.OfficeExceptions;
import dev.slicerelay.admin.OfficeExceptions.ReportedList;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.admin.RelayCommands;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "parked",
        description = "List and retry the rows that offices have refused.",
        subcommands = {ParkedCommand.ListEntries.class, ParkedCommand.Retry.class},
        footer = "  slicerelay parked list --office 7")
final class ParkedCommand {
    private ParkedCommand() {}

    @Command(
            name = "list",
            description = {
                "List parked, held and retained rows, as each office last reported them.",
                "Works with every relay down."
            },
            footer = {"  slicerelay parked list", "  slicerelay parked list --office 7 --json"})
    static final class ListEntries extends SourceCommand {
        private static final int MAX_TEXT_ENTRY_COUNT = 10_000;

        @Option(names = "--office", paramLabel = "ID", description = "One office. Default: all offices.")
        private @Nullable String officeId;

        @Mixin
        private DeviceOption deviceOption;

        private record ListedEntry(
                String office,

                @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
                String device,

                String table,
                String key,
                ExceptionEntry.State state,
                String reason,
                String blocker) {}

        @Override
        int runCommand(Source source) throws SQLException {
            Installation.requireInstalled(source);
            List<DeviceId> devices = deviceOption.resolveDevices(source, officeId);
            if (isJson()) {
                JsonArrayWriter array = new JsonArrayWriter(getOutput());
                var _ = scanEntries(
                        source,
                        devices,
                        (office, entry) -> array.writeElement(new ListedEntry(
                                office.officeId(),
                                office.findName(),
                                entry.table(),
                                KeyText.formatKey(entry.key()),
                                entry.state(),
                                entry.reason(),
                                entry.blocker())));
                array.writeEnd();
            } else {
                printTable(source, devices);
            }
            return ExitCode.OK;
        }

        /** Scans {@code devices}, or all if that is empty. Returns whether each list is current, and names those that are not. */
        private boolean scanEntries(
                Source source, List<DeviceId> devices, BiConsumer<DeviceId, ExceptionEntry> consumer)
                throws SQLException {
            boolean isCurrent = true;
            for (String key :
                    devices.isEmpty() ? Collections.<String>singletonList(null) : DeviceOption.formatKeys(devices)) {
                isCurrent &=
                        scanLists(source, key, (listed, entry) -> consumer.accept(DeviceId.parseKey(listed), entry));
            }
            return isCurrent;
        }

        private boolean scanLists(
                Source source, @Nullable String resolvedId, BiConsumer<String, ExceptionEntry> consumer)
                throws SQLException {
            Map<String, ReportedList> reportedLists = OfficeExceptions.readReportedLists(source, resolvedId);
            Map<String, Long> listedCounts = new HashMap<>();
            OfficeExceptions.scanEntries(
                    source, resolvedId, consumer.andThen((office, _) -> listedCounts.merge(office, 1L, Long::sum)));
            boolean isCurrent = true;
            for (Map.Entry<String, ReportedList> reported : reportedLists.entrySet()) {
                long listedCount = listedCounts.getOrDefault(reported.getKey(), 0L);
                if (!reported.getValue().matchesStoredList(listedCount)) {
                    isCurrent = false;
                    getErrorOutput()
                            .println("The list of office " + DeviceId.parseKey(reported.getKey())
                                    + " is outdated: it has "
                                    + Formats.formatCount(listedCount, "row") + ", and the office reports "
                                    + Formats.formatNumber(reported.getValue().entryCount()) + ".");
                }
            }
            return isCurrent;
        }

        private void printTable(Source source, List<DeviceId> devices) throws SQLException {
            TextTable table = new TextTable("OFFICE", "TABLE", "KEY", "STATE", "REASON");
            AtomicLong entryCount = new AtomicLong();
            boolean isCurrent = scanEntries(source, devices, (office, entry) -> {
                if (entryCount.incrementAndGet() <= MAX_TEXT_ENTRY_COUNT) {
                    table.addRow(
                            office.toString(),
                            entry.table(),
                            KeyText.formatKey(entry.key()),
                            entry.state(),
                            entry.reason().replaceAll("\\s+", " "));
                }
            });
            getOutput()
                    .print(
                            entryCount.get() == 0 && isCurrent
                                    ? "No rows are parked, held or retained.\n"
                                    : table.toString());
            if (entryCount.get() > MAX_TEXT_ENTRY_COUNT) {
                getOutput()
                        .println("... and " + Formats.formatNumber(entryCount.get() - MAX_TEXT_ENTRY_COUNT)
                                + " more; --json lists them all.");
            }
        }
    }

    @Command(
            name = "retry",
            description = {
                "Make connected offices retry their parked rows now.",
                "Offices also retry by themselves, at least every 30 seconds."
            },
            footer = "  slicerelay parked retry --office 7")
    static final class Retry extends SourceCommand {
        @Option(names = "--office", paramLabel = "ID", description = "One office. Default: all connected offices.")
        private @Nullable String officeId;

        @Mixin
        private DeviceOption deviceOption;

        @Override
        int runCommand(Source source) throws SQLException, IOException, InterruptedException {
            List<DeviceId> devices = deviceOption.resolveDevices(source, officeId);
            FleetStatus fleet = FleetStatus.readAfterHandovers(source);
            RelayCommands commands = new RelayCommands(source, fleet);
            // Of several devices, those that are offline retry when they start.
            List<String> connected = DeviceOption.formatKeys(devices).stream()
                    .filter(key -> fleet.findOffice(key)
                            .filter(OfficeStatus::connected)
                            .isPresent())
                    .toList();
            List<String> keys = new ArrayList<>(devices.isEmpty() ? commands.retryParked(null) : List.of());
            for (String key : connected.isEmpty() ? DeviceOption.formatKeys(devices) : connected) {
                keys.addAll(commands.retryParked(key));
            }
            List<String> officeIds =
                    keys.stream().map(key -> DeviceId.parseKey(key).toString()).toList();
            printResult(
                    Map.of("offices", officeIds),
                    officeIds.isEmpty()
                            ? "No office is connected."
                            : "Requested a retry at " + Formats.formatCount(officeIds.size(), "office") + ".");
            return officeIds.isEmpty() ? ExitCode.SOFTWARE : ExitCode.OK;
        }
    }
}
