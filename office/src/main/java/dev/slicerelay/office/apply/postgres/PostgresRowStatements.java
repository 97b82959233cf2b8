package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.Operation;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    private static final int MAX_CACHED_WRITE_COUNT = 256;
    private static final String PROBE_REFUSALS = SqlText.loadResource("postgres/probe-refusals");

    private final Dialect dialect;
    private final ValueCodec codec;
    private final Map<WriteKey, ArrayStatement> writes = new HashMap<>();
    private boolean loading;
    private long insertedRowCount;

    private record WriteKey(BoundTable table, Operation operation, List<Integer> columns) {}

    PostgresRowStatements(Dialect dialect, ValueCodec codec) {
        this.dialect = dialect;
        this.codec = codec;
    }

    @Override
    public ValueCodec getCodec() {
        return codec;
    }

    /** Makes every chunk use a savepoint, so that one refusal does not restart a large transaction. */
    void prepareLoad() {
        loading = true;
    }

    void endTransaction() {
        loading = false;
    }

    @Override
    public void guardReplicatedValues(List<BoundTable> tables) throws SQLException {
        PostgresTriggerGuard.createGuards(dialect.getSession(), tables);
    }

    @Override
    public void guardActions(BoundSchema schema) throws SQLException {
        PostgresActionGuard.guardWrites(dialect.getSession(), schema);
    }

    @Override
    public void guardMigration(List<Table> tables) throws SQLException {
        PostgresActionGuard.guardDeletes(dialect.getSession(), tables);
    }

    @Override
    public void runUpdate(BoundTable table, SqlSession.SqlAction update) throws SQLException {
        PostgresTriggerGuard.runWrite(dialect.getSession(), table, Operation.UPDATE, update);
    }

    @Override
    public int insertRows(BoundTable table, RowBatch rows) throws SQLException {
        insertedRowCount += rows.size();
        return executeWrite(table, Operation.INSERT, getWrite(table, Operation.INSERT, List.of()), rows);
    }

    @Override
    public int loadRows(BoundTable table, RowBatch rows, boolean hasSecondaryIndexes) throws SQLException {
        // COPY invokes no rule, and would read money in the format of the locale.
        if (table.getLocal().hasRules()
                || table.getTable().columns().stream().anyMatch(MoneyText::isMoney)
                || (!loading && rows.size() < MIN_COPY_ROW_COUNT)) {
            return insertRows(table, rows);
        }
        loading = true;
        insertedRowCount += rows.size();
        int[] count = new int[1];
        SQLException error = dialect.getTransactions()
                .runInSavepoint(
                        () -> count[0] = CopyLoader.copyRows(dialect.getSession(), getCopyManager(), table, rows));
        return error == null ? count[0] : 0;
    }

    @Override
    public int updateRows(BoundTable table, List<Integer> columns, RowBatch rows) throws SQLException {
        ArrayStatement update = getWrite(table, Operation.UPDATE, columns);
        List<Lookup.Match> identities = listIdentities(table, columns);
        if (identities.isEmpty()) {
            return executeWrite(table, Operation.UPDATE, update, rows);
        }
        int rowCount = 0;
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.getRow(index);
            for (Lookup.Match identity : identities) {
                dialect.getSession()
                        .hasRows(
                                "SELECT setval(?::regclass, ?::bigint, false)",
                                identity.localColumn().identitySequence(),
                                codec.encodeMatch(identity, row));
            }
            rowCount += executeWrite(table, Operation.UPDATE, update, new RowBatch(1, _ -> row));
        }
        return rowCount;
    }

    private static List<Lookup.Match> listIdentities(BoundTable table, List<Integer> columns) {
        return table.matchColumns(columns).stream()
                .filter(column -> column.localColumn().identitySequence() != null)
                .toList();
    }

    @Override
    public boolean prefersLargeBatches() {
        return true;
    }

    @Override
    public boolean canReplaceRows(BoundTable table) throws SQLException {
        return RowReplacement.supportsTable(dialect.getSession(), table);
    }

    @Override
    public void replaceRows(BoundTable table, SqlConsumer<SqlConsumer<RowBatch>> source) throws SQLException {
        RowReplacement replacement = new RowReplacement(dialect.getSession(), table);
        ArrayStatement stagingInsert = replacement.createStagingTable();
        int[] rowCount = new int[1];
        source.accept(rows -> {
            executeUpdate(stagingInsert, rows);
            rowCount[0] += rows.size();
        });
        if (replacement.replaceStagedRows() != rowCount[0]) {
            throw RejectedWriteException.forIgnoredChange();
        }
    }

    @Override
    public int deleteRows(BoundTable table, RowBatch keys) throws SQLException {
        KeyRanges ranges = table.getLocal().hasRules()
                ? null
                : KeyRanges.findRanges(table, keys).orElse(null);
        if (ranges != null) {
            return ranges.deleteRows(dialect.getSession(), table);
        }
        return executeWrite(table, Operation.DELETE, getWrite(table, Operation.DELETE, List.of()), keys);
    }

    @Override
    public boolean writesTogetherInOneStatement() {
        return true;
    }

    /** Foreign keys are checked, and act, at the end of a statement. Each count completes its write before the next one starts. */
    @Override
    public int writeTogether(List<TableWrite> writes) throws SQLException {
        List<ArrayStatement> parts = writes.stream()
                .map(write -> getWrite(write.table(), write.operation(), write.columns()))
                .toList();
        String sql = "WITH "
                + SqlText.joinRange(
                        parts.size(),
                        ", ",
                        index -> "_slicerelay_write_" + index + " AS ("
                                + parts.get(index).sql() + " RETURNING 1)")
                + " SELECT "
                + SqlText.joinRange(
                        parts.size(), " + ", index -> "(SELECT count(*) FROM _slicerelay_write_" + index + ")");
        try (PreparedStatement statement = dialect.getSession().getConnection().prepareStatement(sql)) {
            int parameterCount = 0;
            for (int index = 0; index < parts.size(); index++) {
                setArrays(
                        statement,
                        parameterCount,
                        parts.get(index).values(),
                        writes.get(index).rows());
                parameterCount += parts.get(index).values().size();
            }
            try (ResultSet result = statement.executeQuery()) {
                result.next();
                return result.getInt(1);
            }
        }
    }

    /** A table with a rule allows no WITH clause, and so must be the only one. */
    @Override
    public int executeTogether(List<TableStatement> statements) throws SQLException {
        TableStatement last = statements.getLast();
        String prefix = SqlText.joinRange(
                statements.size() - 1,
                ", ",
                index -> "_slicerelay_write_" + index + " AS ("
                        + statements.get(index).sql() + ")");
        Object[] parameters = statements.stream()
                .flatMap(statement -> statement.parameters().stream())
                .toArray();
        int[] rowCount = new int[1];
        SqlSession.SqlAction write = () -> rowCount[0] = dialect.getSession()
                .executeUpdate((prefix.isEmpty() ? "" : "WITH " + prefix + " ") + last.sql(), parameters);
        if (last.table() == null) {
            write.run();
        } else {
            PostgresTriggerGuard.runWrite(
                    dialect.getSession(),
                    last.table(),
                    last.sql().startsWith("DELETE") ? Operation.DELETE : Operation.UPDATE,
                    write);
        }
        return rowCount[0];
    }

    /** A failed attempt costs four round trips and an entry in the server's log. A loop in the server costs neither. */
    @Override
    public void probeRefusals(
            BoundTable table, Operation operation, List<Integer> columns, RowBatch rows, RefusalConsumer consumer)
            throws SQLException {
        if (table.getLocal().hasRules() || !listIdentities(table, columns).isEmpty()) {
            return;
        }
        ArrayStatement write = getWrite(table, operation, columns);
        SqlSession session = dialect.getSession();
        String body = PROBE_REFUSALS.replace("%s", write.formatForRecord("_slicerelay_row"));
        // After any other error, the caller finds the refused row by its own attempts.
        dialect.getTransactions().runInSavepoint(() -> {
            executeUpdate(
                    new ArrayStatement("DECLARE _slicerelay_rows CURSOR FOR SELECT * FROM ", write.values(), ""), rows);
            session.executeSql(
                    "DO '" + session.getConnection().unwrap(PGConnection.class).escapeLiteral(body) + "'");
            session.scanRows("FETCH ALL FROM _slicerelay_refusals", result -> {
                if (result.getString(1) != null) {
                    consumer.accept(result.getRow() - 1, result.getString(1), result.getBoolean(2));
                }
            });
            dialect.getTransactions().rollbackToSavepoint();
        });
    }

    @Override
    public int insertWithLocalValues(BoundTable table, Map<String, String> expressionsByColumn, RowBatch rows)
            throws SQLException {
        insertedRowCount += rows.size();
        return executeWrite(
                table,
                Operation.INSERT,
                ArrayStatement.createSelection(
                        "INSERT INTO " + table.getSqlName()
                                + RowStatements.formatInsertLists(
                                        table, "OVERRIDING SYSTEM VALUE", expressionsByColumn),
                        table.matchColumns(
                                BoundTable.listIndexes(table.getTable().columns()))),
                rows);
    }

    @Override
    public void evaluateExpression(String expression, List<Lookup.Match> columns, RowBatch rows, MatchConsumer consumer)
            throws SQLException {
        executeQuery(
                ArrayStatement.createSelection("SELECT " + expression + ", _slicerelay_position", columns),
                rows,
                consumer);
    }

    @Override
    public int executeForMatches(String prefix, List<Lookup.Match> matches, String suffix, RowBatch rows)
            throws SQLException {
        return executeUpdate(ArrayStatement.createJoin(prefix, matches, suffix), rows);
    }

    @Override
    public void findMatches(Lookup lookup, RowBatch rows, MatchConsumer consumer) throws SQLException {
        executeQuery(ArrayStatement.createQuery(lookup), rows, consumer);
    }

    @Override
    public long countMatches(Lookup lookup, RowBatch rows) throws SQLException {
        long[] count = new long[1];
        executeQuery(ArrayStatement.createCount(lookup), rows, (_, result) -> count[0] = result.getLong(1));
        return count[0];
    }

    @Override
    public BitSet tryLockRows(BoundTable table, RowBatch keys) throws SQLException {
        Lookup lookup =
                new Lookup("1", table.getRowSource(), table.getRowLookup().matches(), false);
        BitSet lockedIndexes = new BitSet();
        executeQuery(ArrayStatement.createQuery(lookup), keys, (index, _) -> lockedIndexes.set(index));
        executeQuery(
                ArrayStatement.createQuery(lookup, " FOR UPDATE SKIP LOCKED"),
                keys,
                (index, _) -> lockedIndexes.clear(index));
        return lockedIndexes;
    }

    private void executeQuery(ArrayStatement query, RowBatch rows, MatchConsumer consumer) throws SQLException {
        if (rows.size() == 0) {
            return;
        }
        try (ResultSet result = bindArrays(query, rows).executeQuery()) {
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

    private ArrayStatement getWrite(BoundTable table, Operation operation, List<Integer> columns) {
        if (writes.size() > MAX_CACHED_WRITE_COUNT) {
            writes.clear();
        }
        return writes.computeIfAbsent(
                new WriteKey(table, operation, columns),
                key -> ArrayStatement.createWrite(key.table(), key.operation(), key.columns()));
    }

    private CopyManager getCopyManager() throws SQLException {
        return dialect.getSession().getConnection().unwrap(PGConnection.class).getCopyAPI();
    }

    private int executeWrite(BoundTable table, Operation operation, ArrayStatement write, RowBatch rows)
            throws SQLException {
        int[] rowCount = new int[1];
        PostgresTriggerGuard.runWrite(
                dialect.getSession(), table, operation, () -> rowCount[0] = executeUpdate(write, rows));
        return rowCount[0];
    }

    private int executeUpdate(ArrayStatement definition, RowBatch rows) throws SQLException {
        PreparedStatement statement = bindArrays(definition, rows);
        try {
            return statement.executeUpdate();
        } finally {
            // A cached statement would keep its values on the heap.
            statement.clearParameters();
        }
    }

    private PreparedStatement bindArrays(ArrayStatement definition, RowBatch rows) throws SQLException {
        if (insertedRowCount >= INSERTED_ROWS_PER_PLAN) {
            dialect.getSession().executeSql("DISCARD PLANS");
            insertedRowCount = 0;
        }
        PreparedStatement statement = dialect.getSession().prepareStatement(definition.sql());
        setArrays(statement, 0, definition.values(), rows);
        return statement;
    }

    private void setArrays(PreparedStatement statement, int offset, List<Lookup.Match> values, RowBatch rows)
            throws SQLException {
        @Nullable BinaryArray[] arrays = BinaryArray.encodeArrays(values, rows);
        for (int index = 0; index < values.size(); index++) {
            BinaryArray array = arrays[index];
            statement.setObject(offset + index + 1, array != null ? array : encodeTexts(values.get(index), rows));
        }
    }

    private @Nullable String[] encodeTexts(Lookup.Match match, RowBatch rows) {
        @Nullable String[] texts = new String[rows.size()];
        for (int index = 0; index < texts.length; index++) {
            texts[index] = (String) codec.encodeMatch(match, rows.getRow(index));
        }
        return texts;
    }

    @Override
    public boolean hasUndetectedOrphan(LocalForeignKey key) {
        return false;
    }

    /** Each attempt costs round trips. With two parts, a batch in which every row fails would cost twice as much. */
    @Override
    public int getRetryPartSize(int batchSize) {
        return Math.ceilDiv(batchSize, 16);
    }
}
