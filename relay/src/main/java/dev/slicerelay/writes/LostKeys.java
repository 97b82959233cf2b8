package dev.slicerelay.writes;

import static dev.slicerelay.writes.Rejection.quoteText;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.WriteRules.ColumnId;
import dev.slicerelay.rules.WriteRules.SequencedColumn;
import dev.slicerelay.source.Sql;
import dev.slicerelay.writes.WritePlan.OperationResult;
import dev.slicerelay.writes.WritePlan.ResultField;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Translates the keys in a write that was made in a history which the source has lost. A restore rewinds sequences, so such a key may
 * now belong to another row.
 *
 * <p>If the office's own write generated the key, that write has been applied again, and its new key replaces the lost one. A key at or
 * below its sequence's watermark, which relays store twice a second, precedes the restored backup and keeps its meaning. Any other key
 * from a sequence is rejected.
 */
final class LostKeys {
    /** Any database can store such text, and a generated key is no longer. */
    private static final Pattern STORABLE_KEY = Pattern.compile("[ -~]{1,200}");

    private static final Pattern INTEGER = Pattern.compile("\\s*\\+?\\d{1,18}\\s*");

    private final Connection connection;
    private final List<SequencedColumn> sequencedColumns;

    /** The values of a sequence that the lost history and the present one may both have generated. */
    private record Range(long watermark, long lastValue) {}

    LostKeys(Connection connection, List<SequencedColumn> sequencedColumns) {
        this.connection = connection;
        this.sequencedColumns = sequencedColumns;
    }

    static void recordWatermarks(Connection connection, SourceRules rules) throws SQLException {
        List<SequencedColumn> columns = rules.rules().sequencedColumns();
        Sql.executeUpdate(
                connection,
                WriteLog.getSql("record-watermarks.sql"),
                columns.stream().mapToLong(column -> column.column().tableId()).toArray(),
                columns.stream().mapToInt(column -> column.column().columnId()).toArray(),
                columns.stream().mapToLong(SequencedColumn::sequenceId).toArray(),
                rules.epoch());
    }

    /** Stores the values of {@code result} in place of those that the same write produced as {@code lostResult}. */
    void recordKeys(String officeId, WritePlan plan, JsonNode result, String lostResult) throws SQLException {
        JsonNode lost;
        try {
            lost = OperationParser.parseJson(lostResult);
        } catch (RejectedException _) {
            return;
        }
        for (int index = 0; index < plan.operations().size(); index++) {
            OperationResult operation = plan.operations().get(index);
            for (ResultField field : operation.fields()) {
                String lostValue = lost.path(index).path(field.name()).asText("");
                String value = result.path(index).path(field.name()).asText("");
                if (operation.tableId() != 0 && STORABLE_KEY.matcher(lostValue).matches() && !value.isEmpty()) {
                    Sql.executeUpdate(
                            connection,
                            WriteLog.getSql("store-remapped-key.sql"),
                            officeId,
                            operation.tableId(),
                            field.columnId(),
                            lostValue,
                            value);
                }
            }
        }
    }

    /** Returns the present value of {@code key}. With {@code isWaived}, a doubtful key stays as it is, and is not rejected. */
    String translateKey(String officeId, Position position, Argument.PossibleKey key, boolean isWaived)
            throws SQLException {
        Map<ColumnId, String> remapped = readRemappedKeys(officeId, position, key.value());
        if (key.origins().size() == 1 && remapped.containsKey(key.origins().getFirst())) {
            return remapped.getOrDefault(key.origins().getFirst(), key.value());
        }
        if (!isWaived && isDoubtful(position, key, remapped)) {
            throw new RejectedException(
                    Cause.LOST_KEY,
                    "the source has been restored, and the key " + quoteText(key.value())
                            + " may have been generated in the history that it lost");
        }
        return key.value();
    }

    private boolean isDoubtful(Position position, Argument.PossibleKey key, Map<ColumnId, String> remapped)
            throws SQLException {
        boolean hasKnownOrigin = key.origins().size() == 1;
        if (!hasKnownOrigin && remapped.values().stream().anyMatch(value -> !value.equals(key.value()))) {
            return true;
        }
        if (!INTEGER.matcher(key.value()).matches()) {
            return false;
        }
        long value = Long.parseLong(key.value().strip());
        List<SequencedColumn> columns = sequencedColumns.stream()
                .filter(column -> key.origins().isEmpty() || key.origins().contains(column.column()))
                .filter(column -> !remapped.containsKey(column.column()))
                .toList();
        // A number of unknown meaning is harmless unless it names a row now.
        return readRanges(position, columns).stream()
                .anyMatch(range -> value > range.watermark && (hasKnownOrigin || value <= range.lastValue));
    }

    private Map<ColumnId, String> readRemappedKeys(String officeId, Position position, String lostValue)
            throws SQLException {
        Map<ColumnId, String> values = new HashMap<>();
        if (STORABLE_KEY.matcher(lostValue).matches()) {
            Sql.queryRows(
                            connection,
                            WriteLog.getSql("read-remapped-keys.sql"),
                            row -> Map.entry(new ColumnId(row.getLong(1), row.getInt(2)), row.getString(3)),
                            officeId,
                            lostValue,
                            position.createdMicros())
                    .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
        }
        return values;
    }

    private List<Range> readRanges(Position position, List<SequencedColumn> columns) throws SQLException {
        return Sql.queryRows(
                connection,
                WriteLog.getSql("read-watermarks.sql"),
                row -> new Range(row.getLong(2), row.getLong(1)),
                position.epoch(),
                position.createdMicros(),
                columns.stream().mapToLong(column -> column.column().tableId()).toArray(),
                columns.stream().mapToInt(column -> column.column().columnId()).toArray(),
                columns.stream().mapToLong(SequencedColumn::sequenceId).toArray());
    }
}
