package dev.slicerelay.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What an office holds: its slice at its applied horizon, corrected by its parked, held and retained rows. */
public record OfficeLedger(
        String office,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String device,
        long horizon,
        long rowCount,
        List<TableCounts> tables) {
    /** The rows that the office holds in one table, and the table's exceptions. */
    public record TableCounts(String table, long rowCount, long parkedCount, long heldCount, long retainedCount) {
        private TableCounts addException(ExceptionEntry entry) {
            return new TableCounts(
                    table,
                    rowCount + entry.countAddedRows(),
                    parkedCount + (entry.state() == ExceptionEntry.State.PARKED ? 1 : 0),
                    heldCount + (entry.state() == ExceptionEntry.State.HELD ? 1 : 0),
                    retainedCount + (entry.state() == ExceptionEntry.State.RETAINED ? 1 : 0));
        }
    }

    /** Corrects {@code sliceCounts}, the result of {@link RelayOperations#countLedgerRows}. */
    public static OfficeLedger read(
            Source source, FleetStatus fleet, DeviceId device, Map<String, Long> sliceCounts, TableIds tableIds)
            throws SQLException {
        Map<String, TableCounts> tables = new TreeMap<>();
        sliceCounts.forEach((table, rowCount) -> tables.put(table, new TableCounts(table, rowCount, 0, 0, 0)));
        scanExceptions(
                source,
                fleet,
                device,
                tableIds,
                (table, entry) -> tables.computeIfPresent(table, (_, counts) -> counts.addException(entry)));
        return new OfficeLedger(
                device.officeId(),
                device.findName(),
                fleet.getPosition(device.formatKey()).horizon(),
                tables.values().stream().mapToLong(TableCounts::rowCount).sum(),
                List.copyOf(tables.values()));
    }

    /** Passes each key that the office holds in {@code table}, a display name, to {@code consumer}. */
    public static void scanKeys(
            Source source, FleetStatus fleet, DeviceId device, String table, Consumer<List<String>> consumer)
            throws SQLException, IOException {
        Map<List<String>, ExceptionEntry.Effect> effects = new LinkedHashMap<>();
        RelayCommands commands = new RelayCommands(source, fleet);
        scanExceptions(source, fleet, device, commands.listTables(), (entryTable, entry) -> {
            if (entryTable.equals(table)) {
                if (ExceptionEntry.exceedsTextLength(entry.key())) {
                    throw new IllegalStateException("office " + device + " has a parked, held or retained row in table "
                            + table + " whose key exceeds " + ExceptionEntry.MAX_TEXT_LENGTH + " characters");
                }
                effects.put(entry.key(), entry.effect());
            }
        });
        commands.listLedgerKeys(device.formatKey(), fleet.getPosition(device.formatKey()), table, key -> {
            if (effects.remove(key) != ExceptionEntry.Effect.MISSING) {
                consumer.accept(key);
            }
        });
        effects.values().removeIf(effect -> effect == ExceptionEntry.Effect.MISSING);
        effects.keySet().forEach(consumer);
    }

    /** A connected office sends its list at once, whereas the counts of one that keeps refusing rows need never agree. */
    private static void scanExceptions(
            Source source,
            FleetStatus fleet,
            DeviceId device,
            TableIds tableIds,
            BiConsumer<String, ExceptionEntry> consumer)
            throws SQLException {
        boolean isOffline = fleet.findOffice(device.formatKey())
                .filter(office -> !office.connected())
                .isPresent();
        OfficeExceptions.scanRenamedEntries(source, device.formatKey(), isOffline, tableIds, consumer)
                .ifPresent(reason -> {
                    throw new IllegalStateException(reason);
                });
    }
}
