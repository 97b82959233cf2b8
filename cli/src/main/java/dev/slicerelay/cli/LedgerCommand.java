package dev.slicerelay.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.KeyText;
import dev.slicerelay.admin.OfficeLedger;
import dev.slicerelay.admin.RelayCommands;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "ledger",
        description = {
            "Show what the ledger says an office holds.",
            "That is its slice at its applied horizon, corrected by its parked, held and retained rows."
        },
        footer = {"  slicerelay ledger --office 7", "  slicerelay ledger --office 7 --table invoice"})
final class LedgerCommand extends SourceCommand {
    @Option(names = "--office", required = true, paramLabel = "ID", description = "The office, connected or not.")
    private String officeId;

    @Mixin
    private DeviceOption deviceOption;

    @Option(
            names = "--table",
            paramLabel = "TABLE",
            description = "List the keys in this table. Default: count the rows of each table.")
    private @Nullable String tableName;

    @Override
    int runCommand(Source source) throws SQLException, IOException {
        List<DeviceId> devices = deviceOption.resolveDevices(source, officeId);
        FleetStatus fleet = FleetStatus.read(source);
        if (tableName == null) {
            printCounts(source, fleet, devices);
        } else {
            Schema schema = Installation.readDefinitions(source).active().getOfficeSchema();
            printKeys(
                    source,
                    fleet,
                    devices,
                    schema.getTable(schema.resolveTable(tableName)).getDisplayName());
        }
        return ExitCode.OK;
    }

    /** The ledger of an office with several devices: that of the first, and then each. */
    private record DeviceLedgers(@JsonUnwrapped OfficeLedger first, List<OfficeLedger> devices) {}

    private void printCounts(Source source, FleetStatus fleet, List<DeviceId> devices)
            throws SQLException, IOException {
        List<OfficeLedger> ledgers = new ArrayList<>();
        StringJoiner text = new StringJoiner("\n");
        try (Progress _ = startProgress("Counting rows")) {
            RelayCommands commands = new RelayCommands(source, fleet);
            for (DeviceId device : devices) {
                String key = device.formatKey();
                ledgers.add(OfficeLedger.read(
                        source,
                        fleet,
                        device,
                        commands.countLedgerRows(key, fleet.getPosition(key)),
                        commands.listTables()));
                text.add(formatLedger(device, ledgers.getLast()));
            }
        }
        printResult(
                ledgers.size() == 1 ? ledgers.getFirst() : new DeviceLedgers(ledgers.getFirst(), ledgers),
                text.toString());
    }

    private static String formatLedger(DeviceId device, OfficeLedger ledger) {
        TextTable table = new TextTable("TABLE", "ROWS", "PARKED", "HELD", "RETAINED");
        ledger.tables()
                .forEach(counts -> table.addRow(
                        counts.table(),
                        counts.rowCount(),
                        counts.parkedCount(),
                        counts.heldCount(),
                        counts.retainedCount()));
        return "Office " + Formats.escapeControls(device.toString()) + " holds "
                + Formats.formatCount(ledger.rowCount(), "row") + " at horizon " + ledger.horizon() + ".\n\n" + table;
    }

    private void printKeys(Source source, FleetStatus fleet, List<DeviceId> devices, String table)
            throws SQLException, IOException {
        if (isJson()) {
            JsonArrayWriter array = new JsonArrayWriter(getOutput());
            scanKeys(source, fleet, devices, table, array::writeElement);
            array.writeEnd();
        } else {
            scanKeys(source, fleet, devices, table, key -> getOutput().print(Formats.escapeControls(key) + "\n"));
        }
    }

    /** Passes each key that any of {@code devices} holds to {@code consumer}, once. */
    private static void scanKeys(
            Source source, FleetStatus fleet, List<DeviceId> devices, String table, Consumer<String> consumer)
            throws SQLException, IOException {
        Set<String> listedKeys = new HashSet<>();
        for (DeviceId device : devices) {
            OfficeLedger.scanKeys(source, fleet, device, table, values -> {
                String key = KeyText.formatKey(values);
                if (devices.size() == 1 || listedKeys.add(key)) {
                    consumer.accept(key);
                }
            });
        }
    }
}
