package dev.slicerelay.capture.rows;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.RowSource;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.catalog.VirtualColumns;
import dev.slicerelay.rules.query.SliceQuery;
import dev.slicerelay.source.LockWatchdog;
import dev.slicerelay.source.Source;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Reads an office's slice from the source's tables. It needs no horizon, so it also works before a history is accepted. */
public final class SourceSlice {
    private SourceSlice() {}

    /** Calls {@code reader} with the rows of one snapshot, which are valid during the call. */
    public static void readSlice(Source source, Definition definition, String officeId, Consumer<RowSource> reader)
            throws SQLException {
        try (Connection connection = source.openConnection()) {
            connection.setNetworkTimeout(Runnable::run, 0);
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            connection.setAutoCommit(false);
            LockWatchdog.runWatched(source, connection, LockWatchdog.DEFAULT_WAIT_LIMIT, _ -> {
                reader.accept(evaluateSlice(connection, definition, officeId, SliceQuery.readClock(connection)));
                connection.rollback();
                return true;
            });
        }
    }

    /** Returns the slice in the transaction of {@code connection}, as {@link SliceQuery#evaluate} requires it. */
    public static RowSource evaluateSlice(Connection connection, Definition definition, String officeId, long nowMicros)
            throws SQLException {
        SliceQuery query = SliceQuery.evaluate(connection, definition, officeId, nowMicros);
        return (table, consumer) -> {
            Table layout = definition.schema().getTable(table);
            try {
                RowStream.streamRows(
                        connection,
                        definition.schema(),
                        table,
                        query::formatValue,
                        query.getFromClause(table),
                        layout.hasSyntheticKey() ? formatOrderClause(connection, layout, query) : "",
                        createImageConsumer(layout, consumer));
            } catch (SQLException e) {
                throw new IllegalStateException("cannot read the slice at the source: " + e.getMessage(), e);
            }
        };
    }

    /** Returns an order in which rows with equal images are adjacent. The other columns determine the virtual ones. */
    private static String formatOrderClause(Connection connection, Table table, SliceQuery query) throws SQLException {
        return table.getSourceColumns().stream()
                .filter(Predicate.not(VirtualColumns.readColumns(connection, table)::contains))
                .map(column -> switch (column.kind()) {
                    case NUMERIC -> "trim_scale(" + query.formatValue(column) + ")";
                    case PADDED_TEXT -> query.formatValue(column) + "::text";
                    default -> query.formatValue(column);
                })
                .collect(Collectors.joining(", ", " ORDER BY ROW(", ")::text COLLATE \"C\""));
    }

    /** With a {@link SyntheticKey}, the result numbers each run of equal images. */
    private static Consumer<byte[]> createImageConsumer(Table table, Consumer<Row> consumer) {
        RowReader row = new RowReader(table.columns());
        if (!table.hasSyntheticKey()) {
            return image -> consumer.accept(row.wrap(image));
        }
        RowReader previous = new RowReader(table.columns());
        int[] runLength = new int[1];
        return image -> {
            runLength[0] = Arrays.equals(image, previous.getArray()) ? runLength[0] + 1 : 1;
            consumer.accept(row.wrap(SyntheticKey.numberImage(previous.wrap(image), runLength[0])));
        };
    }
}
