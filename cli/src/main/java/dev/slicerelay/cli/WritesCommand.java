package dev.slicerelay.cli;

import dev.slicerelay.admin.OfficeIds;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Source;
import dev.slicerelay.writes.RejectedWrite;
import dev.slicerelay.writes.RejectedWrites;
import java.sql.SQLException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "writes",
        description =
                "List, retry and discard the office writes that the source has rejected. Works with every relay down.",
        subcommands = {WritesCommand.ListWrites.class, WritesCommand.Retry.class, WritesCommand.Discard.class},
        footer = "  slicerelay writes list --office 7")
final class WritesCommand {
    private WritesCommand() {}

    private record ListedWrite(
            String office,
            String device,
            String writeId,
            String state,
            String rejectedAt,
            String cause,
            String reason,
            @Nullable String serverMessage,
            String operations) {
        static ListedWrite fromWrite(RejectedWrite write) {
            return new ListedWrite(
                    write.officeId(),
                    write.device(),
                    write.write().writeId(),
                    "rejected",
                    write.rejectedAt().truncatedTo(ChronoUnit.SECONDS).toString(),
                    write.cause().getCode(),
                    write.reason(),
                    write.serverMessage(),
                    write.write().operations());
        }
    }

    private static TextTable createTable() {
        return new TextTable("OFFICE", "DEVICE", "WRITE", "REJECTED", "REASON");
    }

    private static void addRow(TextTable table, ListedWrite write) {
        table.addRow(
                write.office,
                write.device,
                write.writeId,
                write.rejectedAt,
                write.reason + (write.serverMessage == null ? "" : ": " + write.serverMessage));
    }

    /** A command on the rejected writes of some offices. */
    abstract static class WriteCommand extends SourceCommand {
        @Option(names = "--office", paramLabel = "ID", description = "One office. Default: all offices.")
        @Nullable
        String officeId;

        @Option(names = "--device", paramLabel = "NAME", description = "One device. Default: all devices.")
        private @Nullable String device;

        abstract int runCommand(Source source, RejectedWrites writes) throws SQLException, InterruptedException;

        @Override
        final int runCommand(Source source) throws SQLException, InterruptedException {
            Installation.requireInstalled(source);
            try (RejectedWrites writes = new RejectedWrites(source)) {
                return runCommand(source, writes);
            }
        }

        final void visitWrites(Source source, RejectedWrites writes, RejectedWrites.Visitor visitor)
                throws SQLException, InterruptedException {
            writes.visitWrites(officeId == null ? null : OfficeIds.resolveId(source, officeId), device, visitor);
        }
    }

    @Command(
            name = "list",
            description =
                    "List rejected writes, oldest first, with the source's own error text. --json adds their operations.",
            footer = {"  slicerelay writes list", "  slicerelay writes list --office 7 --json"})
    static final class ListWrites extends WriteCommand {
        private static final int MAX_TEXT_WRITE_COUNT = 10_000;

        @Override
        int runCommand(Source source, RejectedWrites writes) throws SQLException, InterruptedException {
            if (isJson()) {
                JsonArrayWriter array = new JsonArrayWriter(getOutput());
                visitWrites(source, writes, write -> array.writeElement(ListedWrite.fromWrite(write)));
                array.writeEnd();
                return ExitCode.OK;
            }
            TextTable table = createTable();
            AtomicLong writeCount = new AtomicLong();
            visitWrites(source, writes, write -> {
                if (writeCount.incrementAndGet() <= MAX_TEXT_WRITE_COUNT) {
                    addRow(table, ListedWrite.fromWrite(write));
                }
            });
            getOutput().print(writeCount.get() == 0 ? "No write is rejected.\n" : table.toString());
            if (writeCount.get() > MAX_TEXT_WRITE_COUNT) {
                getOutput()
                        .println("... and " + Formats.formatNumber(writeCount.get() - MAX_TEXT_WRITE_COUNT)
                                + " more; --json lists them all.");
            }
            return ExitCode.OK;
        }
    }

