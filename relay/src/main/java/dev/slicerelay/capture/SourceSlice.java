package dev.slicerelay.capture;

import dev.slicerelay.model.RowReader;
import dev.slicerelay.protocol.RowSource;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.SliceQuery;
import dev.slicerelay.source.LockWatchdog;
import dev.slicerelay.source.Source;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;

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
            RowReader row = new RowReader(definition.schema().getTable(table).columns());
            try {
                RowStream.streamRows(
                        connection,
                        definition.schema(),
                        table,
                        query::formatValue,
                        query.getFromClause(table),
                        image -> consumer.accept(row.wrap(image)));
            } catch (SQLException e) {
                throw new IllegalStateException("cannot read the slice at the source: " + e.getMessage(), e);
            }
        };
    }
}
