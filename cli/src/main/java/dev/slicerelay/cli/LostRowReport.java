package dev.slicerelay.cli;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.KeyText;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.admin.RelayCommands;
import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The result of {@code accept-history --dry-run}. {@code skipped} has the offices that are not running. */
record LostRowReport(List<OfficeRows> offices, List<String> skipped) {
    /** Each comparison evaluates a slice at the source, so this limits the load on it. */
    private static final int CONCURRENT_OFFICE_COUNT = 8;

    record LostRow(String table, String key, RelayOperations.DifferenceKind kind) {}

    record LostColumn(String table, String column) {}

    record ResentWrite(String writeId, String operations) {}

    record ResentRow(String table, String key) {}

    /** {@code error} is empty if the office was compared. {@code rows} omits the {@code resentRows}, which {@code resentWrites} restore. */
    record OfficeRows(
            String office,
            List<LostRow> rows,
            List<String> tables,
            List<LostColumn> columns,
            List<ResentWrite> resentWrites,
            List<ResentRow> resentRows,
            String error) {}

    /** Compares {@code officeIds} with the source or, if it is empty, every office that is in contact with a relay. */
    static LostRowReport readReport(Source source, List<DeviceId> officeIds) throws SQLException {
        FleetStatus fleet = FleetStatus.read(source);
        RelayCommands relays = new RelayCommands(source, fleet);
        List<DeviceId> selectedIds = officeIds.isEmpty()
                ? fleet.offices().stream()
                        .filter(OfficeStatus::hasRecentContact)
                        .map(OfficeStatus::toDeviceId)
                        .toList()
                : officeIds;
        return new LostRowReport(
                selectedIds.stream()
                        .gather(Gatherers.mapConcurrent(CONCURRENT_OFFICE_COUNT, id -> readOffice(relays, id)))
                        .toList(),
                fleet.offices().stream()
                        .filter(office -> officeIds.isEmpty() && office.state() != OfficeStatus.State.REVOKED)
                        .map(OfficeStatus::toDeviceId)
                        .filter(id -> !selectedIds.contains(id))
                        .map(DeviceId::toString)
                        .toList());
    }

    private static OfficeRows readOffice(RelayCommands relays, DeviceId device) {
        try {
            List<LostRow> rows = new ArrayList<>();
            List<String> tables = new ArrayList<>();
            List<LostColumn> columns = new ArrayList<>();
            List<ResentWrite> writes = new ArrayList<>();
            List<ResentRow> writtenRows = new ArrayList<>();
            for (RelayOperations.Difference lost : relays.findLostRows(device.formatKey())) {
                switch (lost.kind()) {
                    case EXTRA_TABLE -> tables.add(lost.table());
                    case EXTRA_COLUMN ->
                        columns.add(new LostColumn(lost.table(), lost.key().getFirst()));
                    case RESENT_WRITE ->
                        writes.add(new ResentWrite(
                                lost.key().getFirst(), lost.key().getLast()));
                    case RESENT_ROW -> writtenRows.add(new ResentRow(lost.table(), KeyText.formatKey(lost.key())));
                    case MISSING, EXTRA, CHANGED ->
                        rows.add(new LostRow(lost.table(), KeyText.formatKey(lost.key()), lost.kind()));
                }
            }
            rows.sort(Comparator.comparing(LostRow::table)
                    .thenComparingInt(row -> row.key().length())
                    .thenComparing(LostRow::key));
            return new OfficeRows(device.toString(), rows, tables, columns, writes, writtenRows, "");
        } catch (IOException e) {
            return new OfficeRows(
                    device.toString(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    String.valueOf(e.getMessage()));
        }
    }

    boolean hasComparedOffices() {
        return !offices.isEmpty()
                && offices.stream().allMatch(office -> office.error().isEmpty());
    }

    private static String formatResentWrites(OfficeRows office) {
        if (office.resentWrites().isEmpty()) {
            return "";
        }
        TextTable writes = new TextTable("WRITE");
        office.resentWrites().forEach(write -> writes.addRow(write.writeId()));
        TextTable rows = new TextTable("TABLE", "KEY");
        office.resentRows().forEach(row -> rows.addRow(row.table(), row.key()));
        return "The office will send "
                + Formats.formatCount(office.resentWrites().size(), "lost write")
                + " again. Do not copy their rows back.\n" + writes + rows;
    }

    String formatText() {
        StringBuilder text = new StringBuilder(offices.isEmpty() ? "No office is connected.\n" : "");
        for (OfficeRows office : offices) {
            TextTable table = new TextTable("TABLE", "KEY", "DIFFERENCE");
            office.rows().forEach(row -> table.addRow(row.table(), row.key(), row.kind()));
            String summary = office.error().isEmpty()
                    ? Formats.formatCount(office.rows().size(), "row") + " would be removed or overwritten"
                    : "not compared: " + office.error();
            text.append(Formats.escapeControls("Office " + office.office() + ": " + summary))
                    .append('\n');
            Stream.concat(
                            office.tables().stream().map(name -> "Table " + name),
                            office.columns().stream()
                                    .map(lost -> "Column " + lost.column() + " of table " + lost.table()))
                    .forEach(object -> text.append(
                            Formats.escapeControls(object + " would be removed").indent(2)));
            text.append(table.toString().indent(2))
                    .append(formatResentWrites(office).indent(2));
        }
        if (!skipped.isEmpty()) {
            text.append("Skipped, because not connected: ")
                    .append(Formats.formatList(skipped))
                    .append('\n');
        }
        return text.append("Nothing was changed.").toString();
    }
}
