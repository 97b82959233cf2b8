package dev.slicerelay.cli;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.KeyText;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.admin.OfficeWaiter;
import dev.slicerelay.admin.RelayCommands;
import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.status.PendingDefinition;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = {
            "Compare what offices really hold with their slices at the source.",
            "Exits with 1 if a difference remains, a foreign key is unmet, or an office could not be compared."
        },
        footer = {"  slicerelay verify", "  slicerelay verify --office 7 --repair"})
final class VerifyCommand extends SourceCommand {
    /** Each comparison evaluates a slice at the source, so this limits the load on it. */
    private static final int CONCURRENT_OFFICE_COUNT = 4;

    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(20);

    @Option(
            names = "--office",
            paramLabel = "ID",
            description = "An office to verify. Repeatable. Default: all running offices.")
    private List<String> officeIds = new ArrayList<>();

    @Mixin
    private DeviceOption deviceOption;

    @Option(names = "--repair", description = "Wait until the rows that differ are corrected, and then exit with 0.")
    private boolean repair;

    private enum Outcome {
        EXACT,
        REPAIRED,
        DIFFERENT,
        FAILED
    }

    private record RowDifference(String table, String key, RelayOperations.DifferenceKind kind, boolean inRelay) {}

    private record OfficeResult(
            String office,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String device,

            Outcome result,
            long rowCount,
            long exceptionCount,
            long differenceCount,
            List<RowDifference> differences,
            String error) {
        static OfficeResult ofFailure(DeviceId id, String error) {
            return new OfficeResult(id.officeId(), id.findName(), Outcome.FAILED, 0, 0, 0, List.of(), error);
        }

        DeviceId toDeviceId() {
            return new DeviceId(office, requireNonNullElse(device, ""));
        }

        boolean matchesSlice() {
            return result == Outcome.EXACT || result == Outcome.REPAIRED;
        }
    }

    private record Result(boolean exact, List<OfficeResult> offices, List<String> skipped, List<Warning> warnings) {}

