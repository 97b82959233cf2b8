package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import dev.slicerelay.office.apply.sqlite.values.SqliteValueCodec;
import dev.slicerelay.protocol.ChunkBuffers;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.RowStub;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides whether SQLite stores a table that the office has created in <em>key order</em> or in <em>arrival order</em>
 * (docs/internals/office.md).
 *
 * <p>In key order, rows with scattered keys change every page. In arrival order the table has a hidden rowid and an index on its
 * key, so they are appended. But an integer key is then no longer the rowid, on which local objects may rely.
 */
public final class TableOrder {
    /** Unlike INTEGER, it does not make a key the rowid. A migration that must keep rowids uses INT. */
    static final String SEPARATE_KEY_TYPE = "BIGINT";

    /** Finds the index of the primary key of a table with a hidden rowid. */
    private static final String SELECT_KEY_INDEX =
            "SELECT 1 FROM pragma_index_list(?) i, pragma_index_xinfo(i.name) f WHERE i.origin = 'pk' AND f.cid = -1";

    /** A converted table keeps its keys as rowids, and needs larger ones for further rows. */
    private static final long MAX_CONVERTED_KEY = Long.MAX_VALUE / 2;

    private static final int SAMPLED_CHUNK_INTERVAL = 8;
    private static final int SAMPLED_WINDOW_COUNT = 8;
    private static final int SAMPLED_WINDOW_ROW_COUNT = 2048;

    private final Dialect dialect;
    private final SqlSession session;