    /** A command that changes the writes which its arguments choose. */
    abstract static class ChangeCommand extends WriteCommand {
        @Parameters(
                paramLabel = "WRITE_ID",
                arity = "0..*",
                description = "The writes, by the ids that 'writes list' shows.")
        private List<String> writeIds = new ArrayList<>();

        @Option(names = "--all", description = "Every rejected write, or every one of --office and --device.")
        private boolean all;

        final void visitChosenWrites(Source source, RejectedWrites writes, RejectedWrites.Visitor visitor)
                throws SQLException, InterruptedException {
            if (all == !writeIds.isEmpty()) {
                throw new ConfigurationException("give either the ids of the writes, or --all");
            }
            if (all) {
                visitWrites(source, writes, visitor);
                return;
            }
            Set<String> chosenIds = new LinkedHashSet<>(writeIds);
            List<RejectedWrite> chosen = new ArrayList<>();
            visitWrites(source, writes, write -> {
                if (chosenIds.contains(write.write().writeId())) {
                    chosen.add(write);
                }
            });
            chosenIds.forEach(writeId -> requireOneOffice(writeId, chosen));
            for (RejectedWrite write : chosen) {
                visitor.visitWrite(write);
            }
        }

        private static void requireOneOffice(String writeId, List<RejectedWrite> chosen) {
            Set<String> officeIds = chosen.stream()
                    .filter(write -> write.write().writeId().equals(writeId))
                    .map(RejectedWrite::officeId)
                    .collect(Collectors.toSet());
            if (officeIds.size() != 1) {
                throw new ConfigurationException(
                        officeIds.isEmpty()
                                ? "no rejected write has the id '" + writeId + "'; 'slicerelay writes list' shows them"
                                : officeIds.size() + " offices have a rejected write with the id '" + writeId
                                        + "'; choose one with --office");
            }
        }
    }

    @Command(
            name = "retry",
            description = {
                "Decide rejected writes again, oldest first, under the present rules and rows. Exits 1 if one stays rejected.",
                "A retry accepts the doubt behind expired, reused_write_id, unproven_reference, lost_key, lost_schema and dropped_column."
            },
            footer = {"  slicerelay writes retry 5f0c1e2ab37d4c90", "  slicerelay writes retry --office 7 --all"})
    static final class Retry extends ChangeCommand {
        @Override
        int runCommand(Source source, RejectedWrites writes) throws SQLException, InterruptedException {
            AtomicLong appliedCount = new AtomicLong();
            List<ListedWrite> rejected = new ArrayList<>();
            visitChosenWrites(
                    source,
                    writes,
                    write -> writes.retryWrite(write)
                            .ifPresentOrElse(
                                    again -> rejected.add(ListedWrite.fromWrite(again)),
                                    appliedCount::incrementAndGet));
            TextTable table = createTable();
            rejected.forEach(write -> addRow(table, write));
            printResult(
                    Map.of("applied", appliedCount.get(), "rejected", rejected),
                    "Applied " + Formats.formatCount(appliedCount.get(), "write") + "."
                            + (rejected.isEmpty() ? "" : " Still rejected:\n" + table));
            return rejected.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    @Command(
            name = "discard",
            description = "Delete rejected writes from the source and from their outboxes. They are never applied.",
            footer = {"  slicerelay writes discard 5f0c1e2ab37d4c90", "  slicerelay writes discard --office 7 --all"})
    static final class Discard extends ChangeCommand {
        @Override
        int runCommand(Source source, RejectedWrites writes) throws SQLException, InterruptedException {
            AtomicLong discardedCount = new AtomicLong();
            visitChosenWrites(source, writes, write -> discardedCount.addAndGet(writes.discardWrite(write) ? 1 : 0));
            printResult(
                    Map.of("discarded", discardedCount.get()),
                    "Discarded " + Formats.formatCount(discardedCount.get(), "write") + ".");
            return ExitCode.OK;
        }
    }
}