    @Override
    int runCommand(Source source) throws SQLException, InterruptedException {
        Installation.requireInstalled(source);
        awaitActivation(source);
        FleetStatus fleet = FleetStatus.readAfterHandovers(source);
        RelayCommands relays = new RelayCommands(source, fleet);
        List<DeviceId> namedIds = deviceOption.resolveDevices(source, officeIds);
        List<DeviceId> selectedIds = officeIds.isEmpty() ? listOffices(fleet, true) : namedIds;
        List<OfficeResult> compared = new ArrayList<>();
        List<OfficeResult> results;
        try (Progress progress = startProgress("Verifying " + Formats.formatCount(selectedIds.size(), "office"))) {
            selectedIds.stream()
                    .gather(Gatherers.mapConcurrent(CONCURRENT_OFFICE_COUNT, id -> verifyOffice(relays, fleet, id)))
                    .forEachOrdered(result -> {
                        compared.add(result);
                        progress.setActivity("Verified " + compared.size() + " of " + selectedIds.size() + " offices");
                    });
            results = failOutdatedOffices(source, compared);
        }
        List<Warning> warnings = listUnmetForeignKeys(FleetStatus.read(source), selectedIds);
        boolean exact =
                !results.isEmpty() && warnings.isEmpty() && results.stream().allMatch(OfficeResult::matchesSlice);
        List<String> skipped = officeIds.isEmpty() ? DeviceOption.formatNames(listOffices(fleet, false)) : List.of();
        printResult(
                new Result(exact, results, skipped, warnings),
                (results.isEmpty()
                                ? "No office is connected.\n"
                                : results.stream().map(this::formatResult).collect(Collectors.joining()))
                        + Formats.formatWarnings(warnings)
                        + (skipped.isEmpty() ? "" : "Skipped, because not connected: " + Formats.formatList(skipped)));
        return exact ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void awaitActivation(Source source) throws SQLException, InterruptedException {
        long deadlineNanos = System.nanoTime() + APPLY_TIMEOUT.toNanos();
        try (Progress progress = startProgress("Reading the state of the rules")) {
            var _ = PendingDefinition.awaitActivation(source, pending -> {
                progress.setActivity(Formats.formatPendingDefinition(pending));
                return System.nanoTime() - deadlineNanos < 0;
            });
        }
    }

    /** An office is compared at its own position, which can match its slice although it cannot apply later changes. */
    private static List<OfficeResult> failOutdatedOffices(Source source, List<OfficeResult> results)
            throws SQLException, InterruptedException {
        List<String> matchingIds = results.stream()
                .filter(OfficeResult::matchesSlice)
                .map(result -> result.toDeviceId().formatKey())
                .toList();
        if (matchingIds.isEmpty()) {
            return results;
        }
        List<String> pendingIds = OfficeWaiter.waitForOffices(source, matchingIds, APPLY_TIMEOUT, _ -> {})
                .pending();
        String error = "it has not applied the latest changes within " + APPLY_TIMEOUT.toSeconds()
                + " s; 'slicerelay status' shows its state";
        return results.stream()
                .map(result -> pendingIds.contains(result.toDeviceId().formatKey())
                        ? OfficeResult.ofFailure(result.toDeviceId(), error)
                        : result)
                .toList();
    }

    private static List<Warning> listUnmetForeignKeys(FleetStatus fleet, List<DeviceId> officeIds) {
        Stream<Warning> officeWarnings = fleet.offices().stream()
                .filter(office -> officeIds.contains(office.toDeviceId()))
                .flatMap(office -> office.warnings().stream()
                        .filter(warning -> warning.kind() == Warning.Kind.FOREIGN_KEY_UNMET)
                        .map(warning -> warning.withReporter("Office " + office.toDeviceId())));
        return Stream.concat(fleet.listWarnings(Warning.Kind.TABLE_AWAITS_INIT).stream(), officeWarnings)
                .toList();
    }

    private static List<DeviceId> listOffices(FleetStatus fleet, boolean running) {
        return fleet.offices().stream()
                .filter(office -> office.running() == running && office.state() != OfficeStatus.State.REVOKED)
                .map(OfficeStatus::toDeviceId)
                .toList();
    }

    private OfficeResult verifyOffice(RelayCommands relays, FleetStatus fleet, DeviceId device) {
        String pauseReason = fleet.findOffice(device.formatKey())
                .map(OfficeStatus::pauseReason)
                .orElse("");
        if (!pauseReason.isEmpty()) {
            return OfficeResult.ofFailure(device, pauseReason);
        }
        if (fleet.pendingDefinition() != null) {
            return OfficeResult.ofFailure(device, fleet.pendingDefinition().formatProgress());
        }
        try {
            RelayOperations.Verification verification = relays.verifyOffice(device.formatKey(), repair);
            Outcome outcomeIfDifferent = verification.repaired() ? Outcome.REPAIRED : Outcome.DIFFERENT;
            return new OfficeResult(
                    device.officeId(),
                    device.findName(),
                    verification.differenceCount() == 0 ? Outcome.EXACT : outcomeIfDifferent,
                    verification.rowCount(),
                    fleet.findOffice(device.formatKey())
                            .map(OfficeStatus::countExceptions)
                            .orElse(0L),
                    verification.differenceCount(),
                    verification.differences().stream()
                            .map(row -> new RowDifference(
                                    row.table(), KeyText.formatKey(row.key()), row.kind(), row.inRelay()))
                            .toList(),
                    "");
        } catch (IOException e) {
            return OfficeResult.ofFailure(device, String.valueOf(e.getMessage()));
        }
    }

    private String formatResult(OfficeResult office) {
        String summary = switch (office.result()) {
            case EXACT -> "exact, " + Formats.formatCount(office.rowCount(), "row");
            case REPAIRED -> "repaired " + Formats.formatCount(office.differenceCount(), "difference");
            case DIFFERENT ->
                Formats.formatCount(office.differenceCount(), "difference")
                        + (office.differences().stream().anyMatch(RowDifference::inRelay)
                                ? "; its relay is rebuilding, so verify again when it is ready"
                                : repair
                                        ? "; it differs again after the repair, so a local trigger or program changes replicated rows"
                                        : "; its relay now repairs it, and --repair waits for that");
            case FAILED -> "not verified: " + office.error();
        };
        TextTable table = new TextTable("TABLE", "KEY", "DIFFERENCE", "AT");
        office.differences()
                .forEach(row -> table.addRow(row.table(), row.key(), row.kind(), row.inRelay() ? "relay" : "office"));
        long omittedCount = office.differenceCount() - office.differences().size();
        return Formats.escapeControls("Office " + office.toDeviceId() + ": " + summary) + "\n"
                + (office.exceptionCount() > 0
                        ? "  except " + Formats.formatCount(office.exceptionCount(), "parked, held or retained row")
                                + "; see: slicerelay parked list\n"
                        : "")
                + table.toString().indent(2)
                + (omittedCount > 0 ? "  ... and " + Formats.formatNumber(omittedCount) + " more\n" : "");
    }
}
