package dev.slicerelay.cli;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.KeyText;
import dev.slicerelay.admin.OfficeExceptions;
import dev.slicerelay.admin.OfficeExceptions.ReportedList;
import dev.slicerelay.admin.OfficeIds;
import dev.slicerelay.admin.RelayCommands;
import dev.slicerelay.capture.Installation;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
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

        private record ListedEntry(
                String office, String table, String key, ExceptionEntry.State state, String reason, String blocker) {}

        @Override
        int runCommand(Source source) throws SQLException {
            Installation.requireInstalled(source);
            String resolvedId = officeId == null ? null : OfficeIds.resolveId(source, officeId);
            if (isJson()) {
                JsonArrayWriter array = new JsonArrayWriter(getOutput());
                var _ = scanEntries(
                        source,
                        resolvedId,
                        (office, entry) -> array.writeElement(new ListedEntry(
                                office,
                                entry.table(),
                                KeyText.formatKey(entry.key()),
                                entry.state(),
                                entry.reason(),
                                entry.blocker())));
                array.writeEnd();
            } else {
                printTable(source, resolvedId);
            }
            return ExitCode.OK;
        }

        /** Returns whether each list is current, and names those that are not. */
        private boolean scanEntries(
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
                            .println("The list of office " + reported.getKey() + " is outdated: it has "
                                    + Formats.formatCount(listedCount, "row") + ", and the office reports "
                                    + Formats.formatNumber(reported.getValue().entryCount()) + ".");
                }
            }
            return isCurrent;
        }

        private void printTable(Source source, @Nullable String resolvedId) throws SQLException {
            TextTable table = new TextTable("OFFICE", "TABLE", "KEY", "STATE", "REASON");
            AtomicLong entryCount = new AtomicLong();
            boolean isCurrent = scanEntries(source, resolvedId, (office, entry) -> {
                if (entryCount.incrementAndGet() <= MAX_TEXT_ENTRY_COUNT) {
                    table.addRow(
                            office,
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

        @Override
        int runCommand(Source source) throws SQLException, IOException, InterruptedException {
            List<String> officeIds = new RelayCommands(source, FleetStatus.readAfterHandovers(source))
                    .retryParked(officeId == null ? null : OfficeIds.resolveId(source, officeId));
            printResult(
                    Map.of("offices", officeIds),
                    officeIds.isEmpty()
                            ? "No office is connected."
                            : "Requested a retry at " + Formats.formatCount(officeIds.size(), "office") + ".");
            return officeIds.isEmpty() ? ExitCode.SOFTWARE : ExitCode.OK;
        }
    }
}
