package dev.slicerelay.writes;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.delivery.ComparedOffice;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.AppliedWrite;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The applied writes of one office that a restored source lacks, and that the office sends again once the history is accepted. */
public final class LostWrites {
    private final List<AppliedWrite> writes;

    /** The id of the table and the text of the key, for each row that a write has inserted or updated. */
    private final Set<List<?>> writtenRows = new HashSet<>();

    private LostWrites(List<AppliedWrite> writes, Schema schema) {
        this.writes = writes;
        writes.forEach(write -> addRows(write, schema));
    }

    /** Asks {@code office}, which has {@code schema}, and changes nothing. */
    public static LostWrites findWrites(Source source, String officeId, ComparedOffice office, Schema schema)
            throws SQLException {
        if (ReceiptTable.findTable(schema).isEmpty()) {
            return new LostWrites(List.of(), schema);
        }
        List<AppliedWrite> candidates =
                AppliedWrite.decodeList(office.requestAnswer(ComparisonQuery.forLostWrites(readEpochEnds(source))));
        Set<UUID> keptKeys = new HashSet<>();
        try (Connection connection = source.getConnection()) {
            if (SourceFormat.readFormat(connection).isAtLeast(SourceFormat.V7)) {
                String[] keys = candidates.stream()
                        .map(write ->
                                WriteKeys.computeKey(officeId, write.writeId()).toString())
                        .toArray(String[]::new);
                keptKeys.addAll(Sql.queryRows(
                        connection, WriteLog.getSql("read-log.sql"), row -> row.getObject(1, UUID.class), (Object)
                                keys));
            }
        }
        return new LostWrites(
                candidates.stream()
                        .filter(write -> !keptKeys.contains(WriteKeys.computeKey(officeId, write.writeId())))
                        .toList(),
                schema);
    }

    /** The last epoch of a restored dump has not ended yet, although the source lacks its later horizons. */
    private static List<Position> readEpochEnds(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            long lastHorizon = Sql.queryLong(connection, "SELECT coalesce(max(number), 0) FROM slicerelay.horizon");
            return Installation.readHistory(connection).listEpochEnds().stream()
                    .map(end -> new Position(end.epoch(), Math.min(end.horizon(), lastHorizon), 0))
                    .toList();
        }
    }

    private void addRows(AppliedWrite write, Schema schema) {
        List<Operation> operations;
        JsonNode results;
        try {
            operations = OperationParser.parseOperations(write.operations());
            results = OperationParser.parseJson(write.result());
        } catch (RejectedException _) {
            // The write is still listed.
            return;
        }
        for (int index = 0; index < operations.size(); index++) {
            JsonNode result = results.path(index);
            if (operations.get(index).kind() != Operation.Kind.CALL) {
                NameScope.findMatch(
                                operations.get(index).target(),
                                schema.tables(),
                                table -> List.of(table.getDisplayName(), "public." + table.getDisplayName()))
                        .ifPresent(table -> writtenRows.add(List.of(
                                table.id(),
                                table.getColumns(table.keyColumns()).stream()
                                        .map(column ->
                                                result.path(column.name()).asText())
                                        .toList())));
            }
        }
    }

    public List<AppliedWrite> getWrites() {
        return writes;
    }

    /** Returns whether one of the writes has inserted or updated the row with {@code key}. */
    public boolean hasWrittenRow(Table table, List<String> key) {
        return writtenRows.contains(List.of(table.id(), key));
    }
}