    public TableOrder(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    /** Returns the ids of the {@code isNew} tables that get {@code minRowCount} or more scattered keys. It waits for the last chunk. */
    public static Set<Long> findScatteredTables(
            Schema schema, Iterable<Message.Chunk> chunks, Predicate<Table> isNew, long minRowCount) {
        Map<Integer, KeyRuns> samples = new HashMap<>();
        long[] rowCounts = new long[schema.tables().size()];
        int[] chunkCounts = new int[rowCounts.length];
        ChunkBuffers buffers = new ChunkBuffers();
        for (Message.Chunk chunk : chunks) {
            Table table = schema.getTable(chunk.table());
            if (chunk.operation() == Operation.DELETE
                    || chunk.rowCount() == 0
                    || RowStub.findImage(chunk) != null
                    || !isNew.test(table)) {
                continue;
            }
            rowCounts[chunk.table()] += chunk.rowCount();
            if (chunkCounts[chunk.table()]++ % SAMPLED_CHUNK_INTERVAL == 0) {
                sampleKeys(
                        ChunkCodec.openChunk(schema, chunk, buffers),
                        table.keyColumns().getFirst(),
                        samples.computeIfAbsent(chunk.table(), _ -> new KeyRuns(table)));
            }
        }
        Set<Long> ids = new HashSet<>();
        samples.forEach((table, runs) -> {
            if (rowCounts[table] >= minRowCount && runs.areScattered()) {
                ids.add(schema.getTable(table).id());
            }
        });
        return ids;
    }

    private static void sampleKeys(RowBlock rows, int column, KeyRuns runs) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            rows.moveTo(row);
            runs.addValue(
                    rows.isLong(column)
                            ? rows.getLong(column)
                            : Hashing.addBytes(0, rows.getArray(), rows.getOffset(column), rows.getLength(column)));
        }
    }

    /** Returns whether the key of {@code table} is its rowid in key order. */
    static boolean hasRowidKey(Table table) {
        List<Column> key = table.getColumns(table.keyColumns());
        return key.size() == 1
                && SqliteValueCodec.getDeclaredType(key.getFirst()).equals("INTEGER");
    }

    static String getKeyName(Table table) {
        return table.columns().get(table.keyColumns().getFirst()).name();
    }

    /** Returns the CREATE TABLE statement for {@code table}, in arrival order if {@code isScattered} and local objects allow it. */
    String formatCreateTable(Table table, boolean isScattered) throws SQLException {
        String statement =
                dialect.getSchemaStatements().formatCreateTable(table) + (hasRowidKey(table) ? "" : " WITHOUT ROWID");
        return isScattered && allowsArrivalOrder(table, statement) ? formatArrivalOrder(table, statement) : statement;
    }

    /** Returns the statement that creates {@code local} in arrival order, if the office created it in key order and may change that. */
    public Optional<String> findArrivalDefinition(Table table, LocalTable local) throws SQLException {
        boolean isInKeyOrder = new SqliteTableDefinition(local.definition()).isWithoutRowid()
                || (hasRowidKey(table)
                        && local.findColumn(getKeyName(table))
                                .filter(key -> key.type().equals("INTEGER"))
                                .isPresent());
        return local.managed()
                        && isInKeyOrder
                        && local.getPrimaryKey().equals(SqlText.getColumnNames(table, table.keyColumns()))
                        && allowsArrivalOrder(table, local.definition())
                ? Optional.of(formatArrivalOrder(table, local.definition()))
                : Optional.empty();
    }

    /** Returns the row count of {@code table} if it is stored in key order and has {@code minRowCount} or more scattered keys, and otherwise 0. */
    public long countScatteredRows(Table table, long minRowCount) throws SQLException {
        TableName name = dialect.getTableName(table);
        // Deliveries wait meanwhile, and sampling a small table takes far longer than skipping its rows.
        if (session.hasRows(SELECT_KEY_INDEX, name.name())
                || !session.hasRows(
                        "SELECT 1 FROM (SELECT 1 FROM " + name.toSql() + " LIMIT 1 OFFSET ?)", minRowCount - 1)) {
            return 0;
        }
        List<String> key = SqlText.getColumnNames(table, table.keyColumns());
        String first = SqlText.quoteName(key.getFirst());
        String selection = "SELECT " + first + " FROM " + name.toSql();
        String ordering = " ORDER BY " + SqlText.quoteNames(key) + " LIMIT " + SAMPLED_WINDOW_ROW_COUNT;
        KeyRuns runs = new KeyRuns(table);
        if (table.columns().get(table.keyColumns().getFirst()).kind() == ValueKind.INTEGER) {
            long min = session.queryLong("SELECT min(" + first + ") FROM " + name.toSql());
            long max = session.queryLong("SELECT max(" + first + ") FROM " + name.toSql());
            if (max > MAX_CONVERTED_KEY) {
                return 0;
            }
            for (int window = 0; window < SAMPLED_WINDOW_COUNT; window++) {
                long start = (long) (min + ((double) max - min) * window / SAMPLED_WINDOW_COUNT);
                session.scanRows(
                        selection + " WHERE " + first + " >= " + start + ordering,
                        row -> runs.addValue(row.getLong(1)));
            }
        } else {
            session.scanRows(selection + ordering, row -> runs.addValue(Arrays.hashCode(row.getBytes(1))));
        }
        return runs.areScattered() ? session.queryLong("SELECT count(*) FROM " + name.toSql()) : 0;
    }

    private boolean allowsArrivalOrder(Table table, String statement) throws SQLException {
        return new SqliteTableDefinition(formatArrivalOrder(table, statement))
                        .findRowidName()
                        .isPresent()
                && !(hasRowidKey(table) && new RowidRepair(dialect, table).hasRowidUsers());
    }

    /** Returns the CREATE TABLE {@code statement} of {@code table} in key order, edited for arrival order. */
    private String formatArrivalOrder(Table table, String statement) {
        SqliteTableDefinition definition = new SqliteTableDefinition(statement);
        definition.setWithoutRowid(false);
        if (hasRowidKey(table)) {
            definition.setColumnType(getKeyName(table), SEPARATE_KEY_TYPE);
        }
        return definition.formatStatement(dialect.getTableName(table));
    }
}
