package dev.slicerelay.cli;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.KeyText;
import dev.slicerelay.admin.OfficeIds;
import dev.slicerelay.admin.OfficeLedger;
import dev.slicerelay.admin.RelayCommands;
import dev.slicerelay.capture.Installation;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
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

    @Option(
            names = "--table",
            paramLabel = "TABLE",
            description = "List the keys in this table. Default: count the rows of each table.")
    private @Nullable String tableName;

    @Override
    int runCommand(Source source) throws SQLException, IOException {
        String resolvedId = OfficeIds.resolveId(source, officeId);
        FleetStatus fleet = FleetStatus.read(source);
        if (tableName == null) {
            printCounts(source, fleet, resolvedId);
        } else {
            Schema schema = Installation.readDefinitions(source).active().getOfficeSchema();
            printKeys(
                    source,
                    fleet,
                    resolvedId,
                    schema.getTable(schema.resolveTable(tableName)).getDisplayName());
        }
        return ExitCode.OK;
    }

    private void printCounts(Source source, FleetStatus fleet, String resolvedId) throws SQLException, IOException {
        Position position = fleet.getPosition(resolvedId);
        OfficeLedger ledger;
        try (Progress _ = startProgress("Counting rows")) {
            RelayCommands commands = new RelayCommands(source, fleet);
            ledger = OfficeLedger.read(
                    source, fleet, resolvedId, commands.countLedgerRows(resolvedId, position), commands.listTables());
        }
        TextTable table = new TextTable("TABLE", "ROWS", "PARKED", "HELD", "RETAINED");
        ledger.tables()
                .forEach(counts -> table.addRow(
                        counts.table(),
                        counts.rowCount(),
                        counts.parkedCount(),
                        counts.heldCount(),
                        counts.retainedCount()));
        printResult(
                ledger,
                "Office " + Formats.escapeControls(resolvedId) + " holds "
                        + Formats.formatCount(ledger.rowCount(), "row") + " at horizon " + ledger.horizon() + ".\n\n"
                        + table);
    }

    private void printKeys(Source source, FleetStatus fleet, String resolvedId, String table)
            throws SQLException, IOException {
        if (isJson()) {
            JsonArrayWriter array = new JsonArrayWriter(getOutput());
            OfficeLedger.scanKeys(source, fleet, resolvedId, table, key -> array.writeElement(KeyText.formatKey(key)));
            array.writeEnd();
        } else {
            OfficeLedger.scanKeys(
                    source,
                    fleet,
                    resolvedId,
                    table,
                    key -> getOutput().print(Formats.escapeControls(KeyText.formatKey(key)) + "\n"));
        }
    }
}
