package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Row;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.ByteStreamWriter;

/** Inserts rows with COPY into a table that stores every value exactly: in binary if every column allows that. */
final class CopyLoader {
    /** The signature, no flags and no header extension. */
    private static final byte[] BINARY_HEADER =
            "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

    private static final byte[] BINARY_TRAILER = {-1, -1};
    private static final int PART_ROW_COUNT = 500;

    private CopyLoader() {}

    static int copyRows(SqlSession session, CopyManager manager, BoundTable table, RowBatch rows) throws SQLException {
        List<Lookup.Match> columns = table.matchColumns(table.getWritableColumns());
        BinaryType[] types = columns.stream()
                .map(column -> BinaryType.findType(column.valueColumn().kind(), column.castType()))
                .filter(Objects::nonNull)
                .toArray(BinaryType[]::new);
        boolean binary = types.length == columns.size() && hasBoundTypes(session, table, columns);
        CopyIn copy = manager.copyIn(
                "COPY " + table.getSqlName() + " (" + SqlText.joinEach(columns, ", ", Lookup.Match::expression)
                        + ") FROM STDIN" + (binary ? " (FORMAT binary)" : ""));
        try {
            if (binary) {
                copy.writeToCopy(BINARY_HEADER, 0, BINARY_HEADER.length);
                writeParts(copy, rows, part -> encodeBinary(columns, types, part));
                copy.writeToCopy(BINARY_TRAILER, 0, BINARY_TRAILER.length);
            } else {
                CopyText format = CopyText.forRows(table.getSchema(), table.getIndex());
                writeParts(copy, rows, part -> encodeText(format, part));
            }
        } catch (RuntimeException e) {
            // The rollback would wait for the end of the COPY.
            copy.cancelCopy();
            throw e;
        }
        return (int) copy.endCopy();
    }

    /**
     * Binary COPY names no types, so a column that was retyped locally would reinterpret the bytes. The query's lock
     * keeps the types until the COPY ends.
     */
    private static boolean hasBoundTypes(SqlSession session, BoundTable table, List<Lookup.Match> columns)
            throws SQLException {
        return session.hasRows("SELECT 1 FROM (SELECT) _slicerelay_input LEFT JOIN " + table.getSqlName()
                + " ON false WHERE "
                + SqlText.joinEach(
                        columns,
                        " AND ",
                        column -> "pg_typeof(" + column.expression() + ") = '" + column.castType() + "'::regtype"));
    }

    /** The server inserts each part while the next is encoded. */
    private static void writeParts(CopyIn copy, RowBatch rows, Function<RowBatch, ByteBuffer> encoder)
            throws SQLException {
        for (int start = 0; start < rows.size(); start += PART_ROW_COUNT) {
            int offset = start;
            copy.writeToCopy(ByteStreamWriter.of(encoder.apply(new RowBatch(
                    Math.min(PART_ROW_COUNT, rows.size() - start), index -> rows.getRow(offset + index)))));
            copy.flushCopy();
        }
    }

    private static ByteBuffer encodeBinary(List<Lookup.Match> values, BinaryType[] types, RowBatch rows) {
        Column[] columns = values.stream().map(Lookup.Match::valueColumn).toArray(Column[]::new);
        int capacity = rows.size() * Short.BYTES
                + IntStream.of(BinaryType.computeMaxBytes(types, values, rows)).sum();
        ByteBuffer output = ByteBuffer.allocate(capacity);
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.getRow(index);
            output.putShort((short) types.length);
            for (int column = 0; column < types.length; column++) {
                types[column].writeField(columns[column], row, column, output);
            }
        }
        return output.flip();
    }

    private static ByteBuffer encodeText(CopyText format, RowBatch rows) {
        ByteWriter text = new ByteWriter();
        for (int index = 0; index < rows.size(); index++) {
            format.writeLine(rows.getRow(index), text);
        }
        return ByteBuffer.wrap(text.getArray(), 0, text.size());
    }
}
