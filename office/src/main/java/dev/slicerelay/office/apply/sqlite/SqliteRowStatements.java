package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.TableStatements.Template;
import dev.slicerelay.office.apply.sqlite.schema.DigitsColumns;
import dev.slicerelay.office.apply.sqlite.session.NativeStatement;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.office.apply.sqlite.values.SqliteValueCodec;
import dev.slicerelay.protocol.Operation;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.CoreStatement;

/** SQLite's row statements: multi-row inserts and deletes, and one execution per row for everything else. */
final class SqliteRowStatements implements RowStatements {

    /** With triggers, a large delivery maintains every index row by row, and gains from a larger cache. */
    private static final int TRIGGER_CACHE_KIB = 8 * 1024;

    private static final int MIN_LARGE_BATCH_SIZE = 1000;

    private final Dialect dialect;
    private final SqlSession session;
    private final SqliteValueCodec codec;
    private final DigitsColumns digitsColumns;
    private final SqliteTriggerGuard guard;
    private final SqliteActionGuard actionGuard;
    private final ForeignKeyActions localKeys;
    private final Map<BoundTable, TableStatements> tableStatements = new WeakHashMap<>();
    private Function<BoundTable, List<LocalCatalog.LocalForeignKey>> localActionKeys = _ -> List.of();
    private boolean ignoringChecks;
    private boolean hasGuards;
    private boolean hasLargeCache;
    private @Nullable PreparedGroup lastGroup;

    /** A multi-row statement. Only the last one is kept, since each takes about 100 KiB. */
    private record PreparedGroup(Template template, PreparedStatement statement) {}

    SqliteRowStatements(Dialect dialect, SqliteValueCodec codec, DigitsColumns digitsColumns) {
        this.dialect = dialect;
        session = dialect.getSession();
        this.codec = codec;
        this.digitsColumns = digitsColumns;
        guard = new SqliteTriggerGuard(session);
        actionGuard = new SqliteActionGuard(session);
        localKeys = new ForeignKeyActions(session);
    }

    @Override
    public ValueCodec getCodec() {
        return codec;
    }

    @Override
    public void guardReplicatedValues(List<BoundTable> tables) throws SQLException {
        guard.createGuards(tables, localActionKeys);
        hasGuards = true;
    }

    @Override
    public void guardActions(BoundSchema schema) throws SQLException {
        actionGuard.createGuards(schema);
        localKeys.createTriggers(schema);
        localActionKeys = schema::listLocalActionKeys;
    }

    @Override
    public void runGuarded(List<BoundTable> tables, SqlSession.SqlAction action) throws SQLException {
        guard.createGuards(tables, _ -> List.of());
        guard.runStatement(-1, () -> {
            action.run();
            return 0;
        });
        guard.dropGuards();
        hasGuards = false;
        setLargeCache(false);
    }

    private void setLargeCache(boolean value) throws SQLException {
        if (hasLargeCache != value) {
            session.executeSql("PRAGMA cache_size = -" + (value ? TRIGGER_CACHE_KIB : SqliteSessions.WRITER_CACHE_KIB));
            hasLargeCache = value;
        }
    }

    /** Throws if the writes so far have left a row of a local table without its parent. */
    void checkLocalReferences() throws SQLException {
        localKeys.checkReferences();
    }

    /** Follows a rollback. */
    void discardLocalReferences() {
        localKeys.clearState();
    }

    /** Must precede the commit. */
    void dropGuards() throws SQLException {
        localKeys.dropTriggers();
        actionGuard.dropGuards();
        guard.dropGuards();
    }

    @Override
    public int insertRows(BoundTable table, RowBatch rows) throws SQLException {
        digitsColumns.inspectWrites(table.getTable(), table.getLocal(), table.getWritableColumns(), rows);
        return executeRows(table, getStatements(table).getInsert(false), rows, !table.hasSecondaryIndexes());
    }

    /** A multi-row statement journals each page that it changes, and a secondary index adds a page per row. */
    @Override
    public int loadRows(BoundTable table, RowBatch rows, boolean hasSecondaryIndexes) throws SQLException {
        digitsColumns.inspectWrites(table.getTable(), table.getLocal(), table.getWritableColumns(), rows);
        return executeRows(table, getStatements(table).getInsert(true), rows, !hasSecondaryIndexes);
    }

