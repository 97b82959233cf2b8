package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.syntax.PlainColumns;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one table's rows whose changes SQL applies instead of the merge, in a temporary table of an overlay's connection. A key
 * is <em>pending</em> until {@link RowReverter} has restored its row. Not thread-safe.
 */
final class RevertedKeys {
    private final SqlSession session;
    private final ValueCodec codec;
    private final Schema schema;
    private final TableRemainder table;
    private final List<Column> columns;
    private final String name;
    private final String keyColumns;
    private final Set<ByteBuffer> deliveredKeys = new HashSet<>();
    private long keyCount;

    RevertedKeys(Dialect dialect, Schema schema, TableRemainder table) throws SQLException {
        this.schema = schema;
        this.table = table;
        session = dialect.getSession();
        codec = dialect.getRowStatements().getCodec();
        columns = table.getTable().getColumns(table.getTable().keyColumns());
        name = RowReverter.WORK + "." + SqlText.OWN_PREFIX + "reverted_" + table.getTableIndex();
        keyColumns = SqlText.joinRange(columns.size(), ", ", position -> "k" + position);
        LocalTable local = table.getLayout().local();
        PlainColumns types = new PlainColumns(local);
        session.executeSql("CREATE TABLE " + name + " ("
                + SqlText.joinRange(
                        columns.size(),
                        ", ",
                        position -> "k" + position + " "
                                + types.formatType(
                                        local.getColumn(columns.get(position).name())))
                + ", is_pending DEFAULT 1, is_delivered DEFAULT 0, UNIQUE (" + keyColumns + "))");
        for (ByteBuffer key : table.getDeliveredKeys()) {
            addDeliveredKey(key);
        }
    }

    /** {@code key} is as a chunk has it. */
    void addDeliveredKey(ByteBuffer key) throws SQLException {
        Row row = new RowReader(columns).wrap(key.array());
        @Nullable Object[] values = new Object[columns.size()];
        for (int position = 0; position < values.length; position++) {
            values[position] = codec.encodeValue(columns.get(position), row, position);
        }
        keyCount += session.executeUpdate(
                "INSERT OR IGNORE INTO " + name + " VALUES (" + "?, ".repeat(values.length) + "1, 1)", values);
        deliveredKeys.add(key);
        table.requireRevertibleCount(keyCount);
    }

    TableRemainder getTable() {
        return table;
    }

    List<String> getColumnNames() {
        return columns.stream().map(Column::name).toList();
    }

    /** Returns the key columns of the table with {@code alias}. */
    List<String> qualifyColumns(String alias) {
        return columns.stream()
                .map(column -> alias + "." + SqlText.quoteName(column.name()))
                .toList();
    }

    boolean isEmpty() {
        return keyCount == 0;
    }

    void addKey(@Nullable Object[] values) throws SQLException {
        addKeys("VALUES (" + SqlText.joinRange(values.length, ", ", _ -> "?") + ")", values);
    }

    /** Adds the keys that {@code query} returns. */
    void addKeys(String query, @Nullable Object... parameters) throws SQLException {
        keyCount +=
                session.executeUpdate("INSERT OR IGNORE INTO " + name + " (" + keyColumns + ") " + query, parameters);
        table.requireRevertibleCount(keyCount);
    }

    boolean hasPendingKeys() throws SQLException {
        return keyCount > 0 && session.hasRows("SELECT 1 FROM " + name + " WHERE is_pending");
    }

    /** Returns a FROM clause with the row of each pending key in {@code database}, under the alias {@code p}. */
    String formatPendingRows(String database) {
        return " FROM " + name + " k CROSS JOIN " + database + "."
                + table.getLayout().getName().toSql() + " p ON k.is_pending AND " + formatMatch(qualifyColumns("p"));
    }

    /** Returns the condition that {@code values} are a key. */
    String formatContains(List<String> values) {
        return "EXISTS (SELECT 1 FROM " + name + " k WHERE "
                + SqlText.joinRange(
                        values.size(), " AND ", position -> "k.k" + position + " = +" + values.get(position))
                + ")";
    }

    private String formatMatch(List<String> values) {
        return SqlText.joinRange(values.size(), " AND ", position -> values.get(position) + " = k.k" + position);
    }

    void clearPendingFlags() throws SQLException {
        session.executeUpdate("UPDATE " + name + " SET is_pending = 0 WHERE is_pending");
    }

    /** Returns all keys as a chunk has them. */
    Set<ByteBuffer> readKeys() throws SQLException {
        RowDecoder decoder = codec.createDecoder(
                schema, table.getTableIndex(), table.getTable().keyColumns());
        Set<ByteBuffer> keys = new HashSet<>(deliveredKeys);
        session.scanRows(
                "SELECT "
                        + SqlText.joinRange(
                                columns.size(),
                                ", ",
                                position -> codec.formatOutput(columns.get(position), "k" + position))
                        + " FROM " + name + " WHERE NOT is_delivered",
                result -> keys.add(ByteBuffer.wrap(decoder.mapRow(result))));
        return keys;
    }
}
