package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** SQLite's row statements: multi-row inserts and deletes, and one execution per row for everything else. */
final class SqliteRowStatements implements RowStatements {
    /** Larger statements gain nothing, and their statement journal would outgrow the 64 KiB that stay in memory. */
    private static final int PARAMETERS_PER_STATEMENT = 128;

    private static final Pattern CONFLICT_CLAUSE = Pattern.compile("(?i)\\bON\\s+CONFLICT\\b");

    private final SqlSession session;
    private final SqliteValueCodec codec;
    private final LoadPermit permit;
    private final Map<BoundTable, String> conflictPolicies = new WeakHashMap<>();
    private boolean alwaysAborting;

    SqliteRowStatements(SqlSession session, SqliteValueCodec codec, LoadPermit permit) {
        this.permit = permit;
        this.session = session;
        this.codec = codec;
    }

    /** Makes every write override the conflict clauses of the tables that its triggers write to. */
    void setAlwaysAborting(boolean value) {
        alwaysAborting = value;
    }

    @Override
    public ValueCodec getCodec() {
        return codec;
    }

    @Override
    public int insertRows(BoundTable table, RowBatch rows) throws SQLException {
        return executeInserts(table, getConflictPolicy(table), rows, table.hasSecondaryIndexes());
    }

    @Override
    public int loadRows(BoundTable table, RowBatch rows, boolean hasSecondaryIndexes) throws SQLException {
        permit.admitRows(rows.size());
        // OR IGNORE would keep the effects of a BEFORE trigger on a row that it skips.
        return table.getLocal().hasTriggers()
                ? insertRows(table, rows)
                : executeInserts(table, " OR IGNORE", rows, hasSecondaryIndexes);
    }

    /** A multi-row statement journals each page that it changes, and a secondary index adds a page per row. */
    private int executeInserts(BoundTable table, String policy, RowBatch rows, boolean hasSecondaryIndexes)
            throws SQLException {
        List<Integer> columns = table.getWritableColumns();
        String prefix = "INSERT" + policy + " INTO " + table.getSqlName() + " ("
                + SqlText.joinEach(columns, ", ", table::getSqlColumn) + ") VALUES ";
        String tuple = "(?" + ",?".repeat(columns.size() - 1) + ")";
        int rowsPerStatement = hasSecondaryIndexes ? 1 : Math.max(1, PARAMETERS_PER_STATEMENT / columns.size());
        int multiRowEnd = rows.size() - rows.size() % rowsPerStatement;
        Parameters parameters = new Parameters(table.getTable().columns(), columns, rows);
        int count = 0;
        if (multiRowEnd > 0) {
            String sql = prefix + tuple + ("," + tuple).repeat(rowsPerStatement - 1);
            count = executeRange(sql, parameters, 0, multiRowEnd, rowsPerStatement);
        }
        return count + executeRange(prefix + tuple, parameters, multiRowEnd, rows.size(), 1);
    }

    @Override
    public int updateRows(BoundTable table, List<Integer> columns, RowBatch rows) throws SQLException {
        String sql = "UPDATE" + getConflictPolicy(table) + " " + table.getSqlName() + " SET "
                + SqlText.joinEach(columns, ", ", column -> table.getSqlColumn(column) + " = ?")
                + formatKeyCondition(table);
        List<Integer> indexes = new ArrayList<>(columns);
        indexes.addAll(table.getTable().keyColumns());
        return executeRange(sql, new Parameters(table.getTable().columns(), indexes, rows), 0, rows.size(), 1);
    }