    @Override
    public int updateRows(BoundTable table, List<Integer> columns, RowBatch rows) throws SQLException {
        digitsColumns.inspectWrites(table.getTable(), table.getLocal(), columns, rows);
        return executeRows(table, getStatements(table).getUpdate(columns), rows, false);
    }

    @Override
    public String formatUpdatePrefix(BoundTable table) {
        return "UPDATE" + getStatements(table).getConflictPolicy() + " " + table.getSqlName();
    }

    @Override
    public boolean canIgnoreChecks() {
        return true;
    }

    @Override
    public void runWithoutChecks(SqlSession.SqlAction action) throws SQLException {
        boolean wasIgnoringChecks = ignoringChecks;
        session.executeSql("PRAGMA ignore_check_constraints = ON");
        ignoringChecks = true;
        try {
            action.run();
        } finally {
            ignoringChecks = wasIgnoringChecks;
            session.executeSql("PRAGMA ignore_check_constraints = " + wasIgnoringChecks);
        }
    }

    @Override
    public int deleteRows(BoundTable table, RowBatch keys) throws SQLException {
        boolean hasNull = false;
        for (int index = 0; index < keys.size(); index++) {
            hasNull |= keys.getRow(index).isNull(0);
        }
        return executeRows(table, getStatements(table).getDelete(), keys, !hasNull);
    }

    @Override
    public int writeTogether(List<TableWrite> writes) throws SQLException {
        // Children come first, because the column that detaches a row may be referenced too.
        for (TableWrite child : writes.stream()
                .sorted(Comparator.comparingInt(write -> -write.table().getIndex()))
                .toList()) {
            for (LocalCatalog.LocalForeignKey key : actionGuard.getActionKeys()) {
                if (writesTable(child, key.child())
                        && writes.stream().anyMatch(write -> writesTable(write, key.parent()))) {
                    detachRows(child, key);
                }
            }
        }
        int rowCount = 0;
        for (TableWrite write : writes) {
            rowCount += switch (write.operation()) {
                case DELETE -> deleteRows(write.table(), write.rows());
                case UPDATE -> updateRows(write.table(), write.columns(), write.rows());
                case INSERT -> insertRows(write.table(), write.rows());
            };
        }
        return rowCount;
    }

    @Override
    public int executeTogether(List<TableStatement> statements) throws SQLException {
        int rowCount = 0;
        for (TableStatement statement : statements) {
            rowCount = guard.runTableStatement(
                    statement.table() == null ? -1 : statement.table().getIndex(),
                    () -> session.executeUpdate(
                            statement.sql(), statement.parameters().toArray()));
        }
        return rowCount;
    }

    private static boolean writesTable(TableWrite write, TableName name) {
        LocalTable table = write.table().getLocal();
        return write.operation() != Operation.INSERT
                && table.nameOrder().compare(table.name().name(), name.name()) == 0;
    }

    /** An action cannot be deferred. So a referencing value that {@code write} removes first gets one that references no row. */
    private void detachRows(TableWrite write, LocalCatalog.LocalForeignKey key) throws SQLException {
        BoundTable table = write.table();
        boolean isDelete = write.operation() == Operation.DELETE;
        LocalColumn column = key.childColumns().stream()
                .filter(name -> {
                    int index = table.findColumns(List.of(name)).getFirst();
                    return !table.getTable().keyColumns().contains(index)
                            && (isDelete || write.columns().contains(index));
                })
                .map(table.getLocal()::getColumn)
                .filter(candidate -> !candidate.generated())
                .min(Comparator.comparing(LocalColumn::notNull))
                .orElse(null);
        if (column == null) {
            return;
        }
        List<Lookup.Match> matches = isDelete
                ? table.getRowLookup().matches()
                : table.matchColumns(table.getTable().keyColumns());
        String sql = formatUpdatePrefix(table) + " SET "
                + SqlText.quoteName(column.name()) + (column.notNull() ? " = random()" : " = NULL")
                + formatCondition(matches) + " AND " + SqlText.quoteName(column.name()) + " IS NOT NULL"
                + (writesTable(write, key.parent())
                        ? " AND (" + SqlText.quoteNames(key.childColumns()) + ") IS NOT ("
                                + SqlText.quoteNames(key.parentColumns()) + ")"
                        : "");
        long mark = dialect.getTransactions().markRowChanges();
        runWithoutChecks(() -> requireNoAction(table, mark, executeEach(sql, table.getIndex(), matches, write.rows())));
    }

