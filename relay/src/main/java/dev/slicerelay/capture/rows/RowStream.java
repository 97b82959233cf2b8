package dev.slicerelay.capture.rows;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UnreadableRows;
import dev.slicerelay.rules.catalog.VirtualColumns;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Reads rows of a source table as images. A row with a failing virtual column or {@link UntranslatableText} becomes one of {@link UnreadableRows}. */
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
        boolean escapesText = UntranslatableText.isPossible(connection);
        Function<Column, String> outputOf =
                escapesText ? column -> UntranslatableText.formatEscape(column, valueOf.apply(column)) : valueOf;
        String query = table.getSourceColumns().stream()
                .map(column -> VirtualColumns.formatValue(outputOf.apply(column), failureTests.get(column)))
                .collect(Collectors.joining(", ", "SELECT ", " FROM " + fromClause));
        CopyText parser = CopyText.forSourceRows(schema, tableIndex);
        Consumer<byte[]> lines = line -> images.accept(
                escapesText
                        ? UntranslatableText.markIfEscaped(parser.parseLine(line), line, line.length)
                        : parser.parseLine(line));
        if (failureTests.isEmpty()) {
            copyRows(connection, query + orderClause, lines);
            return;
        }
        String hasFailure = "(" + String.join(" OR ", failureTests.values()) + ")";
        copyRows(connection, query + " AND NOT " + hasFailure + orderClause, lines);
        copyRows(
                connection,
                query + " AND " + hasFailure + orderClause,
                line -> images.accept(UnreadableRows.markImage(parser.parseLine(line))));
    }

    private static void copyRows(Connection connection, String query, Consumer<byte[]> lines) throws SQLException {
        CopyOut copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + query + ") TO STDOUT");
        for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
            lines.accept(line);
        }
    }
}