    @Override
    public int deleteRows(BoundTable table, RowBatch keys) throws SQLException {
        List<Column> columns = table.getKeyColumns();
        Parameters parameters = new Parameters(columns, BoundTable.listIndexes(columns), keys);
        String prefix = "DELETE FROM " + table.getSqlName();
        int multiRowEnd = keys.size() - keys.size() % PARAMETERS_PER_STATEMENT;
        if (multiRowEnd == 0
                || columns.size() > 1
                || IntStream.range(0, multiRowEnd)
                        .anyMatch(index -> keys.getRow(index).isNull(0))) {
            return executeRange(prefix + formatKeyCondition(table), parameters, 0, keys.size(), 1);
        }
        String sql = prefix + " WHERE "
                + table.getSqlColumn(table.getTable().keyColumns().getFirst()) + " IN (?"
                + ",?".repeat(PARAMETERS_PER_STATEMENT - 1) + ")";
        return executeRange(sql, parameters, 0, multiRowEnd, PARAMETERS_PER_STATEMENT)
                + executeRange(prefix + formatKeyCondition(table), parameters, multiRowEnd, keys.size(), 1);
    }

    @Override
    public void scanImages(Schema schema, int table, String sql, Consumer<byte[]> consumer) throws SQLException {
        RowDecoder decoder = codec.createDecoder(
                schema, table, BoundTable.listIndexes(schema.getTable(table).columns()));
        session.scanRows(sql, result -> consumer.accept(decoder.mapRow(result)));
    }

    @Override
    public void findMatches(Lookup lookup, RowBatch rows, MatchConsumer consumer) throws SQLException {
        PreparedStatement statement = session.prepareStatement("SELECT " + lookup.outputs() + " FROM " + lookup.from()
                + " WHERE " + SqlText.joinEach(lookup.matches(), " AND ", match -> match.expression() + " IS ?")
                + " LIMIT 1");
        for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
            Row row = rows.getRow(rowIndex);
            int parameter = 0;
            for (Lookup.Match match : lookup.matches()) {
                statement.setObject(++parameter, codec.encodeMatch(match, row));
            }
            try (ResultSet result = statement.executeQuery()) {
                if (result.next()) {
                    consumer.accept(rowIndex, result);
                }
            }
        }
    }

    /** The values at {@code indexes} of each of {@code rows}, which have {@code columns}. */
    private record Parameters(List<Column> columns, List<Integer> indexes, RowBatch rows) {}

    private int executeRange(String sql, Parameters parameters, int start, int end, int rowsPerStatement)
            throws SQLException {
        PreparedStatement prepared = session.prepareStatement(sql);
        NativeStatement statement = new NativeStatement(prepared);
        int[] indexes = new int[parameters.indexes().size()];
        Column[] columns = new Column[indexes.length];
        for (int position = 0; position < indexes.length; position++) {
            indexes[position] = parameters.indexes().get(position);
            columns[position] = parameters.columns().get(indexes[position]);
        }
        int count = 0;
        for (int first = start; first < end; first += rowsPerStatement) {
            int parameter = 0;
            for (int rowIndex = first; rowIndex < first + rowsPerStatement; rowIndex++) {
                Row row = parameters.rows().getRow(rowIndex);
                for (int position = 0; position < indexes.length; position++) {
                    codec.bindValue(statement, ++parameter, columns[position], row, indexes[position]);
                }
            }
            count += statement.executeUpdate();
        }
        prepared.clearParameters();
        return count;
    }

    /**
     * Overrides a table's own ON CONFLICT clause, since REPLACE would delete other rows. The override also replaces the
     * policy of each statement in the table's triggers, so it is used only where needed.
     */
    private String getConflictPolicy(BoundTable table) {
        return alwaysAborting
                ? " OR ABORT"
                : conflictPolicies.computeIfAbsent(
                        table,
                        key -> CONFLICT_CLAUSE
                                        .matcher(key.getLocal().definition())
                                        .find()
                                ? " OR ABORT"
                                : "");
    }

    /** IS also finds a hand-inserted row with NULL in its key. */
    private static String formatKeyCondition(BoundTable table) {
        return " WHERE "
                + SqlText.joinEach(
                        table.getTable().keyColumns(), " AND ", column -> table.getSqlColumn(column) + " IS ?");
    }
}