    /** Without triggers, only an action can have changed more than {@code rowCount} rows since {@code mark}. */
    private void requireNoAction(BoundTable table, long mark, int rowCount) throws SQLException {
        if (!table.getLocal().hasTriggers() && dialect.getTransactions().markRowChanges() - mark > rowCount) {
            throw new RejectedWriteException(ACTION_MESSAGE);
        }
    }

    /** Without triggers, an insert that violates a constraint has no effect, so the rows can share one savepoint. */
    @Override
    public void probeRefusals(
            BoundTable table, Operation operation, List<Integer> columns, RowBatch rows, RefusalConsumer consumer)
            throws SQLException {
        if (operation != Operation.INSERT || table.getLocal().hasTriggers()) {
            return;
        }
        digitsColumns.inspectWrites(table.getTable(), table.getLocal(), table.getWritableColumns(), rows);
        Template insert = getStatements(table).getInsert(false);
        dialect.getTransactions().runInSavepoint(() -> {
            long mark = dialect.getTransactions().markRowChanges();
            for (int index = 0; index < rows.size(); index++) {
                try {
                    executeRange(session.prepareStatement(insert.sql), insert, rows, index, index + 1, 1);
                } catch (SQLException e) {
                    switch (dialect.classifyError(e)) {
                        case REFUSAL -> consumer.accept(index, dialect.describeError(e), false);
                        case CONFLICT -> consumer.accept(index, dialect.describeError(e), true);
                        case STATEMENT, TRANSIENT -> throw e;
                    }
                }
            }
            if (!dialect.getTransactions().isUnchangedSince(mark)) {
                dialect.getTransactions().rollbackToSavepoint();
            }
        });
    }

    @Override
    public int insertWithLocalValues(BoundTable table, Map<String, String> expressionsByColumn, RowBatch rows)
            throws SQLException {
        List<Lookup.Match> columns =
                table.matchColumns(BoundTable.listIndexes(table.getTable().columns()));
        digitsColumns.inspectWrites(table.getTable(), table.getLocal(), table.getWritableColumns(), rows);
        return executeEach(
                getStatements(table).formatInsertSelect(expressionsByColumn) + formatInput(columns),
                table.getIndex(),
                columns,
                rows);
    }

    @Override
    public void evaluateExpression(String expression, List<Lookup.Match> columns, RowBatch rows, MatchConsumer consumer)
            throws SQLException {
        queryEach("SELECT " + expression + formatInput(columns), columns, rows, consumer);
    }

    @Override
    public int executeForMatches(String prefix, List<Lookup.Match> matches, String suffix, RowBatch rows)
            throws SQLException {
        return executeEach(
                prefix + "(SELECT NULL AS _slicerelay_input)" + formatCondition(matches) + suffix, -1, matches, rows);
    }

