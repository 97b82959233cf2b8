package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** PostgreSQL's row statements: COPY for many inserts, and one statement over unnested arrays for everything else. */
final class PostgresRowStatements implements RowStatements {
    /** A COPY in a savepoint takes four round trips, and a prepared INSERT one. */
    private static final int MIN_COPY_ROW_COUNT = 512;

    /** A plan that was made for an almost empty table may read all of it for each input row. */
    private static final int INSERTED_ROWS_PER_PLAN = 5_000;

    private final Dialect dialect;
    private final ValueCodec codec;
    private boolean loading;
    private long insertedRowCount;

    PostgresRowStatements(Dialect dialect, ValueCodec codec) {
        this.dialect = dialect;
        this.codec = codec;
    }

    @Override
    public ValueCodec getCodec() {
        return codec;
    }

    /** Makes every chunk use a savepoint, so that one refusal does not restart a large transaction. */
    void setLoading(boolean value) {
        loading = value;
    }

    @Override
    public int insertRows(BoundTable table, RowBatch rows) throws SQLException {
        insertedRowCount += rows.size();
        List<Lookup.Match> values = table.matchColumns(table.getWritableColumns());
        String sql =
                "INSERT INTO " + table.getSqlName() + " (" + SqlText.joinEach(values, ", ", Lookup.Match::expression)
                        + ") OVERRIDING SYSTEM VALUE SELECT "
                        + SqlText.joinRange(values.size(), ", ", index -> formatValue(values, index))
                        + " FROM " + formatArrays(values);
        return executeUpdate(sql, values, rows);
    }

    @Override
    public int loadRows(BoundTable table, RowBatch rows, boolean hasSecondaryIndexes) throws SQLException {
        if (!loading && rows.size() < MIN_COPY_ROW_COUNT) {
            return insertRows(table, rows);
        }
        loading = true;
        insertedRowCount += rows.size();
        int[] count = new int[1];
        SQLException error =
                dialect.runInSavepoint(() -> count[0] = CopyLoader.copyRows(getCopyManager(), table, rows));
        return error == null ? count[0] : 0;
    }

    @Override
    public int updateRows(BoundTable table, List<Integer> columns, RowBatch rows) throws SQLException {
        List<Lookup.Match> values = new ArrayList<>(table.matchColumns(columns));
        values.addAll(table.matchColumns(table.getTable().keyColumns()));
        String sql = "UPDATE " + table.getSqlName() + " SET " + formatEqualities(values, 0, columns.size(), ", ")
                + " FROM " + formatArrays(values) + " WHERE "
                + formatEqualities(values, columns.size(), values.size(), " AND ");
        return executeUpdate(sql, values, rows);
    }

    @Override
    public int deleteRows(BoundTable table, RowBatch keys) throws SQLException {
        List<Lookup.Match> values = table.getRowLookup().matches();
        String sql = "DELETE FROM " + table.getSqlName() + " USING " + formatArrays(values) + " WHERE "
                + formatEqualities(values, 0, values.size(), " AND ");
        return executeUpdate(sql, values, keys);
    }

    @Override
    public void findMatches(Lookup lookup, RowBatch rows, MatchConsumer consumer) throws SQLException {
        if (rows.size() == 0) {
            return;
        }
        List<Lookup.Match> values = lookup.matches();
        String sql = "SELECT found.*, _slicerelay_position FROM " + formatArrays(values) + ", LATERAL (SELECT "
                + lookup.outputs() + " FROM " + lookup.from() + " WHERE "
                + formatEqualities(values, 0, values.size(), " AND ")
                + " LIMIT 1" + (lookup.locking() ? " FOR UPDATE" : "") + ") found";
        try (ResultSet result = bindArrays(sql, values, rows).executeQuery()) {
            while (result.next()) {
                consumer.accept(result.getInt("_slicerelay_position") - 1, result);
            }
        }
    }

    /** Unlike a cursor, COPY needs no fetch size, which would have to be chosen before the rows' sizes are known. */
    @Override
    public void scanImages(Schema schema, int table, String sql, Consumer<byte[]> consumer) throws SQLException {
        CopyText format = CopyText.forRows(schema, table);
        RowDecoder decoder = codec.createDecoder(
                schema, table, BoundTable.listIndexes(schema.getTable(table).columns()));
        CopyOut copy = getCopyManager().copyOut("COPY (" + sql + ") TO STDOUT");
        try {
            for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
                consumer.accept(decodeLine(format, decoder, line));
            }
        } finally {
            if (copy.isActive()) {
                // The next statement would wait for the end of the COPY.
                dialect.close();
            }
        }
    }

    private static byte[] decodeLine(CopyText format, RowDecoder decoder, byte[] line) throws SQLException {
        try {
            return format.parseLine(line);
        } catch (MalformedDataException e) {
            // Only the decoder can represent the invalid value, as a surrogate.
            List<@Nullable String> fields = format.splitLine(line);
            return decoder.decodeValues(fields::get);
        }
    }

    private CopyManager getCopyManager() throws SQLException {
        return dialect.getSession().getConnection().unwrap(PGConnection.class).getCopyAPI();
    }

    private int executeUpdate(String sql, List<Lookup.Match> values, RowBatch rows) throws SQLException {
        PreparedStatement statement = bindArrays(sql, values, rows);
        try {
            return statement.executeUpdate();
        } finally {
            // A cached statement would keep its values on the heap.
            statement.clearParameters();
        }
    }

    private PreparedStatement bindArrays(String sql, List<Lookup.Match> values, RowBatch rows) throws SQLException {
        if (insertedRowCount >= INSERTED_ROWS_PER_PLAN) {
            dialect.getSession().executeSql("DISCARD PLANS");
            insertedRowCount = 0;
        }
        PreparedStatement statement = dialect.getSession().prepareStatement(sql);
        for (int index = 0; index < values.size(); index++) {
            BinaryArray array = BinaryArray.tryEncode(values.get(index), rows);
            statement.setObject(index + 1, array != null ? array : encodeTexts(values.get(index), rows));
        }
        return statement;
    }

    private @Nullable String[] encodeTexts(Lookup.Match match, RowBatch rows) {
        @Nullable String[] texts = new String[rows.size()];
        for (int index = 0; index < texts.length; index++) {
            texts[index] = (String) codec.encodeMatch(match, rows.getRow(index));
        }
        return texts;
    }

    private static String formatArrays(List<Lookup.Match> values) {
        return "unnest(" + SqlText.joinEach(values, ", ", value -> "?")
                + ") WITH ORDINALITY _slicerelay_input ("
                + SqlText.joinRange(values.size(), ", ", index -> SqlText.OWN_PREFIX + index)
                + ", _slicerelay_position)";
    }

    private static String formatEqualities(List<Lookup.Match> values, int start, int end, String delimiter) {
        return SqlText.joinRange(
                end - start,
                delimiter,
                index -> values.get(start + index).expression() + " = " + formatValue(values, start + index));
    }

    /** An integer that is too large for a column must compare as unequal to it, not fail in the cast. */
    private static String formatValue(List<Lookup.Match> values, int index) {
        String type = values.get(index).castType();
        if (type.equals("smallint") || type.equals("integer") || type.equals("bigint")) {
            type = values.get(index).valueColumn().kind() == ValueKind.INTEGER ? "bigint" : "numeric";
        }
        return SqlText.OWN_PREFIX + index + "::" + type;
    }
}
