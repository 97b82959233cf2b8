package dev.slicerelay.capture;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UnreadableRows;
import dev.slicerelay.rules.VirtualColumns;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Reads rows of a source table as images. A row whose virtual column fails becomes one of {@link UnreadableRows}. */
public final class RowStream {

    private RowStream() {}

    /** Streams the rows of {@code fromClause}, which calls the table {@code member} and ends with a WHERE condition. */
    public static void streamRows(
            Connection connection, Schema schema, int tableIndex, String fromClause, Consumer<byte[]> images)
            throws SQLException {
        streamRows(
                connection,
                schema,
                tableIndex,
                column -> "member." + Statements.quoteIdentifier(column.name()),
                fromClause,
                "",
                images);
    }

    /** Reads each column through the expression that {@code valueOf} returns. {@code orderClause} may be empty. */
    public static void streamRows(
            Connection connection,
            Schema schema,
            int tableIndex,
            Function<Column, String> valueOf,
            String fromClause,
            String orderClause,
            Consumer<byte[]> images)
            throws SQLException {
        Table table = schema.getTable(tableIndex);
        Map<Column, String> failureTests = VirtualColumns.INSTALLED.readFailureTests(
                connection, VirtualColumns.readColumns(connection, table), fromClause);
        String query = table.getSourceColumns().stream()
                .map(column -> VirtualColumns.formatValue(valueOf.apply(column), failureTests.get(column)))
                .collect(Collectors.joining(", ", "SELECT ", " FROM " + fromClause));
        CopyText parser = CopyText.forSourceRows(schema, tableIndex);
        if (failureTests.isEmpty()) {
            copyRows(connection, parser, query + orderClause, images);
            return;
        }
        String hasFailure = "(" + String.join(" OR ", failureTests.values()) + ")";
        copyRows(connection, parser, query + " AND NOT " + hasFailure + orderClause, images);
        copyRows(
                connection,
                parser,
                query + " AND " + hasFailure + orderClause,
                image -> images.accept(UnreadableRows.markImage(image)));
    }

    private static void copyRows(Connection connection, CopyText parser, String query, Consumer<byte[]> images)
            throws SQLException {
        CopyOut copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + query + ") TO STDOUT");
        for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
            images.accept(parser.parseLine(line));
        }
    }
}