    /** {@code tableIndex} is that of {@link SqliteTriggerGuard#beginStatement}. */
    private int executeEach(String sql, int tableIndex, List<Lookup.Match> matches, RowBatch rows) throws SQLException {
        int rowCount = 0;
        for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
            Row row = rows.getRow(rowIndex);
            rowCount += guard.runStatement(tableIndex, () -> {
                PreparedStatement statement = session.prepareStatement(sql);
                bindMatches(statement, matches, row);
                return statement.executeUpdate();
            });
        }
        return rowCount;
    }

    private static String formatCondition(List<Lookup.Match> matches) {
        return " WHERE " + SqlText.joinEach(matches, " AND ", match -> match.expression() + " IS ?");
    }

    private void bindMatches(PreparedStatement statement, List<Lookup.Match> matches, Row row) throws SQLException {
        for (int index = 0; index < matches.size(); index++) {
            statement.setObject(index + 1, codec.encodeMatch(matches.get(index), row));
        }
    }

    @Override
    public void findMatches(Lookup lookup, RowBatch rows, MatchConsumer consumer) throws SQLException {
        queryEach(
                "SELECT " + lookup.outputs() + " FROM " + lookup.from() + formatCondition(lookup.matches())
                        + (lookup.findsAll() ? "" : " LIMIT 1"),
                lookup.matches(),
                rows,
                consumer);
    }

    private static String formatInput(List<Lookup.Match> columns) {
        return " FROM (SELECT " + SqlText.joinEach(columns, ", ", column -> "? AS " + column.expression()) + ") p";
    }

    private void queryEach(String sql, List<Lookup.Match> matches, RowBatch rows, MatchConsumer consumer)
            throws SQLException {
        PreparedStatement statement = session.prepareStatement(sql);
        for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
            bindMatches(statement, matches, rows.getRow(rowIndex));
            try (ResultSet result = statement.executeQuery()) {
                while (result.next()) {
                    consumer.accept(rowIndex, result);
                }
            }
        }
    }

    @Override
    public void scanImages(Schema schema, int table, String sql, Consumer<byte[]> consumer) throws SQLException {
        RowDecoder decoder = codec.createDecoder(
                schema, table, BoundTable.listIndexes(schema.getTable(table).columns()));
        try (Statement statement = session.getConnection().createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            RowDecoder.ValueSource values = codec.createValueSource(result);
            while (result.next()) {
                consumer.accept(decoder.decodeValues(values));
            }
        }
    }

    private TableStatements getStatements(BoundTable table) {
        TableStatements statements = tableStatements.get(table);
        if (statements == null) {
            statements = new TableStatements(table, table.getSqlName());
            tableStatements.put(table, statements);
        }
        return statements;
    }

    private int executeGuarded(BoundTable table, Template template, RowBatch rows) throws SQLException {
        int rowCount = 0;
        for (int index = 0; index < rows.size(); index++) {
            int start = index;
            rowCount += guard.runStatement(
                    table.getIndex(),
                    () -> executeRange(session.prepareStatement(template.sql), template, rows, start, start + 1, 1));
        }
        return rowCount;
    }

    private int executeRows(BoundTable table, Template template, RowBatch rows, boolean allowsGroups)
            throws SQLException {
        if (hasGuards
                && (rows.size() >= MIN_LARGE_BATCH_SIZE
                        || dialect.getTransactions().getMaxSavepointRowCount() < MIN_LARGE_BATCH_SIZE)) {
            setLargeCache(true);
        }
        if (table.getLocal().hasTriggers()) {
            return executeGuarded(table, template, rows);
        }
        long mark = dialect.getTransactions().markRowChanges();
        int groupRowCount = template.groupRowCount;
        int groupsEnd = allowsGroups && groupRowCount > 1 ? rows.size() - rows.size() % groupRowCount : 0;
        int count =
                groupsEnd == 0 ? 0 : executeRange(prepareGroup(template), template, rows, 0, groupsEnd, groupRowCount);
        count += executeRange(session.prepareStatement(template.sql), template, rows, groupsEnd, rows.size(), 1);
        requireNoAction(table, mark, count);
        return count;
    }

    private PreparedStatement prepareGroup(Template template) throws SQLException {
        // The driver finalizes a statement after most errors.
        if (lastGroup == null
                || lastGroup.template() != template
                || ((CoreStatement) lastGroup.statement()).pointer.isClosed()) {
            if (lastGroup != null) {
                lastGroup.statement().close();
            }
            lastGroup = new PreparedGroup(template, session.getConnection().prepareStatement(template.groupSql.get()));
        }
        return lastGroup.statement();
    }

    private int executeRange(
            PreparedStatement prepared, Template template, RowBatch rows, int start, int end, int rowsPerStatement)
            throws SQLException {
        NativeStatement statement = new NativeStatement(prepared);
        @Nullable Object[] parameters = new Object[rowsPerStatement * template.indexes.length];
        int count = 0;
        for (int first = start; first < end; first += rowsPerStatement) {
            int parameter = 0;
            for (int rowIndex = first; rowIndex < first + rowsPerStatement; rowIndex++) {
                Row row = rows.getRow(rowIndex);
                for (int position = 0; position < template.indexes.length; position++) {
                    parameters[parameter++] = template.parts[position].extractValue(
                            codec.encodeValue(template.columns[position], row, template.indexes[position]));
                }
            }
            count += statement.executeUpdate(parameters);
        }
        prepared.clearParameters();
        return count;
    }

    @Override
    public boolean hasUndetectedOrphan(LocalCatalog.LocalForeignKey key) throws SQLException {
        return new OrphanScanner(session).hasOrphan(key);
    }

    /** A single refused row usually needs no rollback, which after DDL in the transaction reparses the whole schema. */
    @Override
    public int getRetryPartSize(int batchSize) {
        return 1;
    }
}
